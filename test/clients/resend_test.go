//go:build clients

package clients

import (
	"bytes"
	"fmt"
	"net"
	"regexp"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/redis/go-redis/v9"
	"github.com/redis/rueidis"

	"github.com/korimo/quoreg/internal/testing/testkit"
)

// olderValue is the value of the SET whose reply is lost. The scripts in testdata send it too.
const olderValue, newerValue = "older", "newer"

var olderWritePattern = regexp.MustCompile(`(\S+)\r\n\$5\r\n` + olderValue + `\r\n`)

// overwritingProxy replaces the reply to the first SET of each name: it stores newerValue and closes the connection.
type overwritingProxy struct {
	t         *testing.T
	address   string
	gateway   *redis.Client
	lostNames sync.Map
}

func startOverwritingProxy(t *testing.T) *overwritingProxy {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	testkit.RequireNoError(t, err)
	proxy := &overwritingProxy{t: t, address: listener.Addr().String()}
	proxy.gateway = redis.NewClient(&redis.Options{Addr: startGateway(t, "--advertise", proxy.address)})
	t.Cleanup(func() { _, _ = listener.Close(), proxy.gateway.Close() })
	go func() {
		for client, err := listener.Accept(); err == nil; client, err = listener.Accept() {
			go proxy.forwardConnection(client)
		}
	}()
	return proxy
}

// copyWhile copies each read for which shouldForward returns true, and closes destination at the first other one.
func copyWhile(destination, source net.Conn, shouldForward func(data []byte) bool) {
	defer destination.Close()
	for buffer := make([]byte, 64<<10); ; {
		byteCount, err := source.Read(buffer)
		if err != nil || !shouldForward(buffer[:byteCount]) {
			return
		}
		_, _ = destination.Write(buffer[:byteCount]) // After an error, the opposite direction closes source.
	}
}

func (p *overwritingProxy) forwardConnection(client net.Conn) {
	gateway, err := net.Dial("tcp", p.gateway.Options().Addr)
	if err != nil {
		client.Close()
		return
	}
	var lostName atomic.Pointer[string]
	go copyWhile(gateway, client, func(request []byte) bool {
		if match := olderWritePattern.FindStringSubmatch(string(request)); match != nil {
			if _, isResend := p.lostNames.LoadOrStore(match[1], true); !isResend {
				lostName.Store(&match[1])
			}
		}
		return true
	})
	copyWhile(client, gateway, func(reply []byte) bool {
		name := lostName.Load()
		if name == nil || !bytes.Contains(reply, []byte("+OK")) {
			return true
		}
		if err := p.gateway.Set(p.t.Context(), *name, newerValue, 0).Err(); err != nil {
			p.t.Errorf("SET %s %s: %v", *name, newerValue, err)
		}
		return false
	})
}

// clientCase selects how a library sends one SET. isDocumented applies the settings of docs/gateway.md.
type clientCase struct {
	library, mode            string
	isPipeline, isDocumented bool
}

// writeAndReconnect sets name to olderValue, ignores the result, and returns once the same client can read name.
func (c clientCase) writeAndReconnect(t *testing.T, address, name string) {
	arguments := []string{c.library, c.mode, fmt.Sprint(c.isPipeline), fmt.Sprint(c.isDocumented), address, name}
	switch c.library {
	case "go-redis":
		c.writeWithGoRedis(t, address, name)
	case "rueidis":
		c.writeWithRueidis(t, address, name)
	case "redis-py":
		runProgram(t, "", append([]string{pythonPath, "testdata/write_and_reconnect.py"}, arguments...)...)
	default:
		script := copyNodeScript(t, "testdata/write_and_reconnect.mjs")
		runProgram(t, "", append([]string{"node", script}, arguments...)...)
	}
}

func (c clientCase) writeWithGoRedis(t *testing.T, address, name string) {
	options := &redis.UniversalOptions{Addrs: []string{address}, IsClusterMode: c.mode == "cluster"}
	if c.isDocumented {
		options.MaxRetries, options.MaxRedirects = -1, -1
	}
	client := redis.NewUniversalClient(options)
	defer client.Close()
	if c.isPipeline {
		pipeline := client.Pipeline()
		pipeline.Set(t.Context(), name, olderValue, 0)
		_, _ = pipeline.Exec(t.Context())
	} else {
		client.Set(t.Context(), name, olderValue, 0)
	}
	testkit.WaitUntil(t, "go-redis reads", func() bool { return client.Get(t.Context(), name).Err() == nil })
}

func (c clientCase) writeWithRueidis(t *testing.T, address, name string) {
	client, err := rueidis.NewClient(rueidis.ClientOption{
		InitAddress: []string{address}, DisableCache: true, ForceSingleClient: c.mode != "cluster",
	})
	testkit.RequireNoError(t, err)
	defer client.Close()
	if command := client.B().Set().Key(name).Value(olderValue).Build(); c.isPipeline {
		client.DoMulti(t.Context(), command)
	} else {
		client.Do(t.Context(), command)
	}
	testkit.WaitUntil(t, "rueidis reads", func() bool {
		return client.Do(t.Context(), client.B().Get().Key(name).Build()).Error() == nil
	})
}

func TestF52DocumentedSettingsNeverResendAfterLostReply(t *testing.T) {
	proxy := startOverwritingProxy(t)
	expectValue := func(testCase clientCase, expected string) {
		name := fmt.Sprintf("%s/%s/pipeline=%t/documented=%t",
			testCase.library, testCase.mode, testCase.isPipeline, testCase.isDocumented)
		t.Run(name, func(t *testing.T) {
			testCase.writeAndReconnect(t, proxy.address, name)
			if actual, err := proxy.gateway.Get(t.Context(), name).Result(); actual != expected {
				t.Errorf("GET = %q, %v, expected %q", actual, err, expected)
			}
		})
	}
	for _, mode := range []string{"standalone", "cluster"} {
		for _, library := range append([]string{"rueidis"}, libraries...) {
			for _, isPipeline := range []bool{false, true} {
				expected := newerValue
				if library == "redis-py" && mode == "cluster" && isPipeline {
					expected = olderValue // No setting prevents this resend, as docs/gateway.md says.
				}
				expectValue(clientCase{library, mode, isPipeline, true}, expected)
			}
		}
		for _, library := range []string{"go-redis", "redis-py", "ioredis"} { // Their defaults resend.
			expectValue(clientCase{library: library, mode: mode}, olderValue)
		}
	}
}
