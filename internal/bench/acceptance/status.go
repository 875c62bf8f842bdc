package acceptance

import (
	"context"
	"errors"
	"io"
	"net"
	"strconv"
	"syscall"
	"time"

	"github.com/korimo/quoreg/internal/bench/loadgen/report"
)

const (
	statusTimeout = time.Second
	// roundTripInterval gives 500 samples per worker machine in a phase of 10 s.
	roundTripInterval = 20 * time.Millisecond
)

// serveStatus sends the result of getFlag to each connection at address, until the listener is closed. It reads
// nothing. This is the only communication between the machines of a test.
func serveStatus(address string, getFlag func() bool) (net.Listener, error) {
	listener, err := net.Listen("tcp", getListenAddress(address))
	if err != nil {
		return nil, err
	}
	go func() {
		for {
			connection, err := listener.Accept()
			if err != nil {
				return
			}
			_, _ = io.WriteString(connection, strconv.FormatBool(getFlag())) // The peer retries.
			connection.Close()
		}
	}()
	return listener, nil
}

// fetchStatus returns the flag of serveStatus, and the duration of the TCP handshake, which only the kernels handle.
func fetchStatus(address string) (flag bool, roundTrip time.Duration, err error) {
	resolved, err := net.ResolveTCPAddr("tcp", address)
	if err != nil {
		return false, 0, err
	}
	startTime := time.Now()
	connection, err := net.DialTimeout("tcp", resolved.String(), statusTimeout)
	if err != nil {
		return false, 0, err
	}
	defer connection.Close()
	roundTrip = time.Since(startTime)
	if err := connection.SetDeadline(time.Now().Add(statusTimeout)); err != nil {
		return false, 0, err
	}
	text, err := io.ReadAll(io.LimitReader(connection, int64(len("false"))))
	return string(text) == "true", roundTrip, err
}

// measureRoundTrips connects to the node machines in turn, and records the times in seconds.
func (m *machine) measureRoundTrips(ctx context.Context, seconds []report.Window) {
	for probeIndex := m.getWorkerIndex(); sleepUntil(ctx, time.Now().Add(roundTripInterval)) == nil; probeIndex++ {
		elapsed := time.Since(m.startTime)
		if elapsed < 0 {
			continue
		}
		if int(elapsed/time.Second) >= len(seconds) {
			return
		}
		series := &seconds[elapsed/time.Second].RoundTrips
		if _, roundTrip, err := fetchStatus(m.hosts[probeIndex%len(m.hosts)].statusAddress); err == nil {
			series.RecordLatency(roundTrip, 1)
		} else {
			series.RecordErrors(1)
		}
	}
}

// waitForWorkers keeps this machine's servers running until every worker machine has read its records back and closed
// its status listener. A worker that needs longer than waitTimeout reports its own failure.
func (m *machine) waitForWorkers(ctx context.Context) {
	for _, host := range m.config.Fleet.WorkerHosts {
		_ = retryUntilSuccess(ctx, func() error {
			if _, _, err := fetchStatus(m.getWorkerStatusAddress(host)); errors.Is(err, syscall.ECONNREFUSED) {
				return nil
			}
			return errors.New("the worker is running")
		})
	}
}

func (m *machine) getWorkerStatusAddress(host string) string {
	return m.getGateways(host).getAddress(m.config.GatewayCount)
}
