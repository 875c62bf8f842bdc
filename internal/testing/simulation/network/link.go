package network

import (
	"slices"
	"time"

	"github.com/korimo/quoreg/internal/platform"
)

// linkQuantumBytes is what a connection transmits in one turn on a Link.
const linkQuantumBytes = 8 << 10

// Link is a bandwidth that the connections with frames to send share equally, as those of TCP do.
type Link struct {
	BytesPerSecond int
	// HasSingleQueue transmits all frames in the order of their arrival instead, as a router with a large buffer does.
	HasSingleQueue bool
	// TransmittedBytes counts the bytes of the frames so far.
	TransmittedBytes int

	// flows are in the order of their turns. The first one is transmitting.
	flows []*flow
}

// flow holds the frames of one sender that wait for a Link.
type flow struct {
	packets []*Packet
	// sentBytes is the transmitted part of the first packet.
	sentBytes int
}

func (l *Link) addPacket(packet *Packet) {
	isShared := func(f *flow) bool { return l.HasSingleQueue || f.packets[0].sender == packet.sender }
	if index := slices.IndexFunc(l.flows, isShared); index >= 0 {
		l.flows[index].packets = append(l.flows[index].packets, packet)
		return
	}
	l.flows = append(l.flows, &flow{packets: []*Packet{packet}})
	if len(l.flows) == 1 {
		l.startTurn()
	}
}

func (l *Link) startTurn() {
	current := l.flows[0]
	sender, packet := current.packets[0].sender, current.packets[0]
	events, byteCount := sender.network.scheduler, min(len(packet.Frame)-current.sentBytes, linkQuantumBytes)
	events.Schedule(time.Duration(byteCount)*time.Second/time.Duration(l.BytesPerSecond), func() {
		l.TransmittedBytes += byteCount
		current.sentBytes += byteCount
		if current.sentBytes < len(packet.Frame) {
			sender.progressTime, sender.remote.progressTime = events.Now(), events.Now()
		} else {
			current.packets, current.sentBytes = current.packets[1:], 0
			sender.network.propagatePacket(packet)
		}
		l.flows = l.flows[1:]
		if len(current.packets) > 0 && (l.HasSingleQueue || !sender.isClosed) {
			l.flows = append(l.flows, current)
		}
		if len(l.flows) > 0 {
			l.startTurn()
		}
	})
}

// MeasureStall implements platform.MeteredConn.
func (c *conn) MeasureStall() time.Duration {
	if c.progressTime == 0 {
		return platform.NoTimeout
	}
	return c.network.scheduler.Now() - c.progressTime
}
