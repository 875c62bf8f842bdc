package simulation

import (
	"encoding/binary"
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/korimo/quoreg/internal/platform"
	"github.com/korimo/quoreg/internal/storage"
	"github.com/korimo/quoreg/internal/storage/hostlog"
	"github.com/korimo/quoreg/internal/storage/vfs"
	"github.com/korimo/quoreg/internal/storage/vfstest"
	"github.com/korimo/quoreg/internal/testing/simulation/scheduler"
)

const (
	logDirectory  = "/hostlog"
	logMarkerPath = logDirectory + "/commit"
	// logFileBytes holds seven commits, so a run reuses its files many times.
	logFileBytes = 32 << 10
	// stagingBytes is below the size of some batches.
	stagingBytes = 8 << 10

	logEntryCountName   = "outcome: batch in a host log"
	logRefusalCountName = "outcome: batch refused by a host log"
	logReplayCountName  = "outcome: start from a host log"
)

// logConfig holds the parameters of the host logs. Zero selects the defaults of the product.
type logConfig struct {
	maxFileCount           int64
	retention, gracePeriod time.Duration
}

func drawLogConfig(events *scheduler.Scheduler) logConfig {
	return logConfig{
		maxFileCount: drawElement[int64](events, 16, 16, 64, 1024),
		retention:    events.DrawDuration(100*time.Millisecond, 10*time.Second),
		gracePeriod:  events.DrawDuration(time.Second, time.Minute),
	}
}

// logFaults lose nothing that was durable. They apply to the runs that have relays.
var logFaults = []fault{
	{"power loss of a host", injectIntoRelay((*run).losePowerOfHost)},
	{"power loss of all hosts after a stall", injectIntoRelay((*run).stallLogsUntilPowerLoss)},
	{"power loss in an operation of a log", injectIntoLogOperation(func(r *run, victim *relayProcess) error {
		r.losePowerOfHost(victim)
		return nil
	})},
	{"relay crash in an operation of a log", injectIntoLogOperation(func(r *run, victim *relayProcess) error {
		victim.crash()
		r.scheduleEnd(victim.start)
		return nil
	})},
	{"I/O error in a log", injectIntoLogOperation(func(*run, *relayProcess) error { return errInjected })},
	{"stall of a log", injectIntoRelay(func(r *run, victim *relayProcess) {
		victim.disk.stall()
		r.scheduleEnd(victim.disk.resume)
	})},
	{"full volume of a log", injectIntoRelay(func(r *run, victim *relayProcess) {
		victim.disk.SetCapacity(victim.disk.UsedBytes())
		r.scheduleEnd(func() { victim.disk.SetCapacity(vfstest.DefaultCapacityBytes) })
	})},
}

// logDamageFaults leave evidence under R18 for each node that has lost an entry.
var logDamageFaults = []fault{
	{"removed log", injectLogDamage((*disk).removeAllFiles)},
	{"copied log", injectLogDamage((*disk).ReplaceWithCopy)},
	{"missing file of a log", injectLogDamage((*disk).removeRandomFile)},
	{"truncated file of a log", injectLogDamage((*disk).truncateRandomFile)},
	{"bit flips in a log", injectLogDamage((*disk).flipBitsInBlocks)},
}

// newLogWriter starts the writer of the relay's process.
func (p *relayProcess) newLogWriter() *hostlog.Writer {
	c := p.cluster
	var fileSystem vfs.FileSystem
	fileSystem, p.unmount = p.disk.MountProcess(p.disk.newHook(p.host))
	return hostlog.NewWriter(hostlog.Options{
		Runtime: p.host, FileSystem: fileSystem, Memory: sharedMemory{c, p.host}, Directory: logDirectory,
		ReadGeneration: func(name string) (uint64, error) { return c.findMachine(name).readLogGeneration() },
		NewDirectoryCheck: func(name string) (func() error, error) {
			nodeFileSystem, _ := c.findMachine(name).disk.MountProcess(nil)
			return storage.NewDirectoryCheck(nodeFileSystem, dataDirectory)
		},
		MinFileBytes: logFileBytes, MaxBytes: c.config.log.maxFileCount * logFileBytes,
		GracePeriod: c.config.log.gracePeriod, Logger: c.newLogger(p.address),
	})
}

// getDirectoryName returns the name by which the log knows the data directory of m.
func (m *machine) getDirectoryName() string {
	return fmt.Sprint("node-", slices.Index(m.cluster.machines, m))
}

func (c *cluster) findMachine(directoryName string) *machine {
	return c.machines[slices.IndexFunc(c.machines, func(m *machine) bool {
		return m.getDirectoryName() == directoryName
	})]
}

// readLogGeneration takes no virtual time.
func (m *machine) readLogGeneration() (uint64, error) {
	fileSystem, _ := m.disk.MountProcess(nil)
	return storage.ReadLogGeneration(fileSystem, dataDirectory)
}

// mountLog lets the starting node of m read the log of its relay, if it has one.
func (m *machine) mountLog(options *storage.Options) {
	own := m.getRelay()
	if own == nil {
		return
	}
	host := m.host
	logFileSystem, _ := own.disk.MountProcess(func(kind vfstest.OperationKind, _ string) error {
		if kind == vfstest.OperationRead { // The relay continues during a replay.
			platform.Sleep(host, m.cluster.DrawJitter(own.disk.latency))
		}
		return nil
	})
	options.FileSystem = hostFileSystem{options.FileSystem, logFileSystem}
	options.HostLog = storage.HostLogOptions{
		Directory: logDirectory, Name: m.getDirectoryName(), MaxBatchBytes: stagingBytes,
		Retention: m.cluster.config.log.retention,
	}
	if m.peekLogGeneration() != 0 {
		m.cluster.counts[logReplayCountName]++
	}
	if m.dependsOnDamagedLog() {
		m.markDamaged()
	}
}

// peekLogGeneration is readLogGeneration without its syncs.
func (m *machine) peekLogGeneration() uint64 {
	image := vfstest.NewMemoryDisk(0)
	image.Restore(m.disk.TakeSnapshot())
	generation, _ := storage.ReadLogGeneration(image.Mount(), dataDirectory)
	return generation
}

// dependsOnDamagedLog reports whether the next start of m may find damage in the log.
func (m *machine) dependsOnDamagedLog() bool {
	own := m.getRelay()
	return own != nil && len(own.damagedGenerations) > 0 &&
		slices.Contains(own.damagedGenerations, m.peekLogGeneration())
}

// hostFileSystem is the file system of a node whose host log is on a disk of its own, so that faults can affect either.
// It routes only the operations that a node applies to the log.
type hostFileSystem struct {
	vfs.FileSystem
	log vfs.FileSystem
}

func (f hostFileSystem) selectDisk(path string) vfs.FileSystem {
	if strings.HasPrefix(path, logDirectory) {
		return f.log
	}
	return f.FileSystem
}

func (f hostFileSystem) List(path string) ([]string, error)   { return f.selectDisk(path).List(path) }
func (f hostFileSystem) Create(path string) (vfs.File, error) { return f.selectDisk(path).Create(path) }
func (f hostFileSystem) Open(path string) (vfs.File, error)   { return f.selectDisk(path).Open(path) }

func (f hostFileSystem) OpenCached(path string) (vfs.ReadOnlyFile, error) {
	return f.selectDisk(path).OpenCached(path)
}

func (p *relayProcess) listMachines() []*machine {
	return slices.DeleteFunc(slices.Clone(p.cluster.machines), func(m *machine) bool { return m.getRelay() != p })
}

// losePower stops the relay and its nodes, and tears the unsynced writes of all their disks.
func (p *relayProcess) losePower() {
	p.crash()
	for _, victim := range p.listMachines() {
		victim.losePower()
	}
	p.disk.LosePower()
}

func (r *run) losePowerOfHost(victim *relayProcess) {
	victim.losePower()
	r.scheduleEnd(victim.start)
	for _, stopped := range victim.listMachines() {
		r.scheduleEnd(stopped.start)
	}
}

// stallLogsUntilPowerLoss gives clients time to read what the relays have written and not synced.
func (r *run) stallLogsUntilPowerLoss(*relayProcess) {
	for _, victim := range r.relays {
		victim.disk.stall()
	}
	r.Schedule(r.DrawDuration(time.Millisecond, 300*time.Millisecond), func() {
		for _, victim := range r.relays {
			if !r.isHealed {
				r.losePowerOfHost(victim)
			}
			victim.disk.resume()
		}
	})
}

func injectIntoLogOperation(inject func(r *run, victim *relayProcess) error) func(*run, func()) {
	return func(r *run, count func()) {
		victim := drawElement(r.Scheduler, r.relays...)
		victim.disk.interceptChange(r.Random.IntN(maxSkippedChangeCount), func() error {
			count()
			return inject(r, victim)
		})
	}
}

// logSlot is what the fault model reads from the marker of a log.
type logSlot struct {
	generation uint64
	owner      *machine
	hasEntry   bool
}

// listSlots decodes the marker by the documented format, so that the fault model does not depend on the code under
// test. It omits the slots that have been damaged before.
func (p *relayProcess) listSlots() (slots []logSlot) {
	const slotBytes, nameOffset, nameEnd, sequenceOffset = 128, 16, 32, 56
	content, _ := p.disk.ReadFile(logMarkerPath)
	for encoded := range slices.Chunk(content, slotBytes) {
		name := strings.TrimRight(string(encoded[nameOffset:nameEnd]), "\x00")
		for _, owner := range p.listMachines() {
			if owner.getDirectoryName() == name {
				slots = append(slots, logSlot{
					binary.LittleEndian.Uint64(encoded), owner,
					binary.LittleEndian.Uint64(encoded[sequenceOffset:]) > 0,
				})
			}
		}
	}
	return slots
}

// damageLog applies damage, whatever runs on the host.
func (p *relayProcess) damageLog(damage func(*disk)) {
	for _, damaged := range p.listSlots() {
		p.damagedGenerations = append(p.damagedGenerations, damaged.generation)
		if owner := damaged.owner; owner.host != nil && owner.snapshot == nil && owner.dependsOnDamagedLog() {
			owner.markDamaged() // Its replay is in progress.
		}
	}
	damage(p.disk)
}

// injectLogDamage damages a log while its nodes run, and stops some of them before they can detach.
func injectLogDamage(damage func(*disk)) func(*run, func()) {
	return func(r *run, count func()) {
		victim := drawElement(r.Scheduler, r.relays...)
		var owners []*machine
		for _, attached := range victim.listSlots() {
			isRecorded := attached.owner.peekLogGeneration() == attached.generation
			if (isRecorded && !r.mayDamage(attached.owner)) || (!isRecorded && !attached.hasEntry) {
				return // In the latter case the node may be about to record its attachment.
			}
			if isRecorded {
				owners = append(owners, attached.owner)
			}
		}
		if len(owners) == 0 {
			return
		}
		victim.damageLog(damage)
		count()
		if r.DrawBool(0.3) {
			r.losePowerOfHost(victim)
		}
		for _, owner := range owners {
			if r.DrawBool(0.5) {
				r.restartBehindQuorum(owner)
			}
		}
	}
}

func (d *disk) removeAllFiles() {
	for _, path := range d.ListPaths() {
		d.scheduler.Fail(d.RemoveFile(path))
	}
}

// flipBitsInBlocks inverts a bit near the start of some blocks of a file, where each write of a log has an entry.
func (d *disk) flipBitsInBlocks() {
	d.damageFile(func(path string, blockCount int) (err error) {
		const occupiedBytes = 256
		for index := range uint64(blockCount) {
			if d.scheduler.DrawBool(0.5) {
				err = errors.Join(err,
					d.FlipBit(path, 8*index*vfs.BlockBytes+d.scheduler.Random.Uint64N(8*occupiedBytes)))
			}
		}
		return err
	})
}
