package quoreg_test

import (
	"errors"
	"fmt"
	"strings"
	"sync"
	"testing"

	"github.com/korimo/quoreg"
)

func TestAsyncCallsCopyValuesAndMayStartFurtherCalls(t *testing.T) {
	client, _ := startClient(t, 2)
	var pending sync.WaitGroup
	for index := range 500 {
		name := fmt.Sprint("driver/", index)
		expected := strings.Repeat(name, index)
		buffer := []byte(expected)
		pending.Add(1)
		client.PutAsync(name, buffer, func(putErr error) {
			client.GetAsync(name, func(actual []byte, getErr error) {
				defer pending.Done()
				if err := errors.Join(putErr, getErr); err != nil || string(actual) != expected {
					t.Errorf("GetAsync(%q) = %.40q, %v, expected %.40q", name, actual, err, expected)
				}
			})
		})
		clear(buffer)
	}
	pending.Wait()

	failures := make(chan error, 1)
	client.GetAsync("absent", func(_ []byte, err error) { failures <- err })
	checkError(t, "GetAsync of an absent name", <-failures, quoreg.ErrNotFound)
	client.PutAsync("", nil, func(err error) { failures <- err })
	checkError(t, "PutAsync of an empty name", <-failures, quoreg.ErrInvalidArgument)
	checkError(t, "Close", client.Close(), nil)
	client.PutAsync("a", nil, func(err error) { failures <- err })
	checkError(t, "PutAsync after Close", <-failures, quoreg.ErrClosed)
}
