package simulation

import (
	"context"
	"errors"
	"fmt"
	"math"
	"slices"
	"strings"
	"time"

	"github.com/korimo/quoreg/internal/admin"
	"github.com/korimo/quoreg/internal/client/coordinator"
	"github.com/korimo/quoreg/internal/protocol/directory"
	"github.com/korimo/quoreg/internal/protocol/prefix"
	"github.com/korimo/quoreg/internal/protocol/register"
)

const (
	// quotaSeedInterval gives every seventh seed a quota on the names of its workload.
	quotaSeedInterval = 7
	quotaPrefix       = "driver/"

	// quotaSettleDuration covers a report of each node, and then its reading of the total.
	quotaSettleDuration = 3 * time.Second

	quotaRefusalCountName = "outcome: quota exceeded"
)

var quotaAction = fault{"quota set", func(r *run, count func()) {
	if len(r.operator.listRunningCommands()) < maxRunningCommandCount {
		limitBytes := drawElement[int64](r.Scheduler, 0, 100, 2000, 5000, 1<<20)
		r.startOperatorCommand(newQuotaSet(quotaPrefix, limitBytes), count)
	}
}}

func newQuotaSet(namePrefix string, limitBytes int64) procedure {
	return procedure{fmt.Sprintf("quota set %s %d", namePrefix, limitBytes), func(client *admin.Client) error {
		return client.SetQuota(context.Background(), directory.Quota{Prefix: namePrefix, LimitBytes: limitBytes})
	}}
}

// quotaCheck adds changes of a quota to the faults of a run, and checks that the nodes have kept count (R36).
type quotaCheck struct {
	*run
	isEnabled bool
}

// setFirstQuota precedes the faults, so that the counters follow all of them.
func (q quotaCheck) setFirstQuota() {
	if q.isEnabled {
		q.faults = append(q.faults, quotaAction)
		q.requireCommand(newQuotaSet(quotaPrefix, 5000))
	}
}

// raiseQuota lets the later phases add data.
func (q quotaCheck) raiseQuota() {
	if !q.isEnabled {
		return
	}
	for _, ended := range q.recorder.operations {
		if errors.Is(ended.err, register.ErrQuotaExceeded) {
			q.counts[quotaRefusalCountName]++
		}
	}
	q.requireCommand(newQuotaSet(quotaPrefix, math.MaxInt64))
	q.RunFor(quotaSettleDuration) // The command awaits only quorums.
}

// checkQuotaIsExact requires a new name to be refused at a quota of the bytes that Gets find, and accepted above it.
func (q quotaCheck) checkQuotaIsExact() {
	if !q.isEnabled {
		return
	}
	caller, isConnected := q.connectNewClient()
	if !isConnected {
		return
	}
	names := slices.DeleteFunc(slices.Clone(q.recorder.names), func(name string) bool {
		return !strings.HasPrefix(name, quotaPrefix)
	})
	reads := newOperations(coordinator.KindGet, names)
	q.requireSuccess(caller, reads)
	var usedBytes int64
	for _, read := range reads {
		var value []byte
		if read.isFound && read.valueID != emptyValueID && q.Err() == nil {
			put := q.recorder.puts[read.valueID-1]
			if put.expiry != 0 { // The value could expire during the check.
				put = &operation{kind: coordinator.KindPut, name: read.name}
				q.requireSuccess(caller, []*operation{put})
			}
			value = put.encodeValue()
		}
		if read.isFound {
			usedBytes += int64(prefix.OverheadBytes + len(read.name) + len(value))
		}
	}
	q.checkReplicasConverge()
	for extraBytes, expected := range []error{register.ErrQuotaExceeded, nil} {
		q.requireCommand(newQuotaSet(quotaPrefix, usedBytes+int64(extraBytes)))
		q.RunFor(quotaSettleDuration)
		create := &operation{kind: coordinator.KindCreate, name: quotaPrefix + "new"}
		caller.submit(create)
		if q.awaitProgress("a Create", create.hasEnded) && !errors.Is(create.err, expected) {
			q.Fail(fmt.Errorf("%w: %v with %d bytes below the quota, expected error %v",
				errWrongAnswer, create, extraBytes, expected))
		}
	}
}
