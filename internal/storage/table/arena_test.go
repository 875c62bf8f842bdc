package table

import (
	"bytes"
	"testing"
)

func TestF61NearlyEmptySizeClassesReleaseTheirPages(t *testing.T) {
	var records arena
	for cellBytes := 64; cellBytes <= maxSharedCellBytes; cellBytes *= 2 {
		var first, other slot
		records.allocateCell(&first, cellBytes)
		expected := bytes.Repeat([]byte{1}, cellBytes)
		copy(records.getCell(&first), expected)
		for range hugePageBytes / cellBytes {
			records.allocateCell(&other, cellBytes)
		}
		for range hugePageBytes / cellBytes {
			last := records.locateLastCell(&first)
			records.releaseLastCell(&last)
		}
		if !bytes.Equal(records.getCell(&first), expected) {
			t.Errorf("cellBytes=%d: the remaining cell has changed", cellBytes)
		}
		if pageBytes := len(records.pages[first.pageNumber-1].content); pageBytes >= 4*cellBytes {
			t.Errorf("cellBytes=%d: pageBytes=%d, expected less than 4 cells", cellBytes, pageBytes)
		}
	}
	if len(records.mappings) != 0 {
		t.Errorf("len(mappings) = %d, expected 0", len(records.mappings))
	}
}
