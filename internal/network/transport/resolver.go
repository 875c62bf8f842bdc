package transport

import (
	"cmp"
	"context"
	"errors"
	"net"
	"net/netip"
	"os"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/semaphore"
	"golang.org/x/sync/singleflight"
)

const (
	// attemptDelay is the time after which the next name server, or the next address of a host, is tried as well. It
	// is the connection attempt delay of RFC 8305.
	attemptDelay = 250 * time.Millisecond
	// redialInterval is the longest time between two SYNs of a dial. It is a quarter of an operation's default timeout.
	redialInterval = 500 * time.Millisecond
	// maxShortAttemptCount covers one dial to each node of a cluster of 200.
	maxShortAttemptCount = 256
	// maxNameServerCount is the number of name servers that resolv.conf can list.
	maxNameServerCount = 3
	// resolutionTimeout covers six search domains with a name server that answers just within its 5 s.
	resolutionTimeout = 35 * time.Second
)

var errNameServerSkipped = errors.New("name server was skipped because it did not answer an earlier attempt")

// hostDialer opens TCP connections while any name server and any address of a host works.
//
// The standard resolver waits 5 s for a dead name server, once per search domain, which is longer than most callers
// wait for a connection. The standard dialer always reaches the first address of a host, even if the node there is
// paused.
type hostDialer struct {
	// resolver makes the first attempt of a lookup. The later attempts reach name servers through dialNameServer.
	resolver       *net.Resolver
	dialNameServer func(ctx context.Context, network, address string) (net.Conn, error)
	socketDialer   net.Dialer

	lookups singleflight.Group
	mutex   sync.Mutex
	// dialCounts holds the number of dials of each address with a host name.
	dialCounts map[string]int
}

var systemDialer = hostDialer{
	dialNameServer: new(net.Dialer).DialContext, socketDialer: net.Dialer{Control: shortenRetransmissions},
	dialCounts: map[string]int{},
}

// dial connects to address. Successive dials of a host name begin with successive addresses of that host.
func (d *hostDialer) dial(ctx context.Context, address string) (net.Conn, error) {
	host, port, err := net.SplitHostPort(address)
	if _, parseErr := netip.ParseAddr(host); err != nil || parseErr == nil {
		return d.dialAddress(ctx, address)
	}
	// The lookup outlives ctx, so the dial that replaces a canceled one continues it and does not start over.
	var result singleflight.Result
	select {
	case result = <-d.lookups.DoChan(host, func() (any, error) { return d.resolveHost(host) }):
	case <-ctx.Done():
		return nil, ctx.Err()
	}
	if result.Err != nil {
		return nil, result.Err
	}
	hosts, _ := result.Val.([]string)
	d.mutex.Lock()
	offset := d.dialCounts[address]
	d.dialCounts[address]++
	d.mutex.Unlock()
	return raceAttempts(ctx, len(hosts), func(ctx context.Context, index int) (net.Conn, error) {
		return d.dialAddress(ctx, net.JoinHostPort(hosts[(offset+index)%len(hosts)], port))
	}, func(unused net.Conn) { _ = unused.Close() })
}

// dialAddress connects to an IP address and port. The kernel doubles the interval between the SYNs of an attempt,
// which would leave a member unused for seconds after a partition. Short attempts therefore accompany a pending one.
func (d *hostDialer) dialAddress(ctx context.Context, address string) (net.Conn, error) {
	ctx, cancel := context.WithTimeout(ctx, dialTimeout)
	defer cancel()
	type dialResult struct {
		connection net.Conn
		err        error
	}
	// A refusal is a result too, so that it ends the race.
	result, _ := raceAttempts(ctx, 2, func(ctx context.Context, index int) (dialResult, error) {
		dial := d.socketDialer.DialContext
		if index > 0 {
			dial = d.runShortAttempt
		}
		for {
			connection, err := dial(ctx, "tcp", address)
			isTimeout := errors.Is(err, context.DeadlineExceeded) || errors.Is(err, os.ErrDeadlineExceeded)
			if !isTimeout || ctx.Err() != nil {
				return dialResult{connection, err}, nil
			}
		}
	}, func(unused dialResult) {
		if unused.err == nil {
			_ = unused.connection.Close()
		}
	})
	return result.connection, result.err
}

// shortAttempts bounds the additional descriptors of a process. On a saturated machine, every dial looks pending.
var shortAttempts = semaphore.NewWeighted(maxShortAttemptCount)

func (d *hostDialer) runShortAttempt(ctx context.Context, network, address string) (net.Conn, error) {
	if err := shortAttempts.Acquire(ctx, 1); err != nil {
		return nil, err
	}
	defer shortAttempts.Release(1)
	dialer := d.socketDialer
	dialer.Timeout = redialInterval
	return dialer.DialContext(ctx, network, address)
}

// resolveHost returns the IP addresses of host. Each attempt skips one more name server than the previous one.
func (d *hostDialer) resolveHost(host string) ([]string, error) {
	ctx, cancel := context.WithTimeout(context.Background(), resolutionTimeout)
	defer cancel()
	return raceAttempts(ctx, maxNameServerCount, func(ctx context.Context, skippedCount int) ([]string, error) {
		resolver := d.resolver
		if skippedCount > 0 {
			resolver = d.newSkippingResolver(skippedCount)
		}
		return resolver.LookupHost(ctx, host)
	}, func([]string) {})
}

// newSkippingResolver returns a resolver for which the first skippedCount name servers that it dials fail at once.
func (d *hostDialer) newSkippingResolver(skippedCount int) *net.Resolver {
	var mutex sync.Mutex
	var skipped []string
	return &net.Resolver{PreferGo: true, Dial: func(ctx context.Context, network, server string) (net.Conn, error) {
		mutex.Lock()
		if len(skipped) < skippedCount && !slices.Contains(skipped, server) {
			skipped = append(skipped, server)
		}
		isSkipped := slices.Contains(skipped, server)
		mutex.Unlock()
		if isSkipped {
			return nil, errNameServerSkipped
		}
		return d.dialNameServer(ctx, network, server)
	}}
}

// raceAttempts returns the result of the first of attemptCount attempts that succeeds, or the error of attempt 0. Each
// attempt starts attemptDelay after the previous one, or as soon as one fails. discard receives the later results.
func raceAttempts[Result any](
	ctx context.Context, attemptCount int, attempt func(context.Context, int) (Result, error), discard func(Result),
) (result Result, err error) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	successes, failedIndexes, returned := make(chan Result), make(chan int, attemptCount), make(chan struct{})
	defer close(returned)
	failures := make([]error, attemptCount)
	runAttempt := func(index int) {
		result, err := attempt(ctx, index)
		if err != nil {
			failures[index] = err
			failedIndexes <- index
			return
		}
		select {
		case successes <- result:
		case <-returned:
			discard(result)
		}
	}
	for startedCount, failedCount := 0, 0; failedCount < attemptCount; {
		if startedCount < attemptCount {
			go runAttempt(startedCount)
			startedCount++
		}
		select {
		case result = <-successes:
			return result, nil
		case <-failedIndexes:
			failedCount++
		case <-time.After(attemptDelay):
		}
	}
	return result, cmp.Or(failures...)
}
