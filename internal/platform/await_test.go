package platform

import (
	"errors"
	"io"
	"sync"
	"testing"
)

// The interleaving that would lose the error is too rare to occur here, so this test relies on the race detector.
func TestAwaitKeepsErrorOfStartDespiteConcurrentCallback(t *testing.T) {
	var callback sync.WaitGroup
	err := Await(System{}, func(done func(error)) error {
		callback.Go(func() { done(nil) })
		return io.ErrUnexpectedEOF
	})
	callback.Wait()
	if !errors.Is(err, io.ErrUnexpectedEOF) {
		t.Errorf("Await = %v, expected %v", err, io.ErrUnexpectedEOF)
	}
}
