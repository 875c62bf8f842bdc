package fairshare

import (
	"cmp"
	"math"
	"slices"
	"testing"
	"time"
)

const (
	tick = 100 * time.Microsecond
	// capacity is the cost that the model serves per second.
	capacity = 1_000_000
)

// model is a gateway and its cluster: one FIFO queue with capacity, and then a constant delay.
type model struct {
	limiter       *Limiter
	now, freeTime time.Duration
	delay         time.Duration
	costDelay     time.Duration  // costDelay is added per unit of cost in progress, as larger batches do.
	running       []runningLease // running is in the order of the end times.
	runnable      []*modelClient
	periodic      []*modelClient
}

type runningLease struct {
	owner                *modelClient
	lease                Lease
	requestTime, endTime time.Duration
}

// load describes clients that send requests of commandCount commands with commandCost each.
type load struct {
	user                                   *User
	clientCount, commandCount, commandCost int
	depth                                  int           // depth is the most leases of a client. The default is 1.
	interval                               time.Duration // interval is 0 for clients that always have a request.
	isStalled                              bool          // isStalled is true if the leases take 2 s and no capacity.

	servedCost int
	latencies  []time.Duration
}

type modelClient struct {
	Client
	*load
	model                 *model
	leaseCount            int
	requestTime, nextTime time.Duration
}

func (c *modelClient) Wake() { c.model.runnable = append(c.model.runnable, c) }

func newModel(delay time.Duration) *model {
	return &model{limiter: NewLimiter(), now: time.Hour, delay: delay}
}

func (m *model) addLoad(added load) *load {
	for range added.clientCount {
		client := &modelClient{load: &added, model: m}
		client.Limiter, client.Waker = m.limiter, client
		if added.interval > 0 {
			m.periodic = append(m.periodic, client)
		} else {
			client.Wake()
		}
	}
	return &added
}

func (m *model) startLeases(c *modelClient) {
	for c.leaseCount < max(c.depth, 1) && m.now >= c.nextTime {
		c.requestTime = cmp.Or(c.requestTime, m.now)
		request := Request{
			FirstCost: c.commandCost, TotalCost: c.commandCount * c.commandCost, HasMore: c.depth > 1, HasNames: true,
		}
		started := runningLease{owner: c, requestTime: c.requestTime, endTime: m.now + 2*time.Second}
		if !c.RequestLease(c.user, request, m.now, &started.lease) {
			return
		}
		if !c.isStalled {
			m.freeTime = max(m.freeTime, m.now) + time.Duration(started.lease.cost)*time.Second/capacity
			started.endTime = m.freeTime + m.delay + time.Duration(m.limiter.inProgress.current+
				m.limiter.inProgress.previous)*m.costDelay
		}
		index, _ := slices.BinarySearchFunc(m.running, started.endTime+1,
			func(other runningLease, endTime time.Duration) int { return cmp.Compare(other.endTime, endTime) })
		m.running = slices.Insert(m.running, index, started)
		c.leaseCount, c.requestTime, c.nextTime = c.leaseCount+1, 0, m.now+c.interval
	}
}

// runFor resets the results of loads, and advances the time by duration.
func (m *model) runFor(duration time.Duration, loads ...*load) {
	for _, measured := range loads {
		measured.servedCost, measured.latencies = 0, nil
	}
	for endTime := m.now + duration; m.now < endTime; m.now += tick {
		m.limiter.RecordIteration(m.now, true)
		for ; len(m.running) > 0 && m.running[0].endTime <= m.now; m.running = m.running[1:] {
			ended, outcome := &m.running[0], OutcomeNone
			owner := ended.owner
			if !owner.isStalled {
				outcome, owner.servedCost = OutcomeRead, owner.servedCost+ended.lease.cost
			}
			owner.leaseCount, owner.latencies = owner.leaseCount-1, append(owner.latencies, m.now-ended.requestTime)
			owner.EndLease(&ended.lease, outcome, m.now)
			owner.Wake()
		}
		runnable := append(m.runnable, m.periodic...)
		m.runnable = nil
		for _, client := range runnable {
			m.startLeases(client)
		}
	}
}

func (l *load) getLatency(quantile float64) time.Duration {
	if len(l.latencies) == 0 {
		return math.MaxInt64
	}
	slices.Sort(l.latencies)
	return l.latencies[int(quantile*float64(len(l.latencies)-1))]
}

func (l *load) checkLatency(t *testing.T, quantile float64, limit time.Duration) {
	t.Helper()
	if actual := l.getLatency(quantile); actual > limit {
		t.Errorf("latency at quantile %v = %v, expected at most %v", quantile, actual, limit)
	}
}

func (l *load) checkShare(t *testing.T, duration time.Duration, minShare float64) {
	t.Helper()
	if actual := float64(l.servedCost) / capacity / duration.Seconds(); actual < minShare {
		t.Errorf("share of the capacity = %.3f, expected at least %v", actual, minShare)
	}
}

func newProbeLoad(user *User) load {
	return load{user: user, clientCount: 1, commandCount: 1, commandCost: 1, interval: 25 * time.Millisecond}
}

var greedyLoads = map[string]load{
	"deep pipelines":  {clientCount: 16, commandCount: 2048, commandCost: 1, depth: 8},
	"many pipelines":  {clientCount: 1000, commandCount: 500, commandCost: 1},
	"small requests":  {clientCount: 5000, commandCount: 1, commandCost: 20},
	"single commands": {clientCount: 3000, commandCount: 1, commandCost: 5},
	"large commands":  {clientCount: 100, commandCount: 1, commandCost: 5000},
}

func TestGreedyLoadGetsTheCapacityWithoutDelayingOthers(t *testing.T) {
	const duration = 10 * time.Second
	for name, description := range greedyLoads {
		for _, delay := range []time.Duration{time.Millisecond, 5 * time.Millisecond} {
			t.Run(name+"/"+delay.String(), func(t *testing.T) {
				m := newModel(delay)
				description.user = new(User)
				otherUser, sameUser := m.addLoad(newProbeLoad(new(User))), m.addLoad(newProbeLoad(description.user))
				m.runFor(time.Second)
				greedy := m.addLoad(description)
				m.runFor(time.Second)
				m.runFor(duration, greedy, otherUser, sameUser)
				otherUser.checkLatency(t, 0.99, 20*time.Millisecond)
				sameUser.checkLatency(t, 0.99, 20*time.Millisecond)
				greedy.checkShare(t, duration, 0.85)
			})
		}
	}
}

func TestUsersShareTheCapacityWhateverTheirConnectionCounts(t *testing.T) {
	const duration = 5 * time.Second
	m := newModel(time.Millisecond)
	few := m.addLoad(load{user: new(User), clientCount: 2, commandCount: 2048, commandCost: 1, depth: 8})
	many := m.addLoad(load{user: new(User), clientCount: 500, commandCount: 2048, commandCost: 1, depth: 8})
	m.runFor(time.Second)
	m.runFor(duration, few, many)
	few.checkShare(t, duration, 0.45)
	many.checkShare(t, duration, 0.45)
}

func TestConnectionsShareTheCapacityWhateverTheirCommandSizes(t *testing.T) {
	const duration = 5 * time.Second
	m, user := newModel(time.Millisecond), new(User)
	m.addLoad(newProbeLoad(user))
	small := m.addLoad(load{user: user, clientCount: 20, commandCount: 2048, commandCost: 1, depth: 8})
	large := m.addLoad(load{user: user, clientCount: 20, commandCount: 1, commandCost: 6000, depth: 8})
	m.runFor(time.Second)
	m.runFor(duration, small, large)
	small.checkShare(t, duration, 0.38)
	large.checkShare(t, duration, 0.38)
}

func TestLoneConnectionNeverWaits(t *testing.T) {
	limiter, user := NewLimiter(), new(User)
	client, now := &Client{Limiter: limiter}, time.Hour
	leases := make([]Lease, 8)
	client.RequestLease(user, Request{FirstCost: 1, TotalCost: 1, HasNames: true}, now, &leases[0])
	client.EndLease(&leases[0], OutcomeRead, now+time.Millisecond)
	request := Request{FirstCost: WriteCost, TotalCost: 2048 * WriteCost, HasMore: true, HasNames: true}
	for index := range leases {
		if !client.RequestLease(user, request, now+time.Millisecond, &leases[index]) || leases[index].MaxCost != 0 {
			t.Fatalf("lease %d = %+v, expected one without a wait or a MaxCost", index, leases[index])
		}
	}
}

func TestBulkLoadFillsALongRoute(t *testing.T) {
	const duration = 20 * time.Second
	for _, hasProbe := range []bool{false, true} {
		m := newModel(80 * time.Millisecond)
		if hasProbe {
			m.addLoad(newProbeLoad(new(User)))
		}
		description := greedyLoads["deep pipelines"]
		description.user = new(User)
		greedy := m.addLoad(description)
		m.runFor(10 * time.Second)
		m.runFor(duration, greedy)
		greedy.checkShare(t, duration, 0.9)
	}
}

func TestWindowFollowsAChangeOfTheDelay(t *testing.T) {
	const duration = 5 * time.Second
	m := newModel(time.Millisecond)
	probe := m.addLoad(newProbeLoad(new(User)))
	description := greedyLoads["deep pipelines"]
	description.user = new(User)
	greedy := m.addLoad(description)
	for _, delay := range []time.Duration{time.Millisecond, 30 * time.Millisecond, time.Millisecond} {
		m.delay = delay
		m.runFor(duration)
		m.runFor(duration, greedy, probe)
		greedy.checkShare(t, duration, 0.85)
		probe.checkLatency(t, 0.99, delay+delay/2+10*time.Millisecond)
	}
}

func TestBacklogStartsWithAWindowThatFitsTheDelay(t *testing.T) {
	for _, delay := range []time.Duration{time.Millisecond, 80 * time.Millisecond} {
		m := newModel(delay)
		m.limiter.window.size = 30_000 // An earlier load has left this.
		probe := m.addLoad(newProbeLoad(new(User)))
		m.runFor(5 * time.Second)
		description := greedyLoads["deep pipelines"]
		description.user = new(User)
		greedy := m.addLoad(description)
		m.runFor(time.Second, greedy, probe)
		probe.checkLatency(t, 1, delay+delay/2+10*time.Millisecond)
		greedy.checkShare(t, time.Second, 0.6)
	}
}

func TestSmallRequestsBelowTheCapacityNeverWaitAfterAStall(t *testing.T) {
	m := newModel(2 * time.Millisecond)
	m.addLoad(load{user: new(User), clientCount: 100, commandCount: 1, commandCost: 20, interval: 5 * time.Millisecond})
	for range 10 {
		m.freeTime = m.now + 50*time.Millisecond
		for range 2000 {
			m.runFor(tick)
			if len(m.limiter.waitingLanes) > 0 {
				t.Fatalf("clients wait at %v with a window of %d", m.now, m.limiter.window.size)
			}
		}
	}
}

func TestSmallRequestsKeepTheirThroughputWhenTheClusterSlowsDown(t *testing.T) {
	const duration = 300 * time.Millisecond
	m := newModel(time.Millisecond)
	m.addLoad(newProbeLoad(new(User)))
	steady := m.addLoad(
		load{user: new(User), clientCount: 400, commandCount: 1, commandCost: 20, interval: 20 * time.Millisecond})
	m.runFor(time.Second)
	m.delay = 15 * time.Millisecond
	m.runFor(duration, steady)
	steady.checkShare(t, duration, 0.4) // The load is 0.56.
	m.runFor(duration, steady)
	steady.checkShare(t, duration, 0.53)
}

func TestSingleUserGetsTheCapacityWhenLatencyRisesWithTheLoad(t *testing.T) {
	const duration = 5 * time.Second
	m := newModel(10 * time.Millisecond)
	m.costDelay = 700 * time.Nanosecond
	description := greedyLoads["small requests"]
	description.user = new(User)
	m.addLoad(newProbeLoad(description.user))
	m.runFor(time.Second)
	greedy := m.addLoad(description)
	m.runFor(duration)
	m.runFor(duration, greedy)
	greedy.checkShare(t, duration, 0.9)
}

func TestRestrictedUserRegainsItsRateAfterASlowPeriod(t *testing.T) {
	const duration = 5 * time.Second
	m := newModel(10 * time.Millisecond)
	m.costDelay = 700 * time.Nanosecond
	m.addLoad(newProbeLoad(new(User)))
	steady := m.addLoad(
		load{user: new(User), clientCount: 2000, commandCount: 1, commandCost: 20, interval: 80 * time.Millisecond})
	m.runFor(duration)
	m.costDelay *= 4
	m.runFor(2 * time.Second)
	m.costDelay /= 4
	m.runFor(duration)
	m.runFor(duration, steady)
	steady.checkShare(t, duration, 0.68) // The load is 0.7.
}

func TestLeasesOfAnUnavailableGroupDoNotHoldTheirLane(t *testing.T) {
	m, user := newModel(time.Millisecond), new(User)
	m.addLoad(newProbeLoad(user))
	m.runFor(time.Second)
	m.addLoad(load{user: user, clientCount: 35, commandCount: 1, commandCost: 9000, isStalled: true})
	healthy := m.addLoad(load{user: user, clientCount: 1, commandCount: 1, commandCost: 9000})
	m.runFor(time.Second, healthy)
	healthy.checkLatency(t, 1, 400*time.Millisecond)
	healthy.checkShare(t, time.Second, 0.5)
}

type wakeCounter struct{ count int }

func (w *wakeCounter) Wake() { w.count++ }

func TestCanceledRequestPassesItsLeaseOn(t *testing.T) {
	limiter, user, now := NewLimiter(), new(User), time.Hour
	request := Request{FirstCost: minRelaxedLimit, TotalCost: minRelaxedLimit, HasNames: true}
	var wakers [4]wakeCounter
	var clients [4]Client
	var leases [4]Lease
	for index := range clients {
		clients[index].Limiter, clients[index].Waker = limiter, &wakers[index]
		if actual := clients[index].RequestLease(user, request, now, &leases[index]); actual != (index == 0) {
			t.Fatalf("RequestLease of client %d = %t, expected true only for client 0", index, actual)
		}
	}
	clients[1].CancelRequest(now)
	clients[0].EndLease(&leases[0], OutcomeRead, now)
	clients[2].CancelRequest(now) // Its lease is granted and not taken.
	if expected := [4]wakeCounter{{0}, {0}, {1}, {1}}; wakers != expected {
		t.Errorf("wakeups = %v, expected %v", wakers, expected)
	}
	clients[3].RequestLease(user, request, now, &leases[3])
	clients[3].EndLease(&leases[3], OutcomeRead, now)
	if cost := limiter.inProgress.getCost(limiter.window.generation); cost != 0 || limiter.waitingUserCount != 0 {
		t.Errorf("cost in progress = %d with %d waiting users, expected 0 and 0", cost, limiter.waitingUserCount)
	}
}

func BenchmarkLease(b *testing.B) {
	client, user := &Client{Limiter: NewLimiter()}, new(User)
	var lease Lease
	for now := time.Hour; b.Loop(); now++ {
		client.RequestLease(user, Request{FirstCost: 1, TotalCost: 1, HasNames: true}, now, &lease)
		client.SetCost(&lease, 1)
		client.EndLease(&lease, OutcomeRead, now)
	}
}
