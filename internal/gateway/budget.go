package gateway

import (
	"fmt"
	"sync/atomic"

	"golang.org/x/sync/semaphore"

	"github.com/korimo/quoreg/internal/protocol/register"
)

// priority is the number of quarters of a budget up to which a reservation succeeds.
type priority int64

const (
	// priorityLowest is for the input of a long pipeline beyond its first basicReadAheadBytes.
	priorityLowest priority = 1
	// priorityLow is for work that a connection does ahead of its next reply.
	priorityLow priority = 2
	// priorityNormal is for work without which a connection cannot continue.
	priorityNormal priority = 3
	// priorityHigh is for small requests, which therefore continue while large ones wait.
	priorityHigh priority = 4
)

// budget counts one kind of memory over all connections.
type budget struct {
	purpose    string
	limitBytes int64
	usedBytes  atomic.Int64
}

// budgets holds the budget of each stage of a command.
type budgets struct {
	input, commands, results, output budget
	// smallCommands is the last quarter of the command budget. It is separate, so that small commands for a group
	// without a quorum leave the third quarter to the commands that pass a quorumProbe.
	smallCommands budget
	// Blocking tasks wait for these in order of arrival. Scans can wait for nodes, so they do not share theirs.
	scans, listings *semaphore.Weighted
	// probedScans is for the scans that do not fit into scans, and whose groups have answered.
	probedScans *semaphore.Weighted
}

func newBudgets(maxOutputBytes int) *budgets {
	return &budgets{
		input:    budget{purpose: "incomplete commands", limitBytes: inputBudgetBytes},
		commands: budget{purpose: "commands in progress", limitBytes: commandBudgetBytes},
		results:  budget{purpose: "large values", limitBytes: resultBudgetBytes},
		output:   budget{purpose: "unread replies", limitBytes: outputBudgetFactor * int64(maxOutputBytes)},

		smallCommands: budget{purpose: "small commands", limitBytes: commandBudgetBytes / int64(priorityHigh)},

		listings:    semaphore.NewWeighted(listingBudgetBytes),
		scans:       semaphore.NewWeighted(listingBudgetBytes / 2),
		probedScans: semaphore.NewWeighted(listingBudgetBytes / 2),
	}
}

// commandMemory is a reservation for commands.
type commandMemory struct {
	totalBytes int
	smallBytes int // smallBytes is the part of totalBytes that is in budgets.smallCommands.
}

func (b *budgets) releaseCommandMemory(memory commandMemory) {
	b.commands.addUsage(memory.smallBytes - memory.totalBytes)
	b.smallCommands.addUsage(-memory.smallBytes)
}

func (b *budget) getLimit(level priority) int64 {
	return b.limitBytes / int64(priorityHigh) * int64(level)
}

func (b *budget) tryReserve(byteCount int, level priority) bool {
	return b.tryReserveUpTo(byteCount, b.getLimit(level))
}

func (b *budget) tryReserveUpTo(byteCount int, limitBytes int64) bool {
	if b.usedBytes.Add(int64(byteCount)) <= limitBytes {
		return true
	}
	b.addUsage(-byteCount)
	return false
}

// addUsage changes the usage regardless of the limit. A negative deltaBytes releases memory.
func (b *budget) addUsage(deltaBytes int) {
	if deltaBytes != 0 {
		b.usedBytes.Add(int64(deltaBytes))
	}
}

func (b *budget) hasRoom(level priority) bool { return b.usedBytes.Load() < b.getLimit(level) }

func (b *budget) isExhausted() bool { return b.usedBytes.Load() >= b.limitBytes }

func (b *budget) newError() error {
	return fmt.Errorf("%w: the gateway's %d bytes for %s are in use", register.ErrOverloaded, b.limitBytes, b.purpose)
}
