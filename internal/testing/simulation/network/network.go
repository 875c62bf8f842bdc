// Package network implements platform.Network on a scheduler. Connections behave like TCP, except that Conditions
// and rules can also drop, duplicate and reorder single frames, which the protocol must tolerate.
package network

import (
	"slices"
	"time"

	"github.com/cespare/xxhash/v2"

	"github.com/korimo/quoreg/internal/testing/simulation/scheduler"
)

// Conditions apply to every packet.
type Conditions struct {
	// Latency is the mean one-way delay.
	Latency time.Duration
	// MaxDelay bounds the extra latency of a delayed, reordered or duplicated frame.
	MaxDelay time.Duration
	// A delayed frame delays the later ones of its connection. They overtake a reordered one.
	LossProbability, DuplicationProbability, DelayProbability, ReorderProbability float64
}

// Stats counts the frames that Conditions have affected.
type Stats struct{ LossCount, DuplicationCount, DelayCount, ReorderCount int }

// Packet is a frame, or a step in opening or closing a connection.
type Packet struct {
	Source, Destination string
	// Frame is nil unless the packet carries one. It must not be modified.
	Frame []byte
	// IsReply reports that Destination dialed the connection.
	IsReply bool

	sender *conn
	// receive processes the packet at the other end of sender.
	receive func(*conn, *Packet)
}

// Network connects hosts.
type Network struct {
	Conditions Conditions
	// IsSlow, if set, selects frames that are reordered whatever Conditions.ReorderProbability is.
	IsSlow func(*Packet) bool
	Stats  Stats
	// IsSilent reports whether address, while no process listens there, ignores packets instead of refusing them.
	IsSilent func(address string) bool
	// SelectLink, if set, returns the Link that a frame needs, or nil for an unlimited bandwidth.
	SelectLink func(*Packet) *Link
	// GetDistance, if set, returns a delay that adds to Conditions.Latency.
	GetDistance func(*Packet) time.Duration
	// OnArrival, if set, is called for each packet that reaches its destination.
	OnArrival func(*Packet)

	scheduler  *scheduler.Scheduler
	listeners  map[string]*Host
	rules      []*Rule
	readBuffer []byte
}

// New returns a Network without faults.
func New(events *scheduler.Scheduler, latency time.Duration) *Network {
	return &Network{
		Conditions: Conditions{Latency: latency}, IsSilent: func(string) bool { return false },
		scheduler: events, listeners: make(map[string]*Host),
	}
}

func (n *Network) transmit(packet *Packet) {
	for _, rule := range n.rules {
		if rule.matches(packet) {
			rule.Packets = append(rule.Packets, packet)
			return
		}
	}
	if n.SelectLink != nil && packet.Frame != nil {
		if link := n.SelectLink(packet); link != nil {
			link.addPacket(packet)
			return
		}
	}
	n.propagatePacket(packet)
}

// propagatePacket applies Conditions to a packet that has left its sender.
func (n *Network) propagatePacket(packet *Packet) {
	events, conditions, sender := n.scheduler, &n.Conditions, packet.sender
	delay := events.DrawJitter(conditions.Latency)
	if n.GetDistance != nil {
		delay += n.GetDistance(packet)
	}
	drawExtraDelay := func() time.Duration { return events.DrawDuration(conditions.Latency, conditions.MaxDelay) }
	switch {
	case packet.Frame == nil:
	case events.DrawBool(conditions.LossProbability):
		n.Stats.LossCount++
		packet.releaseQueueSpace()
		return
	case events.DrawBool(conditions.ReorderProbability) || (n.IsSlow != nil && n.IsSlow(packet)):
		n.Stats.ReorderCount++
		n.scheduleArrival(packet, delay+drawExtraDelay())
		return
	case events.DrawBool(conditions.DuplicationProbability):
		n.Stats.DuplicationCount++
		sender.queuedBytes += len(packet.Frame)
		n.scheduleArrival(packet, delay+drawExtraDelay())
	case events.DrawBool(conditions.DelayProbability):
		n.Stats.DelayCount++
		delay += drawExtraDelay()
	}
	sender.lastArrivalTime = max(sender.lastArrivalTime, events.Now()+delay)
	n.scheduleArrival(packet, sender.lastArrivalTime-events.Now())
}

func (n *Network) scheduleArrival(packet *Packet, delay time.Duration) {
	n.scheduler.Schedule(delay, func() {
		n.scheduler.AddToDigest(xxhash.Sum64(packet.Frame))
		if n.OnArrival != nil {
			n.OnArrival(packet)
		}
		packet.receive(packet.sender.remote, packet)
	})
}

func (p *Packet) releaseQueueSpace() { p.sender.queuedBytes -= len(p.Frame) }

// Rule holds back the matching packets that are sent while it is active.
type Rule struct {
	// Packets are the held packets, in the order in which they were sent.
	Packets []*Packet

	network *Network
	matches func(*Packet) bool
}

// Hold activates a new Rule.
func (n *Network) Hold(matches func(*Packet) bool) *Rule {
	rule := &Rule{network: n, matches: matches}
	n.rules = append(n.rules, rule)
	return rule
}

// Deactivate lets later packets pass, and keeps the held ones.
func (r *Rule) Deactivate() {
	r.network.rules = slices.DeleteFunc(r.network.rules, func(other *Rule) bool { return other == r })
}

// Release deactivates the rule and transmits the held packets, even if their sender has crashed.
func (r *Rule) Release() { r.finish(r.network.transmit) }

// Discard deactivates the rule and drops the held packets.
func (r *Rule) Discard() { r.finish((*Packet).releaseQueueSpace) }

func (r *Rule) finish(handle func(*Packet)) {
	r.Deactivate()
	for _, packet := range r.Packets {
		handle(packet)
	}
	r.Packets = nil
}
