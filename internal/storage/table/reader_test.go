package table

import (
	"bytes"
	"fmt"
	"math"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/korimo/quoreg/internal/protocol/register"
)

func TestReaderSeesWholeRecordsDuringMergesAndDrops(t *testing.T) {
	tested := New()
	var keys []Key
	for index := range 100 {
		name := fmt.Append(nil, "name/", index)
		keys = append(keys, Key{register.HashName(name), name})
	}
	// The size class changes at every 16th counter, which moves cells.
	makeValue := func(counter uint64) []byte { return bytes.Repeat([]byte{byte(counter)}, 1000+int(counter&16)*100) }
	var isFinished atomic.Bool
	var writer sync.WaitGroup
	writer.Go(func() {
		for counter := uint64(1); !isFinished.Load(); counter++ {
			var records []byte
			for _, key := range keys {
				records = register.AppendRecord(records, key.Name, register.Tag{Counter: counter}, 0, makeValue(counter))
			}
			if counter%64 == 0 {
				tested.DropRange(register.HashRange{Last: math.MaxUint64}, math.MaxInt)
			}
			tested.Merge(records, 1)
		}
	})
	for highestCounter := uint64(0); highestCounter < 500 && !t.Failed(); {
		reader := tested.OpenReader()
		reader.VisitBatch(keys, true, func(index int, record register.Record) {
			if record == nil {
				return
			}
			highestCounter = max(highestCounter, record.Counter())
			if !bytes.Equal(record.Name(), keys[index].Name) || !bytes.Equal(record.Value(), makeValue(record.Counter())) {
				t.Errorf("record of %q at counter %d has another name or value", keys[index].Name, record.Counter())
			}
		})
		reader.Close()
	}
	isFinished.Store(true)
	writer.Wait()
}
