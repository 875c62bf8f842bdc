package node

import (
	"slices"
	"sync"
	"time"

	"github.com/korimo/quoreg/internal/platform"
	"github.com/korimo/quoreg/internal/protocol/wire"
)

// maxHoldDuration bounds the wait that a store may ask for.
const maxHoldDuration = 60 * time.Millisecond

// heldReplies leaves the replies of stores with wire.FlagMayHoldReply in the queues of their connections. The answer to
// the coordinator's next query normally takes them along, which saves a packet and its acknowledgement.
type heldReplies struct {
	runtime platform.Runtime
	mutex   sync.Mutex
	// held has one element per connection. A task runs flushOverdue while it is not empty.
	held []heldReply
}

type heldReply struct {
	conn    platform.Conn
	dueTime time.Duration
}

// flushOrHold transmits the queued reply to the store with header, now or within the time that it permits.
func (h *heldReplies) flushOrHold(conn platform.Conn, header *wire.RequestHeader, now time.Duration) {
	if header.Flags&wire.FlagMayHoldReply == 0 {
		conn.Flush()
		return
	}
	duration := min(time.Duration(header.WriteBytes)*time.Microsecond, maxHoldDuration)
	h.mutex.Lock()
	defer h.mutex.Unlock()
	// The arrival of this store has flushed the previous reply, unless they were committed in close succession.
	if index := slices.IndexFunc(h.held, func(other heldReply) bool { return other.conn == conn }); index >= 0 {
		h.held[index].dueTime = now + duration
		return
	}
	if h.held = append(h.held, heldReply{conn, now + duration}); len(h.held) == 1 {
		h.runtime.Go(h.flushOverdue)
	}
}

func (h *heldReplies) flushOverdue() {
	for timer := h.runtime.NewSignal(); ; {
		h.mutex.Lock()
		now, nextTime := h.runtime.Now(), platform.NoTimeout
		h.held = slices.DeleteFunc(h.held, func(reply heldReply) bool {
			if now < reply.dueTime {
				nextTime = min(nextTime, reply.dueTime)
				return false
			}
			reply.conn.Flush()
			return true
		})
		h.mutex.Unlock()
		if nextTime == platform.NoTimeout {
			return
		}
		timer.Wait(nextTime - now)
	}
}
