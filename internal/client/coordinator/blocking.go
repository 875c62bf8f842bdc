package coordinator

// BlockingCall is a Call for Run, which does not use Done.
type BlockingCall struct {
	Call
	// Single can hold the element of Operations, which saves a call of one operation its own cache misses.
	Single [1]Operation

	hasEnded chan struct{}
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
}
