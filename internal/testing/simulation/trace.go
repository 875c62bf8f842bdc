package simulation

import (
	"fmt"
	"log/slog"
	"strings"

	"github.com/korimo/quoreg/internal/protocol/wire"
	"github.com/korimo/quoreg/internal/testing/simulation/network"
)

var frameKindNames = map[wire.Kind]string{
	wire.KindQuery: "query", wire.KindStore: "store", wire.GetStatus.Kind: "status", wire.GetManifest.Kind: "manifest",
	wire.ExchangeDirectory.Kind: "exchange", wire.Join.Kind: "join", wire.Probe.Kind: "probe",
	wire.Transfer.Kind:      "transfer",
	wire.Move.Kind:          "move",
	wire.Forward.Kind:       "forward",
	wire.AnnounceSpare.Kind: "spare",
	wire.KindWatch:          "watch",
	wire.KindHostQuery:      "host query", wire.KindHostStore: "host store",
}

// getFrameKind returns the kind of the request or reply in packet, or 0 if it has no frame. A host frame has the
// kind of its sections.
func getFrameKind(packet *network.Packet) wire.Kind {
	switch {
	case packet.Frame == nil:
		return 0
	case packet.IsReply:
		header, _, _ := wire.ParseReply(packet.Frame)
		return header.Kind.GetSectionKind()
	}
	header, _, _ := wire.ParseRequest(packet.Frame)
	return header.Kind.GetSectionKind()
}

func (c *cluster) tracef(format string, arguments ...any) {
	if c.config.trace != nil {
		fmt.Fprintf(c.config.trace, "%.6f %s\n", c.Elapsed().Seconds(), fmt.Sprintf(format, arguments...))
	}
}

func (c *cluster) tracePacket(packet *network.Packet) {
	if reply, body, err := wire.ParseReply(packet.Frame); packet.IsReply && err == nil {
		c.tracef("%s <- %s: %s reply %d, %d bytes: %v",
			packet.Destination, packet.Source, frameKindNames[reply.Kind], reply.ID, len(body), reply.Status)
	} else if request, body, err := wire.ParseRequest(packet.Frame); err == nil {
		c.tracef("%s <- %s: %s request %d, %d bytes",
			packet.Destination, packet.Source, frameKindNames[request.Kind], request.ID, len(body))
	}
}

// describeMachines returns one line for each machine.
func (c *cluster) describeMachines() string {
	var lines strings.Builder
	for _, m := range c.machines {
		fmt.Fprintf(&lines, "\n%s is %s: group=%v index=%d isDamaged=%t isDecommissioned=%t",
			m.address, m.getState(), m.target.Group, m.target.MemberIndex, m.isDamaged, m.isDecommissioned)
		if m.snapshot != nil {
			fmt.Fprintf(&lines, " isTrusted=%t members=%v", m.snapshot.IsTrusted, m.snapshot.Group.Addresses())
		}
	}
	return lines.String()
}

// newLogger returns the logger of the node at address, which writes to the trace with virtual times.
func (c *cluster) newLogger(address string) *slog.Logger {
	if c.config.trace == nil {
		return slog.New(slog.DiscardHandler)
	}
	replaceTime := func(_ []string, attribute slog.Attr) slog.Attr {
		if attribute.Key == slog.TimeKey {
			attribute.Value = slog.DurationValue(c.Elapsed())
		}
		return attribute
	}
	options := &slog.HandlerOptions{Level: slog.LevelDebug, ReplaceAttr: replaceTime}
	return slog.New(slog.NewTextHandler(c.config.trace, options)).With("node", address)
}
