package stress

import (
	"bytes"
	"context"
	"crypto/tls"
	"encoding/json"
	"errors"
	"flag"
	"fmt"
	"math/rand/v2"
	"os"
	"os/exec"
	"runtime"
	"slices"
	"strconv"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/korimo/quoreg"
	"github.com/korimo/quoreg/internal/network/security"
	"github.com/korimo/quoreg/internal/platform/process"
	"github.com/korimo/quoreg/internal/testing/testkit"
)

// loadVariable holds the loadConfig of a load process.
const loadVariable = "STRESS_LOAD"

var operationRate = flag.Int("rate", 6000, "operations per second of all clients, of which a quarter are writes")

var errBacklog = errors.New("the call was still waiting for earlier ones at the end of the load")

// namesPerCaller spreads the operations of each caller over all groups.
const namesPerCaller = 200

// loadConfig describes the clients of one process. They all call Dial at StartTime.
type loadConfig struct {
	Seeds                         []string
	Files                         security.Files
	NamePrefix                    string
	ClientCount, CallersPerClient int
	StartTime                     time.Time
	Duration                      time.Duration
	// CallInterval separates the operations of one caller.
	CallInterval time.Duration
}

// loadSecond describes the calls that were due in one second. A latency counts from that time.
type loadSecond struct {
	Latencies  []time.Duration
	ErrorCount int
	// DialCount counts the TLS handshakes of the clients, and SocketCount their descriptors at the end of the second.
	DialCount, SocketCount int
	CPUTime                time.Duration
}

type loadResult struct {
	Seconds       []loadSecond
	DialDurations []time.Duration
	HeapBytes     uint64
	LastError     string
}

type loadProcess struct {
	loadConfig
	dialCount atomic.Int64
	mutex     sync.Mutex
	result    loadResult
}

// runLoadProcess prints the loadResult of the configuration in loadVariable. It fails for a wrong answer.
func runLoadProcess() error {
	var p loadProcess
	if err := json.Unmarshal([]byte(os.Getenv(loadVariable)), &p.loadConfig); err != nil {
		return err
	}
	p.result.Seconds = make([]loadSecond, p.Duration/time.Second)
	var callers sync.WaitGroup
	failures := make([]error, p.ClientCount*p.CallersPerClient)
	for clientIndex := range p.ClientCount {
		config, err := quoreg.LoadTLSConfig(p.Files.Certificate, p.Files.Key, p.Files.CA)
		if err != nil {
			return err
		}
		getCertificate := config.GetClientCertificate
		config.GetClientCertificate = func(request *tls.CertificateRequestInfo) (*tls.Certificate, error) {
			p.dialCount.Add(1)
			return getCertificate(request)
		}
		callers.Go(func() {
			client := p.dialClient(config)
			for offset := 0; client != nil && offset < p.CallersPerClient; offset++ {
				callerIndex := clientIndex*p.CallersPerClient + offset
				callers.Go(func() { failures[callerIndex] = p.runCaller(client, callerIndex) })
			}
		})
	}
	err := p.sampleResources()
	callers.Wait()
	return errors.Join(err, errors.Join(failures...), json.NewEncoder(os.Stdout).Encode(p.result))
}

// dialClient repeats Dial, each failure of which counts as an error, until the end of the load.
func (p *loadProcess) dialClient(config *tls.Config) *quoreg.Client {
	time.Sleep(time.Until(p.StartTime))
	for callTime := p.StartTime; callTime.Sub(p.StartTime) < p.Duration; callTime = time.Now() {
		client, err := quoreg.Dial(context.Background(), quoreg.Config{Seeds: p.Seeds, TLS: config})
		if err == nil {
			p.mutex.Lock()
			p.result.DialDurations = append(p.result.DialDurations, time.Since(p.StartTime))
			p.mutex.Unlock()
			return client
		}
		p.recordCall(callTime, err)
	}
	return nil
}

// runCaller writes increasing numbers to names of its own. A read must return at least the last acknowledged one.
func (p *loadProcess) runCaller(client *quoreg.Client, callerIndex int) error {
	var acknowledged, attempted [namesPerCaller]int
	dueTime := time.Now()
	if callerIndex%p.CallersPerClient != 0 {
		dueTime = dueTime.Add(rand.N(p.CallInterval))
	}
	for callCount := 0; dueTime.Sub(p.StartTime) < p.Duration; callCount++ {
		time.Sleep(time.Until(dueTime))
		nameIndex := rand.IntN(namesPerCaller)
		name := fmt.Sprint(p.NamePrefix, callerIndex, "/", nameIndex)
		if time.Since(p.StartTime) > p.Duration+time.Second {
			p.recordCall(dueTime, errBacklog)
		} else if rand.IntN(4) == 0 {
			attempted[nameIndex]++
			err := client.Put(context.Background(), name, fmt.Appendf(nil, "%0100d", attempted[nameIndex]))
			if p.recordCall(dueTime, err); err == nil {
				acknowledged[nameIndex] = attempted[nameIndex]
			}
		} else {
			value, err := client.Get(context.Background(), name)
			if errors.Is(err, quoreg.ErrNotFound) {
				value, err = []byte("0"), nil
			}
			p.recordCall(dueTime, err)
			number, parseErr := strconv.Atoi(string(value))
			if err == nil && (parseErr != nil || number < acknowledged[nameIndex] || number > attempted[nameIndex]) {
				return fmt.Errorf("Get(%q) = %q, expected %d to %d",
					name, value, acknowledged[nameIndex], attempted[nameIndex])
			}
		}
		dueTime = dueTime.Add(p.CallInterval)
		if callCount == 0 && callerIndex%p.CallersPerClient == 0 { // Only the first calls of the clients coincide.
			dueTime = time.Now().Add(rand.N(p.CallInterval))
		}
	}
	return nil
}

func (p *loadProcess) recordCall(dueTime time.Time, err error) {
	latency := time.Since(dueTime)
	p.mutex.Lock()
	defer p.mutex.Unlock()
	second := &p.result.Seconds[dueTime.Sub(p.StartTime)/time.Second]
	second.Latencies = append(second.Latencies, latency)
	if err != nil {
		second.ErrorCount++
		p.result.LastError = err.Error()
	}
}

// sampleResources returns at the end of the load.
func (p *loadProcess) sampleResources() error {
	time.Sleep(time.Until(p.StartTime.Add(-time.Second / 10)))
	idle, err := os.ReadDir("/proc/self/fd")
	cpuTime := process.ReadCPUTime()
	for index := 0; index < len(p.result.Seconds) && err == nil; index++ {
		time.Sleep(time.Until(p.StartTime.Add(time.Duration(index+1) * time.Second)))
		var descriptors []os.DirEntry
		descriptors, err = os.ReadDir("/proc/self/fd")
		second := &p.result.Seconds[index]
		second.SocketCount, second.DialCount = len(descriptors)-len(idle), int(p.dialCount.Swap(0))
		second.CPUTime = process.ReadCPUTime() - cpuTime
		cpuTime += second.CPUTime
	}
	var memory runtime.MemStats
	runtime.GC()
	runtime.ReadMemStats(&memory)
	p.result.HeapBytes = memory.HeapAlloc + memory.StackInuse
	return err
}

// startLoad divides clientCount clients among processCount processes. wait returns the sum of their results.
func (c *hostCluster) startLoad(
	processCount, clientCount, callersPerClient int, duration time.Duration,
) (startTime time.Time, wait func() loadResult) {
	config := loadConfig{
		Seeds: c.seeds, Files: c.getTLSFiles("client"), ClientCount: clientCount / processCount,
		CallersPerClient: callersPerClient, StartTime: time.Now().Add(time.Second), Duration: duration,
		CallInterval: time.Duration(clientCount*callersPerClient) * time.Second / time.Duration(*operationRate),
	}
	commands, outputs := make([]*exec.Cmd, processCount), make([]bytes.Buffer, processCount)
	for index := range commands {
		config.NamePrefix = fmt.Sprint(rand.Uint64(), "/")
		encoded, err := json.Marshal(config)
		testkit.RequireNoError(c.b, err)
		command := exec.CommandContext(c.b.Context(), os.Args[0])
		command.Env = []string{
			loadVariable + "=" + string(encoded), fmt.Sprint("GOMAXPROCS=", max(runtime.NumCPU()/processCount, 2)),
		}
		command.Stdout, command.Stderr = &outputs[index], os.Stderr
		command.SysProcAttr = &syscall.SysProcAttr{Pdeathsig: syscall.SIGKILL}
		testkit.RequireNoError(c.b, command.Start())
		commands[index] = command
	}
	return config.StartTime, func() loadResult {
		total := loadResult{Seconds: make([]loadSecond, duration/time.Second)}
		for index, command := range commands {
			var result loadResult
			testkit.RequireNoError(c.b, command.Wait())
			testkit.RequireNoError(c.b, json.Unmarshal(outputs[index].Bytes(), &result))
			total.add(result)
		}
		return total
	}
}

func (r *loadResult) add(other loadResult) {
	for index, added := range other.Seconds {
		second := &r.Seconds[index]
		second.Latencies = append(second.Latencies, added.Latencies...)
		second.ErrorCount += added.ErrorCount
		second.DialCount += added.DialCount
		second.SocketCount += added.SocketCount
		second.CPUTime += added.CPUTime
	}
	r.DialDurations = append(r.DialDurations, other.DialDurations...)
	r.HeapBytes += other.HeapBytes
	r.LastError = max(r.LastError, other.LastError)
}

// computeQuantile returns a quantile of durations in milliseconds, or 0 if there is none.
func computeQuantile(durations []time.Duration, fraction float64) float64 {
	if len(durations) == 0 {
		return 0
	}
	slices.Sort(durations)
	return durations[int(fraction*float64(len(durations)-1))].Seconds() * 1000
}

// printSeconds does not use the log of the benchmark, which keeps only ten lines.
func (r *loadResult) printSeconds(clientCount int) {
	fmt.Println("second   calls  errors   p50_ms   p99_ms  handshakes  sockets/client  client_cores")
	for index, second := range r.Seconds {
		fmt.Printf("%6d %7d %7d %8.1f %8.1f %11d %15.1f %13.2f\n", index, len(second.Latencies), second.ErrorCount,
			computeQuantile(second.Latencies, 0.5), computeQuantile(second.Latencies, 0.99), second.DialCount,
			float64(second.SocketCount)/float64(clientCount), second.CPUTime.Seconds())
	}
	if r.LastError != "" {
		fmt.Println("one of the errors:", r.LastError)
	}
}

// summarizeSeconds returns the highest p99 of one second in milliseconds, and the number of failed calls.
func summarizeSeconds(seconds []loadSecond) (worstP99, errorCount float64) {
	for _, second := range seconds {
		worstP99 = max(worstP99, computeQuantile(second.Latencies, 0.99))
		errorCount += float64(second.ErrorCount)
	}
	return worstP99, errorCount
}
