package node

import (
	"github.com/korimo/quoreg/internal/node/quota"
	"github.com/korimo/quoreg/internal/protocol/prefix"
	"github.com/korimo/quoreg/internal/protocol/register"
	"github.com/korimo/quoreg/internal/protocol/wire"
)

// appendCeilings appends the ceilings of the valid entries in body to the answers of scratch, if a limit or a quota
// applies to the writes of r (R36).
func (n *Node) appendCeilings(r *request, body []byte, scratch *queryScratch) {
	reached := n.quotas.GetReached()
	if reached != nil && !writesToPrefix(body, reached.Prefixes) {
		reached = nil
	}
	if r.header.Flags&wire.FlagKnowsCeilings == 0 {
		r.hasReachedQuota = reached != nil
		return
	}
	hasSpaceCeilings := (r.lacksSpace || n.replica.Store.IsNearLimit()) && n.canEnlargeValues(scratch)
	if !hasSpaceCeilings && reached == nil {
		return
	}
	ceilings, hasher := wire.Ceilings(scratch.answers), n.replica.Directory().Manifest.Hasher
	for len(body) > 0 {
		var count int
		count, body, _ = scratch.parseQueries(body, hasher)
		reader := n.replica.Store.Table().OpenReader()
		reader.VisitBatch(scratch.keys[:count], false, func(index int, record register.Record) {
			key := scratch.keys[index]
			ceiling := reached.GetCeiling(key, record)
			if hasSpaceCeilings {
				ceiling.SpaceBytes = n.quotas.SpaceCeilings.GetCeiling(key.Hash, record)
			}
			ceilings = ceilings.Append(ceiling)
		})
		reader.Close()
	}
	scratch.answers, r.hasCeilings = ceilings, true
}

func (n *Node) canEnlargeValues(scratch *queryScratch) bool {
	largestBytes := scratch.largestReplacedBytes + quota.ComputeAllowance(scratch.largestReplacedBytes)
	return n.replica.Store.CanEnlargeValues(int64(quota.ComputeAllowance(scratch.replacedBytes)), int64(largestBytes))
}

// writesToPrefix reports whether one of the valid entries in body may be that of a write under one of prefixes.
func writesToPrefix(body []byte, prefixes *prefix.Set) bool {
	for len(body) > 0 {
		var query wire.Query
		query, body, _ = wire.CutQuery(body)
		if !query.NeedsValue() && prefixes.FindLongest(query.Name()) != prefix.None {
			return true
		}
	}
	return false
}

func (n *Node) handleReportQuotas(call controlCall[wire.QuotaReport, wire.QuotaReport]) error {
	others, err := n.quotas.Exchange(call.message, n.config.Runtime.Now())
	if err != nil {
		return err
	}
	return call.respond(others, nil)
}

func (n *Node) handleRefreshQuotas(call controlCall[wire.Empty, wire.Empty]) error {
	if err := n.checkServing(call.snapshot); err != nil {
		return err
	}
	return n.quotas.Refresh(call.deferReply(func() error { return call.respond(wire.Empty{}, nil) }))
}
