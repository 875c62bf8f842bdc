package simulation

import (
	"errors"
	"fmt"
	"strconv"
	"time"

	"github.com/korimo/quoreg/internal/bench/history"
	"github.com/korimo/quoreg/internal/client/coordinator"
	"github.com/korimo/quoreg/internal/protocol/register"
)

// checkTimeout bounds the real time of the check of one name, which usually takes under a millisecond.
const checkTimeout = time.Minute

var historyKinds = map[coordinator.Kind]history.Kind{
	coordinator.KindGet: history.KindGet, coordinator.KindExists: history.KindExists,
	coordinator.KindLookup: history.KindExists,
	coordinator.KindPut:    history.KindPut, coordinator.KindDelete: history.KindDelete,
	coordinator.KindCreate: history.KindCreate,
	coordinator.KindPutAt:  history.KindPutAt, coordinator.KindDeleteAt: history.KindDeleteAt,
}

// checkHistory checks that the operations so far, and the locations that they returned, are linearizable.
func (c *cluster) checkHistory() error {
	if len(c.recorder.operations) == 0 {
		return nil
	}
	converted := make([]history.Operation, len(c.recorder.operations))
	getEarliestExpiry := c.newExpiryClock()
	for index, recorded := range c.recorder.operations {
		converted[index] = recorded.convertToHistory()
		if recorded.hasInputValue() && recorded.valueID != emptyValueID {
			if write := c.recorder.puts[recorded.valueID-1]; write.expiry != 0 {
				converted[index].IsExpiring, converted[index].EarliestExpiry = true, getEarliestExpiry(write)
			}
		}
	}
	switch err := history.Check(converted, checkTimeout); {
	case errors.Is(err, history.ErrNotLinearizable):
		return fmt.Errorf("%w: %w", errWrongAnswer, err)
	case err != nil:
		return err
	}
	return c.versions.checkLocations(c.recorder.operations)
}

func (o *operation) convertToHistory() history.Operation {
	converted := history.Operation{
		ClientID: o.clientID, Kind: historyKinds[o.kind], Name: o.name, Found: o.isFound, Outcome: o.getOutcome(),
		Start: o.startTime, End: o.endTime,
	}
	switch o.kind {
	case coordinator.KindPutAt, coordinator.KindDeleteAt:
		converted.Timestamp, converted.IsSuperseded = o.timestamp, errors.Is(o.err, register.ErrSuperseded)
	case coordinator.KindPut, coordinator.KindDelete:
		converted.Timestamp, converted.MaxTimestamp = o.minClock, o.maxClock
	default:
	}
	if o.valueID != emptyValueID {
		converted.Value = strconv.FormatUint(o.valueID, 10)
	}
	return converted
}

func (o *operation) getOutcome() history.Outcome {
	if !o.hasEnded() {
		return history.OutcomeUnknown
	}
	return history.ClassifyError(o.err)
}
