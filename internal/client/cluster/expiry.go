package cluster

import (
	"cmp"
	"fmt"
	"sync"
	"time"

	"github.com/korimo/quoreg/internal/network/rpc"
	"github.com/korimo/quoreg/internal/platform"
	"github.com/korimo/quoreg/internal/protocol/directory"
	"github.com/korimo/quoreg/internal/protocol/quorum"
	"github.com/korimo/quoreg/internal/protocol/register"
	"github.com/korimo/quoreg/internal/protocol/wire"
)

const (
	// silentNodeTimeout is the time for which a check awaits the other nodes after the first quorum of answers. It
	// leaves the first expiring write most of the default timeout of an operation.
	silentNodeTimeout = 500 * time.Millisecond
	// refusalLifetime is the time for which the result of a failed check refuses writes without a new check.
	refusalLifetime = time.Second
)

// ErrExpiryUnsupported refuses an expiring write, as not applied, while a node runs release 0.4.0 or earlier (R33).
var ErrExpiryUnsupported = fmt.Errorf("%w: a TTL needs a release after 0.4.0 on every node",
	register.ErrInvalidArgument)

// expiryCheck is the state of EnableExpiry.
type expiryCheck struct {
	mutex     sync.Mutex
	isRunning bool
	// refusal is the result of the last check, which ended at endTime.
	refusal error
	endTime time.Duration
}

// EnableExpiry starts to check the releases of the nodes, and enables expiry in the directory if they all support it
// (R33). It does not wait. It returns ErrExpiryUnsupported if a recent check has found an earlier release.
func (c *Client) EnableExpiry() error {
	check, runtime := &c.expiryCheck, c.Pool.Runtime
	check.mutex.Lock()
	defer check.mutex.Unlock()
	if check.refusal != nil && runtime.Now()-check.endTime < refusalLifetime {
		return check.refusal
	}
	if !check.isRunning && !c.Directory().IsExpiryEnabled() {
		check.isRunning = true
		runtime.Go(func() {
			refusal := c.checkExpirySupport()
			check.mutex.Lock()
			defer check.mutex.Unlock()
			check.isRunning, check.refusal, check.endTime = false, refusal, runtime.Now()
		})
	}
	return nil
}

// checkExpirySupport enables expiry unless a node answers with an earlier release, or fewer than three answer at all.
// A node that is down cannot block it. That is safe, because the others send no expiring record to an earlier release.
func (c *Client) checkExpirySupport() (refusal error) {
	type result struct {
		endpoint rpc.Endpoint
		status   wire.NodeStatus
		err      error
	}
	runtime, current := c.Pool.Runtime, c.Directory()
	results, pendingCount := platform.NewInbox[result](runtime), 0
	for _, group := range current.ListLiveGroups() {
		for memberIndex := range quorum.MemberCount {
			endpoint := c.Pool.GetMemberEndpoint(current, group, memberIndex)
			pendingCount++
			runtime.Go(func() {
				reply, err := rpc.Call(endpoint, wire.GetStatus, wire.Empty{}, nil)
				results.Put(result{endpoint, reply.Message, err})
			})
		}
	}
	var answered []rpc.Endpoint
	for endTime := runtime.Now() + rpc.DefaultTimeout; pendingCount > 0 && runtime.Now() < endTime; {
		for _, received := range results.Take(endTime - runtime.Now()) {
			pendingCount--
			if received.err != nil {
				continue
			} else if !received.status.SupportsExpiry {
				return fmt.Errorf("%w, and %s runs %s", ErrExpiryUnsupported, received.status.Address,
					cmp.Or(received.status.Version, "an unknown release"))
			}
			answered = append(answered, received.endpoint)
			if len(answered) == quorum.Size {
				endTime = runtime.Now() + silentNodeTimeout
			}
		}
	}
	if len(answered) < quorum.Size {
		return nil
	}
	_ = c.MergeDirectory([]directory.Register{directory.NewExpiryRegister()}) // It never fails.
	for _, endpoint := range answered {
		// A coordinator that does not learn of the register only repeats this check.
		runtime.Go(func() { _ = c.SyncNode(endpoint) })
	}
	return nil
}
