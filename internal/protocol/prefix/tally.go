package prefix

import (
	"bytes"
	"cmp"
	"maps"
	"slices"

	"github.com/korimo/quoreg/internal/protocol/register"
)

// Once a Tally has freeRowCount rows, a further prefix gets one only at its second name, or with minLargeBytes.
// Millions of prefixes with one small name each therefore cost no memory.
const (
	freeRowCount    = 2048
	minLargeBytes   = 1 << 10
	recentHashCount = 1024
)

// Usage is the size of a set of existing names.
type Usage struct {
	NameCount int64 `json:"name_count"`
	// Bytes is the sum of CountBytes.
	Bytes int64 `json:"bytes"`
}

// Add adds other to u.
func (u *Usage) Add(other Usage) {
	u.NameCount += other.NameCount
	u.Bytes += other.Bytes
}

// OverheadBytes is about what a member's table spends on a name besides it and its value. Without it, small values
// would take four times their quota.
const OverheadBytes = 64

// CountBytes returns OverheadBytes plus the length of the name and the value of record, and 0 for a tombstone.
func CountBytes(record register.Record) int64 {
	if record.IsTombstone() {
		return 0
	}
	return int64(OverheadBytes + len(record.Name()) + len(record.Value()))
}

// Row is the Usage of one prefix.
type Row struct {
	Prefix string
	Usage
}

// SortRows sorts rows by descending size.
func SortRows(rows []Row) {
	slices.SortFunc(rows, func(a, b Row) int {
		return cmp.Or(cmp.Compare(b.Bytes, a.Bytes), cmp.Compare(a.Prefix, b.Prefix))
	})
}

// Tally sums the usage of prefixes. The zero Tally is empty.
type Tally struct {
	// IsPartial reports that some usage is in no row.
	IsPartial bool

	byPrefix map[string]*Usage
	// recentHashes holds the hashes of recent prefixes that got no row.
	recentHashes [recentHashCount]uint64
}

// Len returns the number of rows.
func (t *Tally) Len() int { return len(t.byPrefix) }

// AddName adds a name with byteCount to the row of prefix, unless that would be one of many small rows.
func (t *Tally) AddName(prefix []byte, byteCount int64) {
	added := Usage{NameCount: 1, Bytes: byteCount}
	if usage := t.byPrefix[string(prefix)]; usage != nil {
		usage.Add(added)
		return
	}
	if t.Len() >= freeRowCount && byteCount < minLargeBytes {
		hash := register.HashName(prefix)
		if recentHash := &t.recentHashes[hash%recentHashCount]; *recentHash != hash {
			*recentHash, t.IsPartial = hash, true
			return
		}
	}
	t.AddRow(Row{Prefix: string(prefix), Usage: added})
}

// AddRow adds row to that of its prefix.
func (t *Tally) AddRow(row Row) {
	if usage := t.byPrefix[row.Prefix]; usage != nil {
		usage.Add(row.Usage)
		return
	}
	if t.byPrefix == nil {
		t.byPrefix = make(map[string]*Usage)
	}
	t.byPrefix[row.Prefix] = new(row.Usage)
}

// KeepLargest removes all rows but the largest maxCount, and returns those in the order of SortRows.
func (t *Tally) KeepLargest(maxCount int) []Row {
	rows := make([]Row, 0, t.Len())
	for prefix, usage := range t.byPrefix {
		rows = append(rows, Row{Prefix: prefix, Usage: *usage})
	}
	SortRows(rows)
	for _, removed := range rows[min(maxCount, len(rows)):] {
		delete(t.byPrefix, removed.Prefix)
		t.IsPartial = true
	}
	return rows[:min(maxCount, len(rows))]
}

// ListTotals returns the rows in the order of SortRows. Each includes the rows whose prefixes begin with its own.
func (t *Tally) ListTotals() []Row {
	set := NewSet(slices.Sorted(maps.Keys(t.byPrefix)))
	rows := make([]Row, t.Len())
	for index, prefix := range slices.Backward(set.Prefixes()) {
		rows[index].Prefix = prefix
		rows[index].Add(*t.byPrefix[prefix])
		if parent := set.GetParent(index); parent != None {
			rows[parent].Add(rows[index].Usage)
		}
	}
	SortRows(rows)
	return rows
}

// Extend returns the prefix of name that is one segment longer than its first parentLength bytes. A segment ends after
// its first '/' or ':' outside braces. Without one, it ends after braces or a punctuation mark, or before a number.
// A final ID, which would give each name its own prefix, contributes its first digit. name is longer than parentLength.
func Extend(name []byte, parentLength int) []byte {
	fallbackLength := len(name)
	for index := parentLength; index < len(name); index++ {
		switch character := name[index]; {
		case character == '{' && bytes.IndexByte(name[index:], '}') >= 0:
			index += bytes.IndexByte(name[index:], '}')
			fallbackLength = min(fallbackLength, index+1)
		case index == parentLength:
		case character == '/', character == ':':
			return name[:index+1]
		case character == '-', character == '_', character == '.', character == '|', character == '#', character <= ' ':
			fallbackLength = min(fallbackLength, index+1)
		case isDigit(character) && isLetter(name[index-1]) && !isDigit(name[parentLength]):
			fallbackLength = min(fallbackLength, index)
		}
	}
	if fallbackLength == len(name) && isDigit(name[parentLength]) {
		return name[:parentLength+1]
	}
	return name[:fallbackLength]
}

func isDigit(character byte) bool { return '0' <= character && character <= '9' }

// isLetter includes the bytes of all characters beyond ASCII.
func isLetter(character byte) bool { return character >= 'A' }
