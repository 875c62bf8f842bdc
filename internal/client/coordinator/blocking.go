package coordinator

// BlockingCall is a Call for Run, which does not use Done.
//
// Of the calls that end together, the loop wakes only the first goroutine, and each goroutine wakes the next. The Go
// scheduler then runs them in that order on one processor, instead of spreading thousands of them over its
// queues (journal/pacing.md).
type BlockingCall struct {
	Call
	// Single can hold the element of Operations, which saves a call of one operation its own cache misses.
	Single [1]Operation

	hasEnded  chan struct{}
	successor *BlockingCall
}

// Run submits call and waits until all its operations have ended. It cancels them when canceled, which may be nil, is
// closed. It blocks on a channel, so it requires the Runtime of a real process.
func (c *Coordinator) Run(call *BlockingCall, canceled <-chan struct{}) {
	if call.blocking == nil {
		call.blocking, call.hasEnded = call, make(chan struct{}, 1)
	}
	if !c.startCall(&call.Call) {
		return
	}
	if canceled == nil {
		<-call.hasEnded
	} else {
		select {
		case <-call.hasEnded:
		case <-canceled:
			c.Cancel(&call.Call)
			<-call.hasEnded
		}
	}
	if successor := call.successor; successor != nil {
		call.successor = nil
		successor.wakeCaller()
	}
}

func (c *BlockingCall) wakeCaller() {
	c.hasEnded <- struct{}{}
}

// wakeChain is a list of blocking calls that have ended.
type wakeChain struct {
	first, last *BlockingCall
	length      int
}

func (w *wakeChain) addCall(ended *BlockingCall) {
	if w.first == nil {
		w.first = ended
	} else {
		w.last.successor = ended
	}
	w.last = ended
	w.length++
	if w.length == maxWakeChainLength {
		w.wakeCallers()
	}
}

func (w *wakeChain) wakeCallers() {
	if w.first != nil {
		w.first.wakeCaller()
		*w = wakeChain{}
	}
}
