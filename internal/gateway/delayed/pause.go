package delayed

// pausedInput tracks which input of a connection a pause of the gateway may have delayed. That is all input until the
// socket is empty. If the socket had filled, it also includes what waited in the client's send buffer.
//
// Its plain writes are refused even if the connection is open, because the client need not close it:
//  1. The gateway stops, and SET a old waits in its socket.
//  2. The client times out, keeps the connection in its pool, and completes SET a new through another gateway.
//  3. The gateway resumes, and reads SET a old.
type pausedInput struct {
	pauseCount          uint64 // pauseCount is the number of pauses that the other fields account for.
	isActive            bool
	includesNextCommand bool // includesNextCommand is true if the next command began while isActive was true.
	catchUpMeter
}

// recordPauseCount starts a new period of paused input if pauseCount has increased. A client cannot send the commands
// that it has queued until its handshake ends, so followsHandshake implies that it may have blocked.
func (p *pausedInput) recordPauseCount(pauseCount uint64, queuedBytes int, followsHandshake bool) {
	if pauseCount != p.pauseCount {
		meter := catchUpMeter{mayHaveBlocked: p.mayHaveBlocked || followsHandshake, queuedBytes: queuedBytes}
		*p = pausedInput{pauseCount: pauseCount, isActive: true, catchUpMeter: meter}
	}
}

// ParseResult describes the input of a connection after its parser has had one read.
type ParseResult struct {
	ByteCount            int  // ByteCount is the size of that read, and may be 0.
	IsDrained            bool // IsDrained is true if neither the socket nor the caller's queue has further input.
	HasUnparsedCommands  bool // HasUnparsedCommands is true if the parser has stopped before the end of the read.
	HasIncompleteCommand bool // HasIncompleteCommand is true if the parser holds the start of a command.
}

// RecordParse follows the parsing of each read. It ends the refusals after a pause once the client has caught up.
func (t *Tracker) RecordParse(result ParseResult) {
	if t.paused.isActive {
		t.recordPausedInput(result)
	}
}

func (t *Tracker) recordPausedInput(result ParseResult) {
	t.paused.recordRead(result.ByteCount, result.IsDrained, t.now)
	if !result.HasUnparsedCommands && t.paused.hasCaughtUp(t.socket.ReadSegmentCounters().RoundTrip) {
		t.paused = pausedInput{pauseCount: t.paused.pauseCount, includesNextCommand: result.HasIncompleteCommand}
	}
}

// RecordCommand follows the parsing of each command, and reports whether a pause has delayed it. A plain write then
// fails with ErrPaused.
func (t *Tracker) RecordCommand() (wasPaused bool) {
	if !t.paused.isActive && !t.paused.includesNextCommand {
		return false
	}
	t.paused.includesNextCommand = false
	return true
}
