package main

import (
	"cmp"
	"fmt"
	"io"
	"maps"
	"math"
	"slices"
	"strings"

	"github.com/korimo/quoreg/internal/admin"
	"github.com/korimo/quoreg/internal/protocol/directory"
	"github.com/korimo/quoreg/internal/protocol/quorum"
	"github.com/korimo/quoreg/internal/protocol/wire"
)

// These limits keep a summary within 40 lines.
const (
	maxHostRows    = 15
	maxProblemRows = 5
	maxListedNames = 2
)

// nodeSet is a part of the nodes of a cluster.
type nodeSet []admin.NodeReport

func getNodeHost(node admin.NodeReport) string    { return node.Host }
func getNodeZone(node admin.NodeReport) string    { return node.Zone }
func getNodeVersion(node admin.NodeReport) string { return node.Version }

// classifyNodeProblem is describeNodeProblem without the details that differ between the nodes of a host.
func classifyNodeProblem(node admin.NodeReport) string {
	switch {
	case node.State != wire.StateServing:
		return string(node.State)
	case node.Error != "":
		return "storage error"
	}
	return describeNodeProblem(node)
}

// partition returns the nodes that have each key, in ascending order of the keys.
func (s nodeSet) partition(getKey func(admin.NodeReport) string) (parts []nodeSet) {
	byKey := make(map[string]nodeSet)
	for _, node := range s {
		byKey[getKey(node)] = append(byKey[getKey(node)], node)
	}
	for _, key := range slices.Sorted(maps.Keys(byKey)) {
		parts = append(parts, byKey[key])
	}
	return parts
}

// listValues returns the distinct nonempty results of getValue, sorted and quoted for a table.
func (s nodeSet) listValues(getValue func(admin.NodeReport) string) (values []string) {
	for _, part := range s.partition(getValue) {
		if value := getValue(part[0]); value != "" {
			values = append(values, quoteIfNeeded(value))
		}
	}
	return values
}

func (s nodeSet) joinValues(getValue func(admin.NodeReport) string) string {
	return cmp.Or(strings.Join(s.listValues(getValue), ", "), "-")
}

func (s nodeSet) formatHosts() string {
	if names := s.listValues(getNodeHost); len(names) > maxListedNames {
		return fmt.Sprintf("%s and %d more", strings.Join(names[:maxListedNames], ", "), len(names)-maxListedNames)
	}
	return s.joinValues(getNodeHost)
}

// printStatusSummary prints the hosts of each zone, and the first nodes and groups that have a problem.
func printStatusSummary(output io.Writer, status admin.Status) {
	printHostSummary(output, status)
	unhealthy := slices.DeleteFunc(slices.Clone(status.Nodes), func(node admin.NodeReport) bool {
		return classifyNodeProblem(node) == ""
	})
	if len(unhealthy) > 0 {
		fmt.Fprintln(output)
		printFirstRows(output, unhealthy, maxProblemRows, printNodeProblems)
	}
	degraded := listDegradedGroups(status.Groups)
	if len(degraded) > 0 {
		fmt.Fprintln(output)
		printFirstRows(output, degraded, maxProblemRows, printGroupReports)
	}
}

// printHostSummary prints the hosts and the totals. It repeats no row of the tables of nodes and groups.
func printHostSummary(output io.Writer, status admin.Status) {
	printFirstRows(output, buildHostRows(status.Nodes), maxHostRows, printHostRows)
	fmt.Fprintln(output)
	printTotals(output, status)
}

func printFirstRows[Row any](output io.Writer, rows []Row, maxCount int, printRows func(io.Writer, []Row)) {
	printRows(output, rows[:min(len(rows), maxCount)])
	if len(rows) > maxCount {
		fmt.Fprintf(output, "... and %d more; --all lists every node and group.\n", len(rows)-maxCount)
	}
}

// buildHostRows returns one row per host. If those exceed maxHostRows, the hosts with equal zones, versions and
// problems share a row. The rows that have problems come first.
func buildHostRows(nodes nodeSet) []nodeSet {
	getHostKey := func(node admin.NodeReport) string { return node.Zone + "\x00" + node.Host }
	rows := nodes.partition(getHostKey)
	if len(rows) > maxHostRows {
		rowKeys := make(map[string]string)
		for _, host := range rows {
			rowKeys[getHostKey(host[0])] = strings.Join(
				[]string{host[0].Zone, host.joinValues(getNodeVersion), host.joinValues(classifyNodeProblem)}, "\x00")
		}
		rows = nodes.partition(func(node admin.NodeReport) string { return rowKeys[getHostKey(node)] })
	}
	slices.SortStableFunc(rows, func(a, b nodeSet) int {
		return cmp.Compare(len(b.listValues(classifyNodeProblem)), len(a.listValues(classifyNodeProblem)))
	})
	return rows
}

// printHostRows prints the sum of the records of each row's nodes, and the worst of their other values.
func printHostRows(output io.Writer, rows []nodeSet) {
	fmt.Fprintln(output, "ZONE\tHOSTS\tSERVING\tVERSION\tRECORDS\tSYNC P99\tFREE MEMORY\tFREE DISK\tPROBLEM")
	for _, row := range rows {
		servingCount, usage := 0, "-\t-\t-\t-"
		combined := admin.NodeReport{FreeMemoryBytes: math.MaxInt64, FreeDiskBytes: math.MaxInt64}
		for _, node := range row {
			if node.State == wire.StateServing {
				servingCount++
				combined.RecordCount += node.RecordCount
				combined.SyncP99Milliseconds = max(combined.SyncP99Milliseconds, node.SyncP99Milliseconds)
				combined.FreeMemoryBytes = min(combined.FreeMemoryBytes, node.FreeMemoryBytes)
				combined.FreeDiskBytes = min(combined.FreeDiskBytes, node.FreeDiskBytes)
			}
		}
		if servingCount > 0 {
			usage = fmt.Sprintf("%d\t%.1f ms\t%s\t%s", combined.RecordCount, combined.SyncP99Milliseconds,
				formatByteCount(combined.FreeMemoryBytes), formatByteCount(combined.FreeDiskBytes))
		}
		fmt.Fprintf(output, "%s\t%s\t%d of %d\t%s\t%s\t%s\n", formatCell(row[0].Zone), row.formatHosts(),
			servingCount, len(row), row.joinValues(getNodeVersion), usage, row.joinValues(classifyNodeProblem))
	}
}

func printNodeProblems(output io.Writer, nodes []admin.NodeReport) {
	fmt.Fprintln(output, "ADDRESS\tGROUP\tSTATE\tHOST\tPROBLEM")
	for _, node := range nodes {
		fmt.Fprintf(output, "%s\t%s\t%s\t%s\t%s\n", formatCell(node.Address), formatCell(node.Group), node.State,
			formatCell(node.Host), formatCell(describeNodeProblem(node)))
	}
}

// listDegradedGroups returns the groups that are draining, or have a slow or unusable member, the worst first.
func listDegradedGroups(groups []admin.GroupReport) []admin.GroupReport {
	degraded := slices.DeleteFunc(slices.Clone(groups), func(group admin.GroupReport) bool {
		return group.State == directory.GroupActive.String() && group.SlowMemberCount == 0 && group.IsFullyRedundant()
	})
	slices.SortStableFunc(degraded, func(a, b admin.GroupReport) int {
		if a.HasQuorum && !b.HasQuorum {
			return 1
		} else if b.HasQuorum && !a.HasQuorum {
			return -1
		}
		return cmp.Or(a.ToleratedFailureCount-b.ToleratedFailureCount, a.ServingMemberCount-b.ServingMemberCount,
			b.SlowMemberCount-a.SlowMemberCount)
	})
	return degraded
}

func printTotals(output io.Writer, status admin.Status) {
	nodes, quorumCount, toleratedCount := nodeSet(status.Nodes), 0, quorum.MemberCount-quorum.Size
	for _, group := range status.Groups {
		toleratedCount = min(toleratedCount, group.ToleratedFailureCount)
		if group.HasQuorum {
			quorumCount++
		}
	}
	fmt.Fprintf(output, "%s on %s in %s. Groups with a quorum: %d of %d.", formatCount(len(nodes), "node"),
		formatCount(len(nodes.partition(getNodeHost)), "host"), formatCount(len(nodes.partition(getNodeZone)), "zone"),
		quorumCount, len(status.Groups))
	if quorumCount > 0 && quorumCount == len(status.Groups) {
		fmt.Fprintf(output, " Each tolerates at least %s.", formatCount(toleratedCount, "failure"))
	}
	fmt.Fprintln(output)
}

// printMixedVersions prints nothing if all nodes that have answered run one version.
func printMixedVersions(output io.Writer, nodes nodeSet) {
	var descriptions []string
	for _, part := range nodes.partition(getNodeVersion) {
		if version := part[0].Version; version != "" {
			descriptions = append(descriptions, fmt.Sprintf("%s on %s (%s)",
				quoteIfNeeded(version), formatCount(len(part), "node"), part.formatHosts()))
		}
	}
	if len(descriptions) > 1 {
		fmt.Fprintf(output, "\nMixed versions: %s.\n", strings.Join(descriptions, "; "))
	}
}
