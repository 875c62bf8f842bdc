package abd

import (
	"fmt"
	"strings"

	"github.com/korimo/quoreg/internal/protocol/quorum"
	"github.com/korimo/quoreg/internal/protocol/register"
	"github.com/korimo/quoreg/internal/protocol/wire"
)

var errGroupFull = fmt.Errorf("%w: 3 replicas of the name's group are at their memory or disk limit, and refuse new "+
	"names and much larger values; free space with \"quoreg usage\" and \"quoreg delete --prefix\", raise the limits "+
	"or add a group", register.ErrNoSpace)

// quotaError matches register.ErrQuotaExceeded. It also matches register.ErrNoSpace, which has the same outcome.
type quotaError struct{ prefix string }

func (e quotaError) Error() string {
	return fmt.Sprintf("%v: prefix %q has reached its quota, and refuses new names and much larger values; delete "+
		"names, or raise it with \"quoreg quota set\"", register.ErrQuotaExceeded, e.prefix)
}

func (quotaError) Unwrap() []error { return []error{register.ErrQuotaExceeded, register.ErrNoSpace} }

// spaceReport is what the replies to a query say about the space for a write that adds data (R36).
type spaceReport struct {
	counted, nearLimit quorum.Set
	// lacksCapacity holds the members of nearLimit that have not reserved the growth of the writes.
	lacksCapacity quorum.Set
	isExhaustive  bool
}

func (r *Round) getSpaceReport() spaceReport {
	return spaceReport{r.Counted(), r.nearLimit, r.lacksCapacity, r.isExhaustive}
}

// LacksReservations reports whether a quorum is near its limits and no quorum has reserved the growth of the writes.
// MarkExhaustive then fails the Deletes of absent names.
func (r *Round) LacksReservations() bool {
	return r.nearLimit.IsQuorum() && !r.getSpaceReport().hasCapacity()
}

// hasSpace reports whether a quorum is below its memory and disk limits.
func (s spaceReport) hasSpace() bool { return (s.counted &^ s.nearLimit).IsQuorum() }

// hasCapacity reports whether a quorum has reserved the growth of the writes, if necessary above its limits.
func (s spaceReport) hasCapacity() bool { return (s.counted &^ s.lacksCapacity).IsQuorum() }

// refusesGrowth reports whether a quorum has no space for a write of kind. A Delete may use the space above the limits.
// In a full group it does not await a third reservation from members that are down, so it fails with the cause
// instead of timing out.
func (s spaceReport) refusesGrowth(kind Kind) bool {
	return s.lacksCapacity.IsQuorum() ||
		(s.nearLimit.IsQuorum() && (kind != KindDelete || (s.isExhaustive && !s.hasCapacity())))
}

// getSpaceReport returns the report of the round of result, in which a member has space if the operation's value is
// within its ceiling.
func (o *Operation) getSpaceReport(result *QueryResult) spaceReport {
	report := result.round.getSpaceReport()
	for memberIndex := range (result.round.hasCeilings & report.nearLimit).All() {
		if o.isWithinCeiling(result.answer, result.getCeiling(memberIndex).SpaceBytes) {
			report.nearLimit &^= quorum.SetOf(memberIndex)
			report.lacksCapacity &^= quorum.SetOf(memberIndex)
		}
	}
	return report
}

// isSpaceDecided reports whether further replies cannot change whether a write is refused for lack of space.
func (o *Operation) isSpaceDecided(result *QueryResult, isExhaustive bool) bool {
	if result.round.nearLimit == 0 || !o.addsData(result.answer) {
		return true
	}
	switch report := o.getSpaceReport(result); {
	case report.hasSpace():
		return true
	case report.refusesGrowth(o.Kind):
		// A Delete is refused only on a reservation of Deletes alone, which every wide query gives it.
		return o.Kind != KindDelete || !result.round.HasOtherWrites
	default:
		// Two members cannot refuse a write. It needs three reservations, or its write-backs could fail.
		return report.hasCapacity() && (isExhaustive || o.Kind == KindDelete)
	}
}

// isGrowthRefused reports whether the group of result has no space for the operation's own version.
func (o *Operation) isGrowthRefused(result *QueryResult) bool {
	return result.round.nearLimit != 0 && o.addsData(result.answer) && o.getSpaceReport(result).refusesGrowth(o.Kind)
}

// checkQuota refuses a write that adds data if two members of the owner report that a prefix of its name has reached
// its quota. One report is too few, because a member that has missed deletions counts too much. Three are too many,
// because one of only three answering members may still be counting after a restart.
func (o *Operation) checkQuota(result *QueryResult) error {
	exists := result.answer.Has(wire.AnswerExists)
	if o.groupIndex > 0 || o.Kind.IsDelete() || !o.overwrites(result.Tag, exists) ||
		(exists && !o.addsData(result.answer)) {
		return nil
	}
	hasRefusal := false
	for memberIndex := range (result.round.hasCeilings & result.round.Counted()).All() {
		ceiling := result.getCeiling(memberIndex)
		if ceiling.QuotaPrefixLength == 0 || o.isWithinCeiling(result.answer, ceiling.QuotaBytes) {
			continue
		}
		if hasRefusal {
			return quotaError{prefix: strings.Clone(o.Name[:min(int(ceiling.QuotaPrefixLength), len(o.Name))])}
		}
		hasRefusal = true
	}
	return nil
}

// addsData reports whether the operation's own version would enlarge a replica that holds answer.
func (o *Operation) addsData(answer wire.Answer) bool {
	return answer.Tag().IsZero() ||
		(o.Kind.HasInputValue() && o.Expiry.GetContentBytes(o.Value) > answer.GetContentBytes())
}

// isWithinCeiling reports whether the operation replaces the value of answer with one of at most ceilingBytes.
func (o *Operation) isWithinCeiling(answer wire.Answer, ceilingBytes uint32) bool {
	return answer.Has(wire.AnswerExists) && o.Expiry.GetContentBytes(o.Value) <= int(ceilingBytes)
}

// getCeiling requires that the reply of the member has ceilings.
func (r *QueryResult) getCeiling(memberIndex int) wire.Ceiling {
	return r.round.copies[memberIndex].ceilings.Get(r.entryIndex)
}
