package admin

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/korimo/quoreg/internal/client/cluster"
	"github.com/korimo/quoreg/internal/client/transfer"
	"github.com/korimo/quoreg/internal/network/rpc"
	"github.com/korimo/quoreg/internal/pacing"
	"github.com/korimo/quoreg/internal/platform"
	"github.com/korimo/quoreg/internal/protocol/directory"
	"github.com/korimo/quoreg/internal/protocol/prefix"
	"github.com/korimo/quoreg/internal/protocol/quorum"
	"github.com/korimo/quoreg/internal/protocol/register"
	"github.com/korimo/quoreg/internal/protocol/wire"
)

const (
	// usageRangeCount ranges of hashes are measured concurrently, so a small cluster uses each member.
	usageRangeCount = quorum.MemberCount
	// At maxUsageRowCount rows, the smaller half is discarded.
	maxUsageRowCount = 200_000
	// The sums of maxCompletedRowCount rows fit in the message of one reply.
	maxCompletedRowCount = 1000
	// measureTimeout is the time after which another member gets the request, which takes about 2 ms.
	measureTimeout = time.Second
	// maxMeasurePause is for a distant member, whose round trip is a pause already.
	maxMeasurePause = 5 * time.Millisecond
)

var errNoMeasurement = errors.New("measuring usage needs a member with a release after 0.4.0 in each group")

// UsageOptions are the parameters of MeasureUsage.
type UsageOptions struct {
	Prefix string
	// MaxRowCount limits Usage.Rows. If it is 0, only the quotas are measured.
	MaxRowCount int
	// OnProgress, if set, gets the completed fraction. Its calls do not overlap.
	OnProgress func(fraction float64)
}

// Usage describes the names that begin with one prefix.
type Usage struct {
	Total          prefix.Usage
	TombstoneCount int64
	// Rows has the longer prefixes by one segment, from the largest on. If IsPartial is set, there are too many to
	// count each, so a small one may stand in for a slightly larger one, and OmittedRowCount is a lower bound.
	Rows            []prefix.Row
	OmittedRowCount int
	IsPartial       bool
	// Quotas has the quotas whose prefixes begin with the measured one, and EnclosingQuotas those of shorter prefixes.
	Quotas          []QuotaUsage
	EnclosingQuotas []directory.Quota
}

// QuotaUsage is a quota with the usage of its prefix.
type QuotaUsage struct {
	directory.Quota
	prefix.Usage
}

// MeasureUsage sums the names by prefix. It reads each shard from one member, and is no snapshot.
func (c *Client) MeasureUsage(ctx context.Context, options UsageOptions) (Usage, error) {
	if err := register.ValidateNameLength(max(len(options.Prefix), 1)); err != nil {
		return Usage{}, err
	}
	connection, err := cluster.Connect(ctx, c.pool, c.config.Seeds)
	if err == nil {
		err = c.announceDirectory(ctx, connection) // The seed may lack the latest quotas.
	}
	if err != nil {
		return Usage{}, err
	}
	var usage Usage
	var quotaRows []prefix.Row
	for _, quota := range connection.Directory().ListQuotas() {
		if strings.HasPrefix(quota.Prefix, options.Prefix) {
			usage.Quotas = append(usage.Quotas, QuotaUsage{Quota: quota})
			quotaRows = append(quotaRows, prefix.Row{Prefix: quota.Prefix})
		} else if strings.HasPrefix(options.Prefix, quota.Prefix) {
			usage.EnclosingQuotas = append(usage.EnclosingQuotas, quota)
		}
	}
	if options.MaxRowCount == 0 && len(quotaRows) == 0 {
		return usage, nil
	}
	m := &measurement{Client: c, UsageOptions: options, connection: connection, listed: quotaRows}
	if err := m.measureCluster(ctx); err != nil {
		return Usage{}, err
	}
	for index, row := range m.listed {
		usage.Quotas[index].Usage = row.Usage
	}
	rows := m.tally.ListTotals()
	usage.Total, usage.TombstoneCount, usage.IsPartial = m.total, m.tombstoneCount, m.tally.IsPartial
	usage.Rows = rows[:min(len(rows), options.MaxRowCount)]
	usage.OmittedRowCount = len(rows) - len(usage.Rows)
	if usage.IsPartial {
		usage.Rows, err = m.completeRows(ctx, usage.Rows[:min(len(usage.Rows), maxCompletedRowCount)])
	}
	return usage, err
}

// measurement is the state of one pass over the cluster.
type measurement struct {
	*Client
	UsageOptions
	connection *cluster.Client
	hashes     register.HashRange
	payload    []byte

	mutex sync.Mutex
	// listed has sorted prefixes, each of whose names is counted.
	listed         []prefix.Row
	total          prefix.Usage
	tombstoneCount int64
	tally          prefix.Tally
	fraction       float64
}

// completeRows counts the prefixes of rows, which are lower bounds, in a second pass.
func (m *measurement) completeRows(ctx context.Context, rows []prefix.Row) ([]prefix.Row, error) {
	second := &measurement{Client: m.Client, UsageOptions: m.UsageOptions, connection: m.connection}
	second.MaxRowCount = 0
	for _, row := range rows {
		second.listed = append(second.listed, prefix.Row{Prefix: row.Prefix})
	}
	slices.SortFunc(second.listed, func(a, b prefix.Row) int { return strings.Compare(a.Prefix, b.Prefix) })
	err := second.measureCluster(ctx)
	prefix.SortRows(second.listed)
	return second.listed, err
}

func (m *measurement) measureCluster(ctx context.Context) error {
	current := m.connection.Directory()
	m.hashes, m.payload = current.Manifest.Hasher.GetPrefixRange([]byte(m.Prefix)), wire.AppendPrefixRows(nil, m.listed)
	rangeCount := usageRangeCount * min(len(current.ListLiveGroups()), maxConcurrentTasks/usageRangeCount)
	step := (m.hashes.Last-m.hashes.First)/uint64(rangeCount) + 1
	return m.runConcurrently(rangeCount, func(index int) error {
		first := m.hashes.First + uint64(index)*step
		last := first + min(step-1, m.hashes.Last-first)
		return m.measureRange(ctx, register.HashRange{First: first, Last: last}, index)
	})
}

// measureRange reads hashes from the members with memberIndex, and continues with the next member after a failure.
func (m *measurement) measureRange(ctx context.Context, hashes register.HashRange, memberIndex int) error {
	runtime := m.config.Runtime
	var failures []error
	for progressTime := runtime.Now(); ctx.Err() == nil; {
		startTime := runtime.Now()
		lastHash, delay, err := m.measureChunk(hashes, memberIndex%quorum.MemberCount)
		switch {
		case err == nil && lastHash == hashes.Last:
			return nil
		case err == nil:
			// The pause leaves at least half of the member's time to its clients.
			platform.Sleep(runtime, min(runtime.Now()-startTime, maxMeasurePause)+pacing.ComputeBackgroundPause(delay))
			hashes.First, progressTime, failures = lastHash+1, runtime.Now(), nil
			continue
		case errors.Is(err, register.ErrClosed):
			return err
		}
		memberIndex++
		failures = append(failures, err)
		if len(failures) < quorum.MemberCount {
			continue
		}
		if !slices.ContainsFunc(failures, func(err error) bool { return !errors.Is(err, wire.StatusRefused) }) {
			return fmt.Errorf("%w: %w", errNoMeasurement, err)
		} else if runtime.Now()-progressTime >= m.config.Timeout {
			return fmt.Errorf("%w: no member of a group serves:\n%w", register.ErrUnavailable, errors.Join(failures...))
		}
		failures = nil
		m.sleepBeforeRetry(progressTime)
	}
	return ctx.Err()
}

// measureChunk adds the start of hashes, as one member of its owner reports it.
func (m *measurement) measureChunk(
	hashes register.HashRange, memberIndex int,
) (lastHash uint64, storeDelay time.Duration, err error) {
	current := m.connection.Directory()
	placement := current.GetPlacement(current.GetShard(hashes.First))
	request := wire.MeasureRequest{
		Hashes:      current.LimitToRun(hashes),
		Fingerprint: placement.Fingerprint, Prefix: []byte(m.Prefix), OmitRows: m.MaxRowCount == 0,
	}
	endpoint := m.connection.GetMemberEndpoint(placement.Owner.Group, memberIndex)
	endpoint.Timeout = measureTimeout
	reply, err := rpc.Call(endpoint, wire.MeasurePrefixes, request, m.payload)
	if errors.Is(err, wire.StatusPlacementMismatch) {
		_ = m.connection.SyncNode(endpoint) // After a failure, the next member causes another sync.
	}
	if err == nil {
		err = transfer.ValidateLastHash(reply.Message.LastHash, request.Hashes)
	}
	if err == nil {
		err = m.addReply(hashes.First, reply)
	}
	return reply.Message.LastHash, reply.Message.StoreDelay, err
}

func (m *measurement) addReply(firstHash uint64, reply rpc.Reply[wire.MeasureReply]) error {
	rows, err := wire.ParsePrefixRows(reply.Payload)
	if err != nil {
		return err
	}
	m.mutex.Lock()
	defer m.mutex.Unlock()
	sums := reply.Message
	m.total.Add(sums.Total)
	m.tombstoneCount += sums.TombstoneCount
	for index := range min(len(sums.Listed), len(m.listed)) {
		m.listed[index].Add(sums.Listed[index])
	}
	for _, row := range rows {
		m.tally.AddRow(row)
	}
	m.tally.IsPartial = m.tally.IsPartial || sums.IsPartial
	if m.tally.Len() >= maxUsageRowCount {
		m.tally.KeepLargest(maxUsageRowCount / 2)
	}
	m.fraction += float64(sums.LastHash-firstHash) / float64(m.hashes.Last-m.hashes.First)
	if m.OnProgress != nil {
		m.OnProgress(m.fraction)
	}
	return nil
}
