package node

import (
	"fmt"
	"math/rand/v2"
	"testing"
	"testing/synctest"
	"time"

	"github.com/korimo/quoreg/internal/storage"
	"github.com/korimo/quoreg/internal/testing/testkit"
)

func TestHotNamesOmitRatesThatOnlyChanceSupports(t *testing.T) {
	runWithNode(t, storage.Options{}, func(t *testing.T, n *testNode) {
		const coldNameCount, hotRate, seconds = 40_000, 10_000, 8 // Each cold name has 0.25 operations per second.
		random := rand.New(rand.NewPCG(1, 1))
		for range seconds {
			for range hotRate {
				frame := n.encodeQuery(0, "hot", fmt.Sprint("driver/", random.IntN(coldNameCount)))
				testkit.RequireNoError(t, n.HandleFrame(n.conn, frame))
			}
			time.Sleep(time.Second)
		}
		synctest.Wait()
		names := n.hotNames.list(n.config.Runtime.Now())
		if len(names) != 1 || string(names[0].Name) != "hot" ||
			names[0].RatePerSecond < hotRate/2 || names[0].RatePerSecond > 2*hotRate {
			t.Errorf("%d hot names, beginning with %+v; expected only one, at about %d per second",
				len(names), names[:min(len(names), 2)], hotRate)
		}
	})
}
