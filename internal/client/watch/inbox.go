package watch

import (
	"sync"

	"github.com/korimo/quoreg/internal/platform"
)

// command is a call of a Watcher.
type command struct {
	watcher       *Watcher
	kind          commandKind
	subscriptions []*subscription
}

type commandKind uint8

const (
	commandAdd commandKind = iota
	commandRemove
	// commandClose is commandRemove for all subscriptions of a watcher that has ended.
	commandClose
	// commandResume reports that the consumer has made room for a snapshot.
	commandResume
)

// input is what other tasks have given the engine since its last iteration.
type input struct {
	commands []command
	batches  []*readBatch
	// frames holds the concatenated frames, and frameEnds the source and the end offset of each.
	frames    []byte
	frameEnds []frameEnd
	isClosed  bool
}

type frameEnd struct {
	source *link
	offset int
	// isClosed reports the end of the connection in place of a frame.
	isClosed bool
}

// inbox collects the input. The credit of each stream bounds its frames, and the limits on reads bound its batches.
type inbox struct {
	signal platform.Signal
	mutex  sync.Mutex
	input
	// start runs the engine's task. It is nil once it has been called.
	start func()
}

// postCommand returns false if the engine has been closed.
func (in *inbox) postCommand(posted command) bool {
	in.mutex.Lock()
	defer in.mutex.Unlock()
	if in.isClosed {
		return false
	}
	if in.start != nil {
		in.start()
		in.start = nil
	}
	in.commands = append(in.commands, posted)
	in.signal.Notify()
	return true
}

func (in *inbox) postBatch(ended *readBatch) {
	in.mutex.Lock()
	defer in.mutex.Unlock()
	in.batches = append(in.batches, ended)
	in.signal.Notify()
}

func (in *inbox) postFrame(source *link, frame []byte, isClosed bool) {
	in.mutex.Lock()
	defer in.mutex.Unlock()
	in.frames = append(in.frames, frame...)
	in.frameEnds = append(in.frameEnds, frameEnd{source: source, offset: len(in.frames), isClosed: isClosed})
	if len(in.frameEnds) == 1 {
		in.signal.Notify()
	}
}

func (in *inbox) close() {
	in.mutex.Lock()
	defer in.mutex.Unlock()
	in.isClosed = true
	in.signal.Notify()
}

// takeInput returns the input so far, and collects later input in the memory of spare.
func (in *inbox) takeInput(spare input) (taken input) {
	clear(spare.batches)
	clear(spare.frameEnds)
	if cap(spare.frames) > max(maxIdleBufferBytes, 4*len(spare.frames)) {
		spare.frames = nil
	}
	in.mutex.Lock()
	defer in.mutex.Unlock()
	taken = in.input
	in.input = input{
		batches: spare.batches[:0], frames: spare.frames[:0], frameEnds: spare.frameEnds[:0], isClosed: taken.isClosed,
	}
	return taken
}

// link is the platform.Handler of one connection of a stream.
type link struct {
	inbox  *inbox
	stream *stream
	conn   platform.Conn
}

func (l *link) HandleFrame(_ platform.Conn, frame []byte) error {
	l.inbox.postFrame(l, frame, false)
	return nil
}

func (l *link) HandleClose(platform.Conn, error) { l.inbox.postFrame(l, nil, true) }
