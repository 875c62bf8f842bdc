package wire

import (
	"github.com/korimo/quoreg/internal/protocol/register"
)

// FlagKnowsExpiry, in a request, reports that its sender keeps deadlines and provisional tombstones (R33). It has the
// bit of a flag that only replies use, and releases up to 0.4.0 neither set nor read it.
const FlagKnowsExpiry = FlagHasCapacity

// ErrExpiryUnknown refuses a request without FlagKnowsExpiry, whose sender could store a value without its deadline, or
// sweep a provisional tombstone.
var ErrExpiryUnknown = StatusRefused.Refuse("a record has a TTL or has expired, which needs a release after 0.4.0")

// HideExpiry returns the valid answers for a request without FlagKnowsExpiry. Its sender would write an expiring value
// back without the deadline, which gives one tag two contents. The answers with a deadline or a provisional tombstone
// therefore become placement mismatches, which do not count. The other names of the request stay available.
func HideExpiry(answers []byte) (visible []byte, hiddenCount int) {
	visible = answers
	for offset := 0; offset < len(answers); {
		answer := Answer(answers[offset:])
		answer = answer[:getAnswerSize(answer)]
		switch {
		case answer.Has(AnswerHasDeadline) || (!answer.Has(AnswerExists) && answer.Tag().IsOdd()):
			if hiddenCount == 0 {
				visible = answers[:offset:offset] // The next append copies it.
			}
			visible = AppendAnswer(visible, register.Version{}, AnswerMismatch, nil)
			hiddenCount++
		case hiddenCount > 0:
			visible = append(visible, answer...)
		}
		offset += len(answer)
	}
	return visible, hiddenCount
}

// CheckRecordsLackExpiry returns ErrExpiryUnknown if one of the valid records has a deadline or is a provisional
// tombstone.
func CheckRecordsLackExpiry(records []byte) error {
	for record := range register.Records(records) {
		if record.DependsOnExpiry() {
			return ErrExpiryUnknown
		}
	}
	return nil
}
