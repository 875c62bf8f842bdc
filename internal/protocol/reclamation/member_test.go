package reclamation_test

import (
	"math"
	"slices"

	"github.com/korimo/quoreg/internal/protocol/directory"
	"github.com/korimo/quoreg/internal/protocol/register"
	"github.com/korimo/quoreg/internal/protocol/wire"
	"github.com/korimo/quoreg/internal/storage/table"
)

var allHashes = register.HashRange{Last: math.MaxUint64}

// member is a replica without a network or a disk: the production table and directory, and a log in memory.
type member struct {
	group     directory.GroupID
	directory *directory.Directory
	table     *table.Table
	log       [][]byte
}

func (m *member) commit(records []byte) {
	batch := slices.Clone(records)
	if m.table.MayCombine(records) {
		m.table.VisitCombined(records, func(combined register.Record) { batch = append(batch, combined...) })
	}
	m.log = append(m.log, batch)
	m.table.Merge(batch, 0)
}

// mergeDirectory leaves the void records in the table, as a node does until its background task has removed them.
func (m *member) mergeDirectory(other *directory.Directory) {
	m.directory = m.directory.Merge(other.Registers())
	m.table.SetSweeps(m.directory, func() {})
	if !m.directory.GetPlacement(0).Contains(m.group) {
		m.table.DropRange(allHashes, math.MaxInt)
	}
}

func (m *member) restart() {
	m.table = table.New()
	for _, batch := range m.log {
		m.table.Replay(batch, 0)
	}
	m.table.SetSweeps(m.directory, func() {})
	m.table.FinishReplay(true)
	m.mergeDirectory(m.directory)
	m.commit(nil) // Recovery commits an incarnation.
}

func (m *member) findRecord(name string) register.Record {
	return slices.Clone(m.table.Find(table.Key{Hash: register.HashNameString(name), Name: []byte(name)}))
}

func (m *member) answerQuery(name string) wire.Answer {
	return wire.AppendRecordAnswer(nil, m.findRecord(name), wire.AnswerHasValue)
}
