package watch

import (
	"bytes"
	"math/rand/v2"
	"reflect"
	"runtime"
	"strconv"
	"strings"
	"testing"
	"unsafe"
)

// Eight names share each hash, and the hashes are adjacent, so probes are long and wrap around.
func TestTableFindsNamesWithEqualHashes(t *testing.T) {
	const nameCount = 200
	random, names := rand.New(rand.NewPCG(1, 2)), table{shards: make([]shardIndex, 1)}
	var model [nameCount]*entry
	for step := range 20_000 {
		number, isGrowing := random.IntN(nameCount), step/2000%2 == 0
		name, keys := strconv.Itoa(number), []lookup{{hash: uint64(number/8 - 10)}}
		if step%2 == 0 {
			names.prefetchEntries(keys)
		}
		switch found := names.findEntry(keys[0], name); {
		case found != model[number]:
			t.Fatalf("step %d: findEntry(%q) = %v, expected %v", step, name, found, model[number])
		case found == nil && isGrowing:
			model[number] = names.addEntry(keys[0], name)
		case found != nil && (!isGrowing || step%3 == 0):
			names.removeEntry(found, keys[0].hash)
			model[number] = nil
		}
	}
	if names.countBytes() != 0 || names.shards[0].slots != nil {
		t.Errorf("the table has %d bytes and %d slots, expected none", names.countBytes(), len(names.shards[0].slots))
	}
}

func TestEntryKeepsACopyOfANameOfAnyLength(t *testing.T) {
	for length := 1; length <= 64; length++ {
		buffer := bytes.Repeat([]byte{'a'}, length)
		created := newEntry(unsafe.String(&buffer[0], length))
		clear(buffer)
		if expected := strings.Repeat("a", length); created.getName() != expected {
			t.Errorf("name = %q, expected %q", created.getName(), expected)
		}
	}
}

func TestEntryHasOnlyIntegers(t *testing.T) {
	for types := []reflect.Type{reflect.TypeFor[entry]()}; len(types) > 0; types = types[1:] {
		switch kind := types[0].Kind(); {
		case kind == reflect.Struct:
			for index := range types[0].NumField() {
				types = append(types, types[0].Field(index).Type)
			}
		case kind > reflect.Uint64:
			t.Errorf("entry contains a %v, expected only integers: the garbage collector does not scan it", types[0])
		}
	}
}

func BenchmarkCollectionWithTwoMillionEntries(b *testing.B) {
	const shardCount, entryCount = 4096, 2_000_000
	names := table{shards: make([]shardIndex, shardCount)}
	for number := range entryCount {
		key := lookup{hash: rand.Uint64(), shard: number * shardCount / entryCount} // A listing is in shard order.
		names.addEntry(key, "driver/"+strconv.Itoa(number))
	}
	for b.Loop() {
		runtime.GC()
	}
	runtime.KeepAlive(&names)
}
