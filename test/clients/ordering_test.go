//go:build clients

package clients

import (
	"io"
	"net"
	"slices"
	"sync/atomic"
	"testing"

	"github.com/korimo/quoreg/internal/bench/localcluster"
	"github.com/korimo/quoreg/internal/testing/testkit"
)

// fault is a failure of one gateway.
type fault struct{ inject, repair func() error }

// lossyProxy forwards connections to one gateway.
type lossyProxy struct {
	// lossEnd is not nil during a loss. A connection that gets a reply then discards it, and closes when the loss ends.
	lossEnd atomic.Pointer[chan struct{}]
}

func startLossyProxy(t *testing.T, gatewayAddress string) (address string, loss fault) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	testkit.RequireNoError(t, err)
	t.Cleanup(func() { listener.Close() })
	var proxy lossyProxy
	go func() {
		for client, err := listener.Accept(); err == nil; client, err = listener.Accept() {
			go proxy.forwardConnection(client, gatewayAddress)
		}
	}()
	return listener.Addr().String(), fault{proxy.startLoss, proxy.endLoss}
}

func (p *lossyProxy) startLoss() error {
	p.lossEnd.Store(new(make(chan struct{})))
	return nil
}

func (p *lossyProxy) endLoss() error {
	close(*p.lossEnd.Swap(nil))
	return nil
}

func (p *lossyProxy) forwardConnection(client net.Conn, gatewayAddress string) {
	defer client.Close()
	gateway, err := net.Dial("tcp", gatewayAddress)
	if err != nil {
		return
	}
	go func() {
		_, _ = io.Copy(gateway, client) // An error ends the connection just as its end does.
		gateway.Close()
	}()
	for buffer := make([]byte, 4096); err == nil; {
		var byteCount int
		byteCount, err = gateway.Read(buffer)
		if lossEnd := p.lossEnd.Load(); lossEnd != nil {
			<-*lossEnd
			return
		}
		_, _ = client.Write(buffer[:byteCount]) // After an error, io.Copy fails too.
	}
}

func listProcessFaults(gateways []*localcluster.Server) []fault {
	var pauses, kills []fault
	for _, gateway := range gateways {
		pauses = append(pauses, fault{gateway.Pause, gateway.Resume})
		kills = append(kills, fault{gateway.Kill, gateway.Start})
	}
	return slices.Concat(pauses, kills)
}

// runDriversThroughFaults returns the number of superseded reports. faults must alternate between the two addresses,
// so that each one hits the gateway to which the drivers have just failed over.
func runDriversThroughFaults(
	t *testing.T, command string, addresses []string, readerAddress string, faults []fault,
) (supersededCount int64) {
	var stopFunctions []func() reportCounts
	for _, library := range libraries {
		stopFunctions = append(stopFunctions, startDriver(t, library, command, addresses...))
	}
	reader := startPositionReader(t, readerAddress)
	reader.waitForProgress()
	for _, current := range faults {
		testkit.RequireNoError(t, current.inject())
		reader.waitForProgress()
		testkit.RequireNoError(t, current.repair())
		reader.waitForProgress()
	}
	for index, stop := range stopFunctions {
		counts := stop()
		t.Logf("%s: %+v", libraries[index], counts)
		if counts.Abandoned == 0 {
			t.Errorf("%s abandoned no report, expected the faults to affect it", libraries[index])
		}
		supersededCount += counts.Superseded
	}
	return supersededCount
}

func TestF28TimestampedPositionsNeverGoBackward(t *testing.T) {
	gateways := localcluster.StartForTest(t, localcluster.Options{GatewayCount: 3}).Gateways
	firstAddress, firstLoss := startLossyProxy(t, gateways[0].Address)
	secondAddress, secondLoss := startLossyProxy(t, gateways[1].Address)
	addresses := []string{firstAddress, secondAddress}
	faults := append([]fault{firstLoss, secondLoss}, listProcessFaults(gateways[:2])...)
	if runDriversThroughFaults(t, setAtCommand, addresses, gateways[2].Address, faults) == 0 {
		t.Error("no report was superseded, expected delayed and resent ones")
	}
}

func TestF24PlainPositionsNeverGoBackwardWithoutResends(t *testing.T) {
	gateways := localcluster.StartForTest(t, localcluster.Options{GatewayCount: 3}).Gateways
	addresses := localcluster.GetAddresses(gateways)
	runDriversThroughFaults(t, "SET", addresses[:2], addresses[2], listProcessFaults(gateways[:2]))
}
