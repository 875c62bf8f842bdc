package coordinator

import (
	"iter"
	"slices"

	"github.com/korimo/quoreg/internal/protocol/quorum"
	"github.com/korimo/quoreg/internal/protocol/wire"
)

// hostSet holds groups whose members are on the same five hosts, and their batches in flight. A group for large values
// is a set of one, because it uses no relay.
//
// A group keeps its section index, and a member its host index. If a member moves to another host, its requests only
// stop sharing a frame with the others of that index.
type hostSet struct {
	// hostNames are those of the groups when they were added.
	hostNames [quorum.MemberCount]string
	// groups is indexed by section index, and so is each element of hosts.
	groups []*group
	hosts  [quorum.MemberCount]host
	// batches are in the order of their sequences.
	batches []*batch
	// largeQueryCount counts the batches that were large enough for a narrowQuery.
	largeQueryCount int
}

// host holds the members of a hostSet that have one host index.
type host struct {
	members  []*member
	backlogs perKind[backlog]
}

// getAllSections returns the section indexes of the groups.
func (h *hostSet) getAllSections() wire.SectionSet { return 1<<len(h.groups) - 1 }

func (h *hostSet) findBatch(sequence uint64) *batch {
	for _, b := range slices.Backward(h.batches) {
		if b.sequence == sequence {
			return b
		}
	}
	return nil
}

// listSections iterates over the undecided sections of the group at sectionIndex, oldest first.
func (h *hostSet) listSections(sectionIndex uint8) iter.Seq2[*batch, *section] {
	return func(yield func(*batch, *section) bool) {
		for _, b := range h.batches {
			if b.undecided>>sectionIndex&1 != 0 && !yield(b, b.getSection(int(sectionIndex))) {
				return
			}
		}
	}
}

// releaseDecidedBatches removes the batches without an undecided section.
func (h *hostSet) releaseDecidedBatches() {
	h.batches = slices.DeleteFunc(h.batches, func(b *batch) bool {
		if b.undecided != 0 {
			return false
		}
		b.release()
		return true
	})
}

// updateTasks calls update for every list of tasks of g, and ends the sections that it leaves empty.
func (h *hostSet) updateTasks(g *group, update func(tasks []task) []task) {
	for tasks := range g.queue.listTasks() {
		*tasks = update(*tasks)
	}
	for b, s := range h.listSections(g.queue.position.sectionIndex) {
		s.tasks = update(s.tasks)
		b.endSectionIfEmpty(s)
	}
	h.releaseDecidedBatches()
}

// removeTasks removes the tasks of g for which isRemoved returns true.
func (h *hostSet) removeTasks(g *group, isRemoved func(*task) bool) {
	var candidate task
	h.updateTasks(g, func(tasks []task) []task {
		return slices.DeleteFunc(tasks, func(t task) bool {
			candidate = t // The address of t would cost an allocation per task.
			return isRemoved(&candidate)
		})
	})
}

// removeEndedTasks takes amortized constant time per ended task of g, so that the backlog of a group without a quorum
// does not delay the other groups. Tasks mostly expire in the order of their list. It reads the lists beyond their
// ended prefixes only once over half of their tasks have ended.
func (h *hostSet) removeEndedTasks(g *group) {
	listedCount := 0
	h.updateTasks(g, func(tasks []task) []task {
		endedCount := 0
		for endedCount < len(tasks) && tasks[endedCount].hasEnded() {
			endedCount++
		}
		listedCount += len(tasks) - endedCount
		return removeFirstTasks(tasks, endedCount)
	})
	if maxPendingCount := g.queue.queuedBytes / operationOverheadBytes; listedCount > 2*maxPendingCount {
		h.removeTasks(g, (*task).hasEnded)
	}
}
