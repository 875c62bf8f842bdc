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
	Spare           bool         `help:"While empty, replace a member that stays silent, in the cluster of --seeds. Afterward, restart as that member."`
	ReplaceAfter    longDuration `default:"${default_replace_after}" help:"With --spare, how long 3 serving members must have had no answer from a member."`
	ReplaceInterval longDuration `default:"${default_replace_interval}" help:"With --spare, the least time between two automatic replacements in one group."`
	colocationFlags
}

func (f *nodeFlags) validateSpareFlags() error {
	switch {
	case f.Spare && len(f.Seeds) == 0:
		return newUsageError("--spare needs --seeds, the addresses of some members of the cluster")
	case time.Duration(f.ReplaceAfter) < minReplaceAfter:
		return newUsageError("--replace-after=%v: expected at least %v", time.Duration(f.ReplaceAfter), minReplaceAfter)
	}
	return nil
}

// startSpare lets the nodes at addresses replace silent members until stop is called, if the flags ask for that.
func (f *nodeFlags) startSpare(
	ctx context.Context, addresses []string, credentials *security.Credentials, logger *slog.Logger,
) (stop func()) {
	options := admin.SpareOptions{
		ReplaceAfter: time.Duration(f.ReplaceAfter), ReplaceInterval: time.Duration(f.ReplaceInterval),
		Addresses: addresses, AllowColocation: f.AllowColocation, Logger: logger,
	}
	if !f.Spare {
		if options.ReplaceAfter != admin.DefaultReplaceAfter ||
			options.ReplaceInterval != admin.DefaultReplaceInterval {
			logger.Warn("--replace-after and --replace-interval have no effect without --spare")
		}
		return func() {}
	}
	client := admin.NewClient(admin.Config{
		Runtime: platform.System{}, Network: transport.Dialer{TLS: credentials.ClientConfig()}, Seeds: f.Seeds,
		Timeout: rpc.DefaultTimeout,
	})
	go client.RunSpare(ctx, options)
	return client.Close
}
