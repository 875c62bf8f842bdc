package admin_test

import (
	"encoding/binary"
	"fmt"
	"maps"
	"math/big"
	"math/bits"
	"path/filepath"
	"strings"
	"testing"

	"github.com/korimo/quoreg/internal/bench/localcluster"
	"github.com/korimo/quoreg/internal/protocol/register"
)

// buildCollidingName returns the 8 bytes of prefix, followed by the 8 bytes that set the state of xxhash64 to 0.
func buildCollidingName(prefix string) string {
	const prime1, prime2 = 0x9E3779B185EBCA87, 0xC2B2AE3D27D4EB4F
	const prime4, prime5 = 0x85EBCA77C2B2AE63, 0x27D4EB2F165667C5
	invertModulo := func(odd uint64) uint64 {
		return new(big.Int).ModInverse(new(big.Int).SetUint64(odd), new(big.Int).Lsh(big.NewInt(1), 64)).Uint64()
	}
	lane := bits.RotateLeft64(binary.LittleEndian.Uint64([]byte(prefix))*prime2, 31) * prime1
	state := bits.RotateLeft64((prime5+16)^lane, 27)*prime1 + prime4
	suffix := bits.RotateLeft64(state*invertModulo(prime1), 33) * invertModulo(prime2)
	return string(binary.LittleEndian.AppendUint64([]byte(prefix), suffix))
}

func TestF105LargeValuesWithOneHashAreTransferred(t *testing.T) {
	t.Parallel()
	const nameCount = 9 // Their values exceed a frame, and also the limit of one commit.
	c := startCluster(t, localcluster.Options{InitFlags: []string{"--shard-count=2"}})
	client, expected := c.dialClient(), map[string]string{}
	for index := range nameCount {
		name := buildCollidingName(fmt.Sprintf("name/%03d", index))
		if register.HashNameString(name) != register.HashNameString(buildCollidingName("name/000")) {
			t.Fatalf("name %q has another hash, expected a collision", name)
		}
		expected[name] = strings.Repeat(fmt.Sprint(index), register.MaxValueBytes)
		expected[fmt.Sprint("name/", index)] = "small"
	}
	for name, value := range expected {
		c.requireSuccess(client.Put(t.Context(), name, []byte(value)))
	}
	c.requireExit(0, fmt.Sprintf("Wrote %d records", len(expected)), "backup", filepath.Join(t.TempDir(), "backup"))

	replaceDisks := func(nodes ...*localcluster.Server) {
		c.killNodes(nodes...)
		for _, node := range nodes {
			c.requireSuccess(node.Wipe())
			c.requireSuccess(node.Start())
			c.requireSuccess(node.WaitUntilLive(t.Context()))
		}
	}
	replaceDisks(c.Nodes[3:5]...)
	c.requireSuccess(localcluster.WaitUntilReady(t.Context(), c.Nodes...))
	for group := range c.getGroups() { // Only the members that have recovered keep the records.
		replaceDisks(c.Nodes[:3]...)
		c.requireExit(0, "serves the records", "group", "recover", group, "--accept-data-loss")
	}
	if actual := c.scanRecords("name/"); !maps.Equal(actual, expected) {
		t.Errorf("Scan returned %d records, expected the %d that were written", len(actual), len(expected))
	}
}
