package relay

import (
	"net"
	"sync"

	"github.com/korimo/quoreg/internal/network/ring"
	"github.com/korimo/quoreg/internal/platform"
)

// linkChannel is a node's end of the rings of one connection to the relay. It is the platform.Conn for the replies to
// the requests that arrive in them.
type linkChannel struct {
	config *LinkConfig
	// address is the encoded regionAddress of region.
	address []byte

	// stepMutex is held during a step, and guards the next three fields. It is acquired before mutex.
	stepMutex sync.Mutex
	requests  *ring.Reader
	senders   demultiplexer
	finished  wakeup

	mutex sync.Mutex
	// region is nil after Close.
	region  platform.Region
	header  *channelHeader
	replies *ring.Writer
	// relayRegion and relayEvent are nil until the first frame in the ring, which has their address.
	relayRegion platform.Region
	relayEvent  platform.Event
	isInStep    bool
}

func newLinkChannel(config *LinkConfig, listener platform.EventListener) (*linkChannel, error) {
	byteCount := computeChannelBytes(config.RingBytes)
	region, address, err := createRegion(config.Memory, byteCount, config.Runtime.Random(), listener)
	if err != nil {
		return nil, err
	}
	header, requests, replies := splitChannel(region.Bytes())
	return &linkChannel{
		config: config, address: address, region: region, header: header, senders: demultiplexer{config: config},
		requests: ring.NewReader(requests), replies: ring.NewWriter(replies, maxReplyBacklogBytes),
	}, nil
}

// runStep handles the published requests, runs the node's part of the commit cycle, and publishes the replies.
func (c *linkChannel) runStep() error {
	c.stepMutex.Lock()
	defer c.stepMutex.Unlock()
	c.mutex.Lock()
	isOpen := c.region != nil
	c.isInStep = isOpen
	c.mutex.Unlock()
	if !isOpen {
		return nil
	}
	started := c.header.started.Load()
	err := c.requests.ReadFrames(c.handleFrame)
	isStaged := c.config.RunCycle()

	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.isInStep = false
	if err != nil || c.relayEvent == nil {
		return err
	}
	c.replies.Publish()
	if isStaged {
		c.header.needs.Or(needsCommit)
	}
	isRepeated := started == c.finished
	c.finished = started
	c.header.finished.Store(started)
	if isRepeated || !getStepCounter(c.relayRegion).finish(started) {
		c.relayEvent.Notify()
	}
	return nil
}

func (c *linkChannel) handleFrame(frame []byte) (err error) {
	if c.relayEvent != nil {
		if minID := c.header.minStoreID.Load(); minID != 0 && isExpiredStore(frame, minID) {
			return nil
		}
		return c.senders.HandleFrame(c, frame)
	}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.relayRegion, c.relayEvent, err = openRegion(c.config.Memory, c.config.Events, frame)
	return err
}

// requestCycle makes the relay wake the node and commit its log.
func (c *linkChannel) requestCycle() {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.region != nil {
		c.header.needs.Or(needsWakeup | needsCommit)
		c.notifyRelay()
	}
}

// notifyRelay leaves the notification to the end of a step that is in progress. The caller holds mutex.
func (c *linkChannel) notifyRelay() {
	if !c.isInStep && c.relayEvent != nil {
		c.relayEvent.Notify()
	}
}

func (c *linkChannel) Send(header, body []byte) bool {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return c.region == nil || c.replies.Send(header, body)
}

func (c *linkChannel) Flush() {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.region != nil && !c.isInStep && c.replies.Publish() {
		c.notifyRelay()
	}
}

// Close waits for a step that is in progress.
func (c *linkChannel) Close() {
	c.stepMutex.Lock()
	defer c.stepMutex.Unlock()
	c.senders.closeSenders(net.ErrClosed)
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.region.Close()
	if c.relayEvent != nil {
		c.relayRegion.Close()
		c.relayEvent.Close()
	}
	c.region, c.relayRegion, c.relayEvent = nil, nil, nil
}

func (*linkChannel) Role() platform.Role { return platform.RoleNode }
