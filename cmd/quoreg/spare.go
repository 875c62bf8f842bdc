package main

import (
	"context"
	"log/slog"
	"time"

	"github.com/korimo/quoreg/internal/admin"
	"github.com/korimo/quoreg/internal/network/rpc"
	"github.com/korimo/quoreg/internal/network/security"
	"github.com/korimo/quoreg/internal/network/transport"
	"github.com/korimo/quoreg/internal/platform"
)

// minReplaceAfter is the interval between two heartbeats, below which a silence cannot be measured.
const minReplaceAfter = time.Second

// spareFlags is the part of nodeFlags for automatic replacement.
type spareFlags struct {
	Spare           bool          `help:"While empty, replace a member that stays silent, in the cluster of --seeds. Afterward, restart as that member."`
	ReplaceAfter    time.Duration `default:"${default_replace_after}" help:"With --spare, how long 3 serving members must have had no answer from a member."`
	ReplaceInterval time.Duration `default:"${default_replace_interval}" help:"With --spare, the least time between two automatic replacements in one group."`
	colocationFlags
}

func (f *nodeFlags) validateSpareFlags() error {
	switch {
	case f.Spare && len(f.Seeds) == 0:
		return newUsageError("--spare needs --seeds, the addresses of some members of the cluster")
	case f.ReplaceAfter < minReplaceAfter:
		return newUsageError("--replace-after=%v: expected at least %v", f.ReplaceAfter, minReplaceAfter)
	case f.ReplaceInterval < 0:
		return newUsageError("--replace-interval=%v: expected at least 0", f.ReplaceInterval)
	}
	return nil
}

// startSpare lets the nodes at addresses replace silent members until stop is called, if the flags ask for that.
func (f *nodeFlags) startSpare(
	ctx context.Context, addresses []string, credentials *security.Credentials, logger *slog.Logger,
) (stop func()) {
	if !f.Spare {
		if f.ReplaceAfter != admin.DefaultReplaceAfter || f.ReplaceInterval != admin.DefaultReplaceInterval {
			logger.Warn("--replace-after and --replace-interval have no effect without --spare")
		}
		return func() {}
	}
	client := admin.NewClient(admin.Config{
		Runtime: platform.System{}, Network: transport.Dialer{TLS: credentials.ClientConfig()}, Seeds: f.Seeds,
		Timeout: rpc.DefaultTimeout,
	})
	go client.RunSpare(ctx, admin.SpareOptions{
		Addresses: addresses, ReplaceAfter: f.ReplaceAfter, ReplaceInterval: f.ReplaceInterval,
		AllowColocation: f.AllowColocation, Logger: logger,
	})
	return client.Close
}
