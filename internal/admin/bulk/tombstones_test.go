package bulk

import (
	"context"
	"errors"
	"fmt"
	"testing"

	"github.com/korimo/quoreg/internal/client/coordinator"
	"github.com/korimo/quoreg/internal/protocol/abd"
	"github.com/korimo/quoreg/internal/protocol/register"
)

func TestDeferredTombstonesFollowAllValues(t *testing.T) {
	source := Source(func(_ context.Context, visit Visitor, _ func(float64)) (err error) {
		for index, name := range []byte("abcd") {
			err = errors.Join(err, visit(Record{Name: []byte{name}, IsTombstone: index%2 == 0}))
		}
		return err
	})
	actual := ""
	err := source.DeferTombstones()(t.Context(), func(record Record) error {
		actual += string(record.Name)
		return nil
	}, IgnoreProgress)
	if expected := "bdac"; err != nil || actual != expected {
		t.Errorf("names = %q with error %v, expected %q", actual, err, expected)
	}
}

func TestOnlyATombstoneMayExpireWhileItIsRestored(t *testing.T) {
	cause := fmt.Errorf("%w: %w", register.ErrUnknownOutcome, abd.ErrStaleWrite)
	for kind, expected := range map[coordinator.Kind]error{coordinator.KindDeleteAt: nil, coordinator.KindPutAt: cause} {
		actual := new(loader).countResults([]coordinator.Operation{{Kind: kind, IsRestored: true, Err: cause}})
		if !errors.Is(actual, expected) {
			t.Errorf("countResults for kind %d = %v, expected %v", kind, actual, expected)
		}
	}
}
