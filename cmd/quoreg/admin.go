package main

import (
	"cmp"
	"fmt"
	"io"
	"os"
	"sync"
	"time"

	"github.com/dustin/go-humanize"
	"github.com/dustin/go-humanize/english"

	"github.com/korimo/quoreg/internal/admin"
	"github.com/korimo/quoreg/internal/network/transport"
	"github.com/korimo/quoreg/internal/platform"
)

// waitFlags is embedded by every command that changes the cluster.
type waitFlags struct {
	Timeout time.Duration `default:"10s" help:"Time to wait for a node or a quorum that makes no progress."`
}

// changeFlags is embedded by every command that changes an existing cluster.
type changeFlags struct {
	clusterFlags
	waitFlags
	outputFlags
}

// diagnosisFlags is embedded by every command that asks each node once.
type diagnosisFlags struct {
	clusterFlags
	Timeout time.Duration `default:"1s" help:"Time after which a node counts as unreachable."`
	outputFlags
}

// colocationFlags is embedded by every command that chooses members.
type colocationFlags struct {
	AllowColocation bool `help:"Allow 3 members of a group in one zone or on one host, whose failure then stops the group."`
}

// runAdmin calls procedure with a client for the cluster at flags.Seeds.
func runAdmin[Result any](
	flags clusterFlags, timeout time.Duration, procedure func(*admin.Client) (Result, error),
) (result Result, err error) {
	tlsConfig, err := flags.loadClientTLS()
	if err = cmp.Or(validateTimeout(timeout), err); err != nil {
		return result, err
	}
	var firstRetry sync.Once
	client := admin.NewClient(admin.Config{
		Runtime: platform.System{}, Network: transport.Dialer{TLS: tlsConfig}, Seeds: flags.Seeds, Timeout: timeout,
		OnRetry: func(err error) {
			firstRetry.Do(func() { fmt.Fprintf(os.Stderr, "Retrying for up to %v: %s\n", timeout, formatError(err)) })
		},
	})
	defer client.Close()
	return procedure(client)
}

func printMembers(output io.Writer, groups ...admin.GroupMembers) {
	fmt.Fprintln(output, "GROUP\tADDRESS\tZONE\tHOST")
	for _, group := range groups {
		for _, member := range group.Members {
			fmt.Fprintf(output, "%v\t%s\t%s\t%s\n",
				group.Group, formatCell(member.Address), formatCell(member.Zone), formatCell(member.Host))
		}
	}
}

// formatCell returns text for a table column in which "-" means none.
func formatCell(text string) string {
	if text == "" {
		return "-"
	}
	return quoteIfNeeded(text)
}

func formatByteCount(count int64) string { return humanize.IBytes(uint64(max(count, 0))) }

// formatCount returns count followed by the singular or plural of noun.
func formatCount[Count int | int64](count Count, noun string) string {
	return fmt.Sprintf("%d %s", count, english.PluralWord(int(count), noun, ""))
}
