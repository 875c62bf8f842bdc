// Command quoreg runs, administers and queries a cluster of linearizable registers.
package main

import (
	"context"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"os"
	"reflect"
	"strings"

	"github.com/alecthomas/kong"
	"github.com/willabides/kongplete"

	"github.com/korimo/quoreg/internal/admin"
	"github.com/korimo/quoreg/internal/node/recovery"
	"github.com/korimo/quoreg/internal/platform/logging"
	"github.com/korimo/quoreg/internal/platform/process"
)

// commandLine lists the commands. The Run method of a command may take a context.Context, which SIGINT and SIGTERM
// cancel, and a *slog.Logger.
type commandLine struct {
	LogLevel  slog.Level `default:"info" help:"Lowest level to log: debug, info, warn or error."`
	LogFormat keyword    `default:"text" enum:"text,json" help:"Format of the log on stderr: text or json."`

	Dev   devCommand   `cmd:"" group:"Servers" help:"Start a local cluster and a gateway. Data survives a rerun."`
	Node  nodeCommand  `cmd:"" group:"Servers" help:"Run one node."`
	Nodes nodesCommand `cmd:"" group:"Servers" help:"Run many nodes on this machine and divide its resources among them."`
	Relay relayCommand `cmd:"" hidden:"" help:"Run the relay of the nodes command."`

	Put    putCommand    `cmd:"" group:"Data" help:"Set the value of a name."`
	Get    getCommand    `cmd:"" group:"Data" help:"Print the value of a name."`
	Create createCommand `cmd:"" group:"Data" help:"Give a name an empty value if it is absent."`
	Delete deleteCommand `cmd:"" group:"Data" help:"Delete a name, or all names that begin with a prefix."`
	Scan   scanCommand   `cmd:"" group:"Data" help:"List names and values."`
	Watch  watchCommand  `cmd:"" group:"Data" help:"Print the values of names or of a prefix, and then each change."`
	Lookup lookupCommand `cmd:"" group:"Data" help:"Print the shard, group and replicas of a name."`

	Gateway gatewayCommand `cmd:"" group:"Servers" help:"Run a stateless gateway for Redis clients."`

	Init      initCommand      `cmd:"" group:"Administration" help:"Form a cluster from a multiple of 5 empty nodes."`
	Status    statusCommand    `cmd:"" group:"Administration" help:"Show the state of every node, group and spare, and unfinished moves."`
	Inspect   inspectCommand   `cmd:"" group:"Administration" help:"Print each replica's tag for a name, or for the directory registers."`
	Hotkeys   hotkeysCommand   `cmd:"" group:"Administration" help:"List the most requested names of the last 10 to 20 seconds, sampled."`
	Usage     usageCommand     `cmd:"" group:"Administration" help:"Show the number of names and their bytes by prefix."`
	Quota     quotaCommand     `cmd:"" group:"Administration" help:"Set, list or remove the byte quotas of prefixes."`
	CheckStop checkStopCommand `cmd:"" group:"Administration" help:"Exit 0 if stopping these nodes leaves every quorum available, and 3 otherwise."`
	Replace   replaceCommand   `cmd:"" group:"Administration" help:"Give the member at a stopped node to an empty node."`
	Spares    sparesCommand    `cmd:"" group:"Administration" help:"Suspend or resume the automatic replacement of members."`
	Group     groupCommand     `cmd:"" group:"Administration" help:"Add, remove or recover a group of 5 nodes."`
	Rebalance rebalanceCommand `cmd:"" group:"Administration" help:"Finish every move and even out the bytes or the load of the groups."`
	Reclaim   reclaimCommand   `cmd:"" group:"Administration" help:"Free the tombstones of deleted names now. Nodes also do so by themselves."`
	Detach    detachCommand    `cmd:"" group:"Administration" help:"Make the directories of crashed nodes independent of their host's log."`
	Backup    backupCommand    `cmd:"" group:"Administration" help:"Copy every name and value of a running cluster to one file."`
	Salvage   salvageCommand   `cmd:"" group:"Administration" help:"Write a backup from whichever disks answer, without a quorum."`
	Restore   restoreCommand   `cmd:"" group:"Administration" help:"Load a backup, or a part of it, into a cluster of any size."`
	Import    importCommand    `cmd:"" group:"Administration" help:"Copy records from a running Redis or Valkey, or from JSON lines."`
	Export    exportCommand    `cmd:"" group:"Administration" help:"Copy records to a running Redis or Valkey."`

	Demo       demoCommand       `cmd:"" group:"Tools" help:"Pause and kill nodes of a temporary cluster under load, and check every answer."`
	Bench      benchCommand      `cmd:"" group:"Tools" help:"Generate open-loop load and check every answer."`
	Certs      certsCommand      `cmd:"" group:"Tools" help:"Create a CA and node, gateway, admin and client certificates."`
	Completion completionCommand `cmd:"" group:"Tools" help:"Print a shell completion script."`
	Version    versionCommand    `cmd:"" group:"Tools" help:"Print the version."`

	PrintVersion kong.VersionFlag `name:"version" env:"-" help:"Print the version."`
}

func main() { os.Exit(runCommand(os.Args[1:])) }

// ignoreOtherCommands omits every command but the one that arguments begin with, if there is one. Building all of them
// takes 15 ms, which is most of the start of a node or of a short command.
func ignoreOtherCommands(arguments []string) kong.Option {
	var others []string
	isSelected := false
	for field := range reflect.TypeFor[commandLine]().Fields() {
		if _, isCommand := field.Tag.Lookup("cmd"); !isCommand {
			continue
		}
		if len(arguments) > 0 && arguments[0] == strings.ToLower(field.Name[:1])+field.Name[1:] {
			isSelected = true
		} else {
			others = append(others, field.Name)
		}
	}
	if !isSelected {
		return kong.IgnoreFields()
	}
	return kong.IgnoreFields(`^commandLine\.(` + strings.Join(others, "|") + `)$`)
}

// newParser returns a parser for arguments, or without them for any command line.
func newParser(commands *commandLine, arguments ...string) *kong.Kong {
	return kong.Must(commands,
		ignoreOtherCommands(arguments),
		kong.Name("quoreg"),
		kong.Description("A replicated key-value store without a leader. A key is called a name."),
		kong.DefaultEnvars("QUOREG"),
		kong.ConfigureHelp(kong.HelpOptions{Compact: true}),
		kong.Vars{
			"version":                       getVersion(),
			"default_seeds":                 defaultSeeds,
			"default_node_address":          defaultNodeAddress,
			"default_gateway_address":       defaultGatewayAddress,
			"default_replace_after":         admin.DefaultReplaceAfter.String(),
			"default_replace_interval":      admin.DefaultReplaceInterval.String(),
			"default_recovery_grace_period": recovery.DefaultGracePeriod.String(),
		})
}

func parseArguments(commands *commandLine, arguments []string) (*kong.Context, error) {
	if err := trimEnvironment(); err != nil {
		return nil, err
	}
	parser := newParser(commands, arguments...)
	kongplete.Complete(parser)
	if len(arguments) == 0 {
		arguments = []string{"--help"}
	} else if arguments[0] == "help" {
		arguments = append(arguments[1:], "--help")
	}
	parsed, err := parser.Parse(arguments)
	if err != nil {
		return nil, explainParseError(err)
	}
	return parsed, nil
}

func runCommand(arguments []string) (exitCode int) {
	var commands commandLine
	parsed, err := parseArguments(&commands, arguments)
	if err != nil {
		return reportError(os.Stderr, err)
	}
	ctx, stopSignals := handleSignals(parsed.Command())
	defer stopSignals()
	var stderr io.Writer = os.Stderr
	if isServerCommand(parsed.Command()) {
		queue := logging.NewQueuedWriter(os.Stderr)
		defer queue.Flush()
		stderr = queue
	}
	if command := parsed.Command(); command == "gateway" || command == "node" || command == "relay" {
		go process.ScaleProcessors(ctx, command == "node")
	}
	parsed.BindTo(ctx, (*context.Context)(nil))
	if err := parsed.Run(logging.NewLogger(stderr, commands.LogLevel, commands.LogFormat == "json")); err != nil {
		if ctx.Err() != nil && errors.Is(err, context.Canceled) {
			err = fmt.Errorf("interrupted by a signal: %w", err)
		}
		return reportError(stderr, err)
	}
	return 0
}

func reportError(stderr io.Writer, err error) (exitCode int) {
	fmt.Fprintln(stderr, "quoreg:", formatError(err))
	return getExitCode(err)
}
