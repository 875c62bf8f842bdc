package admin

import (
	"cmp"
	"context"
	"log/slog"
	"maps"
	"slices"
	"strings"
	"time"

	"github.com/korimo/quoreg/internal/client/cluster"
	"github.com/korimo/quoreg/internal/platform"
	"github.com/korimo/quoreg/internal/protocol/directory"
	"github.com/korimo/quoreg/internal/protocol/wire"
)

// Defaults of SpareOptions.
const (
	DefaultReplaceAfter    = 10 * time.Minute
	DefaultReplaceInterval = time.Hour
)

const (
	// The interval between two surveys is a quarter of SpareOptions.ReplaceAfter, within these bounds. At the upper
	// one, a spare costs each member fewer calls than one idle peer does.
	minSurveyInterval = 100 * time.Millisecond
	maxSurveyInterval = 5 * time.Second
	// A member has surveyTimeout to answer, or silentMemberTimeout while its peers report that it is silent. Its
	// replacement asks it again, with a longer timeout, before it supersedes it (R20).
	surveyTimeout       = time.Second
	silentMemberTimeout = 200 * time.Millisecond
	// copyPollInterval bounds the delay in noticing that the nodes have caught up.
	copyPollInterval = 50 * time.Millisecond
	// maxStartAttemptCount iterations leave the nodes at least 2 s to start before a warning.
	maxStartAttemptCount = 20
	// A spare whose steps have failed for maxFailureDuration leaves its claims to others for failureBackoff.
	maxFailureDuration = 10 * time.Second
	failureBackoff     = 30 * time.Second
)

var (
	// A copy under the reference load takes 90 ms of CPU time, an announcement 0.5 ms, and the durable merge of a
	// directory 6 ms.
	copySpacing         = spacing{interval: 30 * time.Millisecond, maxDelay: 1200 * time.Millisecond}
	announcementSpacing = spacing{interval: 500 * time.Microsecond, maxDelay: 250 * time.Millisecond}
	syncSpacing         = spacing{interval: 4 * time.Millisecond, maxDelay: time.Second}
)

// SpareOptions are the parameters of RunSpare.
type SpareOptions struct {
	// Addresses are those that the nodes of the spare advertise. The first identifies the spare.
	Addresses []string
	// ReplaceAfter is the time for which three serving members must have had no answer from a member.
	ReplaceAfter time.Duration
	// ReplaceInterval is the least time between two automatic replacements in one group.
	ReplaceInterval time.Duration
	AllowColocation bool
	Logger          *slog.Logger
}

// spare is the state of RunSpare. All of it can be lost: the nodes hold what a restarted spare needs to continue.
type spare struct {
	*Client
	options SpareOptions
	// connection is nil until a seed has answered.
	connection *cluster.Client
	// lastSurvey is nil before the first.
	lastSurvey *survey
	// report and claims are what the next survey announces.
	report wire.SpareReport
	claims map[directory.GroupID]wire.Claim

	// outageStartTime is the start of the current wide outage, or 0. Replacement waits until outageEndTime.
	outageStartTime, outageEndTime time.Duration
	// copyUseTimes holds the latest time at which a due plan has needed each node.
	copyUseTimes map[string]time.Duration
	// failure is the latest error of the steps, which have failed since failureStartTime, unless that is 0.
	failure                          error
	failureStartTime, backoffEndTime time.Duration
	// unreachableCount counts the iterations in which no node of the spare has answered.
	unreachableCount int
	// hasSeedFailure reports that the latest attempt to connect has failed, and has been logged.
	hasSeedFailure bool
	// isRepeatingSurvey reports that the next survey repeats one with outdated incarnations.
	isRepeatingSurvey bool
}

// RunSpare makes the empty nodes at options.Addresses replace members that no longer answer, until ctx ends or the
// Client is closed. It needs only the role node. docs/internals/spares.md has the rules (R35).
//
// Any number of spares may run, and none of them leads. Each repeats these steps:
//  1. It surveys all members, which report the peers that do not answer them and the claims of other spares.
//  2. It claims the groups of a silent host, unless another spare outranks it.
//  3. Once the host has been silent for options.ReplaceAfter, its nodes copy the records of those groups.
//  4. When they have caught up, it authorizes them to supersede the silent members, as the replace command does.
func (c *Client) RunSpare(ctx context.Context, options SpareOptions) {
	s := &spare{Client: c, options: options, copyUseTimes: make(map[string]time.Duration)}
	c.pool.IdleTimeout = 3 * maxSurveyInterval
	for ctx.Err() == nil && !c.pool.IsClosed() {
		platform.Sleep(c.config.Runtime, s.runIteration(ctx))
	}
}

func (s *spare) getSurveyInterval() time.Duration {
	return min(max(s.options.ReplaceAfter/4, minSurveyInterval), maxSurveyInterval)
}

// getLifetime returns the time for which an announcement is valid. It covers two lost ones.
func (s *spare) getLifetime() time.Duration { return 3*s.getSurveyInterval() + 2*surveyTimeout }

// runIteration surveys the cluster, takes the step that follows from that, and returns the time until the next survey.
func (s *spare) runIteration(ctx context.Context) (delay time.Duration) {
	nodes, interval := spareNodes(s.probeAddresses(s.options.Addresses)), s.getSurveyInterval()
	if !slices.ContainsFunc(nodes, func(own *probe) bool { return own.err == nil }) {
		s.unreachableCount++
		if s.unreachableCount == maxStartAttemptCount {
			s.options.Logger.Warn("spare cannot reach its own nodes; check --advertise", "error", nodes[0].err)
		}
		return min(interval, surveyTimeout/2)
	}
	// After the last node has joined, one more survey withdraws the announcement and passes on the new addresses.
	if s.report.NodeCount == 0 && !slices.ContainsFunc(nodes, func(own *probe) bool { return own.node.IsSpare }) {
		s.claims = nil
		return maxSurveyInterval
	}
	if s.connection == nil {
		s.connectToSeeds(ctx, nodes)
		if s.connection == nil {
			return min(interval, surveyTimeout)
		}
	}
	s.describeNodes(nodes)
	startTime, result := s.config.Runtime.Now(), s.surveyMembers()
	s.lastSurvey = result
	if !result.hasAnswer() {
		s.connectToSeeds(ctx, nodes)
	}
	// The reports of members that know other incarnations do not count, so the survey is repeated with those.
	s.isRepeatingSurvey = !s.isRepeatingSurvey && result.isOutdated(s.connection.Directory())
	if s.isRepeatingSurvey {
		return 0
	}
	plan := s.planReplacement(result, nodes)
	s.discardUnusedCopies(nodes, plan)
	hasChanged := s.updateAnnouncement(plan)
	if plan.state == wire.SpareCopying {
		return s.executePlan(ctx, result, plan)
	}
	s.failureStartTime = 0
	switch {
	case hasChanged:
		return copyPollInterval
	case plan.state == wire.SpareJoining || plan.isDue:
		return min(interval, surveyTimeout/2)
	case plan.remainingDuration == 0:
		return interval
	}
	// The silences are those at the start of the survey, which has then waited for the silent members.
	return min(interval, max(startTime+plan.remainingDuration-s.config.Runtime.Now(), copyPollInterval))
}

// spareNodes holds a probe of each node of a spare, in the order of SpareOptions.Addresses.
type spareNodes []*probe

// listEmpty returns the nodes that can replace a member. The peers of a member invite an empty node at its address.
func (n spareNodes) listEmpty(current *directory.Directory) spareNodes {
	return slices.DeleteFunc(slices.Clone(n), func(own *probe) bool {
		return !own.node.IsSpare || own.node.Address != own.address || !isUnused(current, own)
	})
}

// listJoining returns the nodes that have been authorized to supersede a member, and do not serve yet.
func (n spareNodes) listJoining() spareNodes {
	return slices.DeleteFunc(slices.Clone(n), func(own *probe) bool {
		return !own.node.IsSpare || own.node.State != wire.StateRecovering
	})
}

// describeNodes updates the part of the report that follows from nodes.
func (s *spare) describeNodes(nodes spareNodes) {
	unused := slices.Concat(nodes.listEmpty(s.connection.Directory()), nodes.listJoining())
	s.report.State = cmp.Or(s.report.State, wire.SpareIdle)
	s.report.NodeCount, s.report.ReplaceAfter = len(unused), s.options.ReplaceAfter
	if len(unused) > 0 {
		s.report.Member, s.report.Version = unused[0].node.Member, unused[0].node.Version
	}
	s.report.Address = s.options.Addresses[0]
}

// connectToSeeds reads the directory from a seed, or from a node of the spare that has become a member.
func (s *spare) connectToSeeds(ctx context.Context, nodes spareNodes) {
	seeds := slices.Clone(s.config.Seeds)
	index := slices.IndexFunc(nodes, func(own *probe) bool { return own.node.State == wire.StateServing })
	if index >= 0 {
		seeds = append(seeds, nodes[index].address)
	}
	connection, err := cluster.Connect(ctx, s.pool, seeds)
	if err != nil && !s.hasSeedFailure {
		s.options.Logger.Warn("spare cannot read the directory from its seeds, and keeps trying", "error", err)
	}
	s.hasSeedFailure = err != nil
	if err != nil {
		return
	}
	if found := connection.Directory(); s.connection != nil {
		known := s.connection.Directory().Manifest
		if found.Manifest.ClusterID == known.ClusterID || known.Ancestry.Succeeds(found.Manifest.ClusterID) {
			// It refuses the registers of a predecessor.
			_ = s.connection.MergeRemoteDirectory(found.Manifest.ClusterID, found.Registers())
			return
		}
	}
	s.options.Logger.Info("spare has found the cluster", "cluster", connection.Directory().Manifest.ClusterID)
	connection.SetFollowing(true)
	s.connection, s.claims = connection, nil
}

// recordFailure notes the result of a step, which is nil after a success.
func (s *spare) recordFailure(err error) {
	switch now := s.config.Runtime.Now(); {
	case err == nil:
		s.failureStartTime = 0
	case s.failureStartTime == 0:
		s.failureStartTime = now
	case now-s.failureStartTime >= maxFailureDuration:
		s.failure, s.failureStartTime, s.backoffEndTime = err, 0, now+failureBackoff
	}
}

// updateAnnouncement describes plan in the next survey, and reports whether that changes more than its details.
func (s *spare) updateAnnouncement(plan sparePlan) (hasChanged bool) {
	previous, report := s.report, &s.report
	report.State, report.Reason, report.Detail = plan.state, plan.wait.reason, ""
	report.SilentHost, report.SilentMemberCount = truncateText(plan.host, maxHostTextBytes), plan.silentCount
	detailBytes := wire.MaxSpareTextBytes - report.CountTextBytes()
	report.Detail = truncateText(strings.ReplaceAll(plan.wait.detail, "\n", "; "), detailBytes)
	hasChanged = previous.State != report.State || previous.Reason != report.Reason ||
		previous.SilentHost != report.SilentHost
	if hasChanged {
		s.options.Logger.Info("spare is "+string(report.State), "silent_host", report.SilentHost,
			"silent_member_count", report.SilentMemberCount, "reason", report.Reason, "detail", report.Detail)
	}
	hasChanged = hasChanged || !maps.Equal(s.claims, plan.claims)
	s.claims = plan.claims
	return hasChanged
}

// maxHostTextBytes is the longest DNS name.
const maxHostTextBytes = 255

func truncateText(text string, maxBytes int) string {
	return strings.ToValidUTF8(text[:min(len(text), max(maxBytes, 0))], "")
}
