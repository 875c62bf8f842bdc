package redissource

import (
	"context"
	"errors"
	"fmt"
	"strconv"
	"strings"
	"sync/atomic"

	"github.com/redis/go-redis/v9"
)

var errServerChanged = errors.New("the server has restarted or failed over, so keys can be missing; repeat the command")

var errInfoFailed = errors.New("INFO failed")

// flushCommands can remove or replace all keys of a database or a slot. INFO does not tell which one.
var flushCommands = []string{
	"flushdb", "flushall", "swapdb", "cluster|flushslot", "sflush", "trimslots", "debug", "replicaof", "slaveof",
}

// requiredFields are the fields of INFO without which a serverCheck would miss a loss of keys.
var requiredFields = []struct{ section, field string }{
	{"Server", "run_id"}, {"Replication", "role"}, {"Replication", "master_replid"}, {"Persistence", "loading"},
	{"Stats", "total_commands_processed"}, {"Stats", "evicted_keys"},
}

// serverInfo is a reply to INFO, by section and field.
type serverInfo map[string]map[string]string

// serverIdentity changes at a restart or a failover. A SCAN cursor is valid only in the process that issued it.
// The replication ID also changes when a replica replaces its data with that of another process.
type serverIdentity struct{ runID, replicationID, role, primaryHost, primaryPort string }

func (i serverInfo) getIdentity() serverIdentity {
	replication := i["Replication"]
	var replicationID string
	if replication["master_host"] != "" { // A primary changes its ID without a loss, when its first replica connects.
		replicationID = replication["master_replid"]
	}
	return serverIdentity{
		runID: i["Server"]["run_id"], replicationID: replicationID, role: replication["role"],
		primaryHost: replication["master_host"], primaryPort: replication["master_port"],
	}
}

// getCounter returns 0 for a field that the server does not report.
func (i serverInfo) getCounter(section, field string) int64 {
	counter, _ := strconv.ParseInt(i[section][field], 10, 64)
	return counter
}

// getCallCount omits the calls that the server has rejected, for example by an ACL rule.
func (i serverInfo) getCallCount(command string) (callCount int64) {
	_, _ = fmt.Sscanf(i["Commandstats"]["cmdstat_"+command], "calls=%d", &callCount) // An unused command has no field.
	return callCount
}

// listMissingFields returns the absent requiredFields, and the section of the call counts if that is absent.
func (i serverInfo) listMissingFields() (missing []string) {
	for _, required := range requiredFields {
		if i[required.section][required.field] == "" {
			missing = append(missing, required.field)
		}
	}
	if _, exists := i["Commandstats"]; !exists {
		missing = append(missing, "commandstats")
	}
	return missing
}

// isClusterNode accepts any of three fields, because a server that hides one would pass for the whole cluster. A quoreg
// gateway has all names, and may be unreachable at the address that it announces.
func (i serverInfo) isClusterNode() bool {
	server := i["Server"]
	isInClusterMode := server["redis_mode"] == "cluster" || server["server_mode"] == "cluster"
	return server["server_name"] != "quoreg" && (isInClusterMode || i["Cluster"]["cluster_enabled"] == "1")
}

func (i serverInfo) evictsOnlyExpiringKeys() bool {
	return strings.HasPrefix(i["Memory"]["maxmemory_policy"], "volatile-")
}

// serverCheck requires that one address leads to the same process, with complete data, for the life of a client.
type serverCheck struct {
	address              string
	readsExpiringKeys    bool
	allowsIncompleteInfo bool
	initial              atomic.Pointer[serverInfo]
}

// newCheckedClient returns a client that runs a serverCheck on each new connection and in checkServer.
func (o Options) newCheckedClient(connection redis.Options) *redis.Client {
	check := &serverCheck{
		address: connection.Addr, readsExpiringKeys: !o.SkipsExpiring,
		allowsIncompleteInfo: o.AllowIncompleteInfo,
	}
	connection.OnConnect = check.checkConnection
	return redis.NewClient(&connection)
}

// checkServer repeats the check of a newCheckedClient, because neither a flush nor a failover behind a proxy has to
// close connections. If its connection breaks, it repeats the check on another, as the client does for any command.
func checkServer(ctx context.Context, server *redis.Client) error {
	runCheck := func() error {
		connection := server.Conn()
		defer connection.Close()
		return server.Options().OnConnect(ctx, connection)
	}
	if err := runCheck(); !errors.Is(err, errInfoFailed) {
		return err
	}
	return runCheck()
}

func (c *serverCheck) checkConnection(ctx context.Context, connection *redis.Conn) error {
	initial := c.initial.Load() // It is loaded first, so that it is older than current.
	reply, err := connection.InfoMap(ctx, "all").Result()
	if err != nil {
		return fmt.Errorf("%w: %w", errInfoFailed, err)
	}
	current := serverInfo(reply)
	if missing := current.listMissingFields(); len(missing) > 0 && !c.allowsIncompleteInfo {
		return fmt.Errorf("INFO at %s lacks %s, so a restart, flush or eviction would go unnoticed; "+
			"accept missing keys with --allow-incomplete-info", c.address, strings.Join(missing, ", "))
	}
	c.initial.CompareAndSwap(nil, &current)
	switch {
	case current.getIdentity() != c.initial.Load().getIdentity():
		return fmt.Errorf("%s: %w", c.address, errServerChanged)
	case current["Persistence"]["loading"] == "1" || current["Persistence"]["async_loading"] == "1":
		return fmt.Errorf("%s is loading its data; repeat the command when it has finished", c.address)
	case current["Replication"]["master_link_status"] == "down":
		return fmt.Errorf("%s is a replica whose link to its primary is down, so its keys can be missing or stale; "+
			"use the primary", c.address)
	case initial == nil:
		return nil
	}
	return c.checkCounters(*initial, current)
}

// checkCounters fails if the server may have dropped keys between the replies initial and current.
func (c *serverCheck) checkCounters(initial, current serverInfo) error {
	getIncrease := func(field string) int64 {
		return current.getCounter("Stats", field) - initial.getCounter("Stats", field)
	}
	if getIncrease("total_commands_processed") < 0 || getIncrease("total_connections_received") < 0 {
		return fmt.Errorf("%s has reset its statistics, which can hide a flush or an eviction; repeat the command",
			c.address)
	}
	for _, command := range flushCommands {
		if current.getCallCount(command) != initial.getCallCount(command) {
			return fmt.Errorf("%s has executed %s, so keys can be missing; repeat the command",
				c.address, strings.ToUpper(strings.ReplaceAll(command, "|", " ")))
		}
	}
	evictsOnlySkippedKeys := !c.readsExpiringKeys && initial.evictsOnlyExpiringKeys() &&
		current.evictsOnlyExpiringKeys()
	if evictedCount := getIncrease("evicted_keys"); evictedCount != 0 && !evictsOnlySkippedKeys {
		return fmt.Errorf("%s has evicted %d keys; raise its maxmemory, and repeat the command",
			c.address, evictedCount)
	}
	return nil
}
