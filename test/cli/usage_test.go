package cli_test

import (
	"bufio"
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strings"
	"testing"

	"github.com/korimo/quoreg/internal/testing/testkit"
)

func TestUsageErrorNamesItsCause(t *testing.T) {
	t.Parallel()
	s := newShell(t)
	s.expectExit(0, "", "certs")
	for commandLine, expected := range map[string]string{
		"gte x":                               `did you mean`,
		"get":                                 `expected "<name>"`,
		"get x --seed 127.0.0.1:1":            `did you mean "--seeds"`,
		"get x --seeds localhost":             `invalid address "localhost": expected HOST:PORT`,
		"get x --seeds localhost:70000":       `port "70000"`,
		"get x --seeds http://localhost:7400": `expected HOST:PORT`,
		"get x --seeds :7400":                 `expected a specific host`,
		"get x --seeds ,":                     `expected at least one HOST:PORT`,
		"get x --timeout 5":                   `missing unit`,
		"get x --timeout 0s":                  `--timeout=0s`,
		"get x --tls-cert certs/client.crt":   `key=""`,
		"get " + strings.Repeat("x", 1025):    `name has 1025 bytes, expected 1 to 1024`,
		"put x -33.9":                         `precede an argument that begins with a hyphen by --`,
		"--seeds 127.0.0.1:1 get x":           `expected a command and then its flags`,
		"group add":                           `see quoreg group add --help`,
		"version --log-level loud":            `--log-level`,
		"completion ksh":                      `must be one of`,
		"certs root":                          `invalid certificate name "root"`,
		"certs node-../ca":                    `invalid certificate name`,
		"certs --hosts a:1":                   `--hosts: "a:1"`,
		"certs --valid-days 0":                `--valid-days=0`,
		"dev --groups 0":                      `--groups=0`,
		"node":                                `--data-dir`,

		"nodes --data-dir d --count 0":                          `--count=0`,
		"nodes --data-dir d --count 5 --listen 127.0.0.1:65533": `first port from 1 to 65531`,
	} {
		s.expectExit(2, expected, strings.Fields(commandLine)...)
	}
	for flags, expected := range map[string]string{
		"--max-memory-bytes 1,5GiB":           `invalid size "1,5GiB"`, // F33
		"--max-memory-bytes 0.5":              `invalid size "0.5"`,
		"--max-memory-bytes much":             `invalid size "much"`,
		"--max-memory-bytes 512":              `--max-memory-bytes=512: expected at least`,
		"--max-disk-bytes 1kb":                `--max-disk-bytes=1000: expected at least`,
		"--commit-interval 1h":                `--commit-interval=1h0m0s`,
		"--pprof":                             `--pprof needs --http`,
		"--listen :0":                         `--advertise`,
		"--listen :0 --advertise localhost:1": `or pass --insecure`,

		"--tls-cert certs/client.crt --tls-key certs/client.key --tls-ca certs/ca.crt": `has role client, expected node`,
		"--tls-cert certs/node.crt --tls-key certs/client.key --tls-ca certs/ca.crt":   `does not match`,
	} {
		s.withVariable("QUOREG_LISTEN=127.0.0.1:0").expectExit(2, expected,
			strings.Fields("node --data-dir d "+flags)...)
	}
	s.withVariable("QUOREG_SEEDS=localhost").expectExit(2, `QUOREG_SEEDS="localhost"`, "get", "x")
	s.withStdin(strings.Repeat("x", 1<<20+1)).expectExit(2, "the limit is 1048576", "put", "x", "-")
	s.expectExit(2, `--data-dir="d\r" begins or ends with white space`, "node", "--listen", "127.0.0.1:0", "--data-dir",
		"d\r")
	s.expectExit(2, "URI SAN", "get", "x", "--tls-cert=certs/ca.crt", "--tls-key=certs/ca.key", "--tls-ca=certs/ca.crt")
}

func TestErrorEscapesControlCharacters(t *testing.T) {
	t.Parallel()
	s := newShell(t)
	s.expectExit(2, "a\\x1b[2J\\r\n  b", "get", "x", "a\x1b[2J\r\nb")
	s.expectExit(1, `a\x1b[2J\r: no such file`, "restore", "a\x1b[2J\r")
}

func TestEnvironmentAndTLSFilesMayHaveWindowsEncoding(t *testing.T) {
	t.Parallel()
	s := newShell(t)
	s.withVariable("QUOREG_OUTPUT_DIR=tls\r").withVariable("QUOREG_VALID_DAYS=2\r").expectExit(0, "", "certs")
	for _, name := range []string{"ca.crt", "client.crt", "client.key"} {
		path := filepath.Join(s.directory, "tls", name)
		content, err := os.ReadFile(path)
		testkit.RequireNoError(t, err)
		testkit.RequireNoError(t,
			os.WriteFile(path, []byte("\ufeff"+strings.ReplaceAll(string(content), "\n", "\r\n")), 0o600))
	}
	s.withVariable("QUOREG_TLS_CA=tls/ca.crt\r").
		expectExit(3, "connection refused", "get", "x", "--tls-cert=tls/client.crt", "--tls-key=tls/client.key")
}

func TestTimeoutAppliesToSeedThatDoesNotReply(t *testing.T) {
	t.Parallel()
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	testkit.RequireNoError(t, err)
	defer listener.Close()
	seed := listener.Addr().String()
	newShell(t).expectExit(3, "--seeds="+seed+" answered within --timeout=10ms", "get", "x", "--seeds", seed,
		"--timeout=10ms")
}

func TestInitPrintsTheCauseOfItsFirstRetry(t *testing.T) {
	t.Parallel()
	command := newShell(t).newCommand("init", strings.Repeat(reservePorts(t, 1).Address+",", 5))
	stderr, err := command.StderrPipe()
	testkit.RequireNoError(t, err)
	testkit.RequireNoError(t, command.Start())
	line, err := bufio.NewReader(stderr).ReadString('\n')
	if !strings.HasPrefix(line, "Retrying") || !strings.Contains(line, "connection refused") {
		t.Errorf("first line of stderr = %q, %v; expected a retry and its cause", line, err)
	}
	testkit.RequireNoError(t, command.Process.Kill())
	_ = command.Wait() // It reports the signal.
}

func TestCompletionListsCommandsAndFlags(t *testing.T) {
	t.Parallel()
	s := newShell(t)
	s.withVariable("COMP_LINE=quoreg loo").expectOutput("lookup\n")
	s.withVariable("COMP_LINE=quoreg get --see").expectOutput("--seeds\n")
	s.expectOutput("complete -o default -C quoreg quoreg\n", "completion", "Bash")
}

func TestCertsKeepsTheAuthorityAndProtectsKeys(t *testing.T) {
	t.Parallel()
	s := newShell(t)
	readFile := func(name string) string {
		content, err := os.ReadFile(filepath.Join(s.directory, "certs", name))
		testkit.RequireNoError(t, err)
		return string(content)
	}
	s.expectExit(0, "", "certs", "--hosts", "Gateway.example, 192.0.2.1")
	previous := map[string]string{
		"ca.crt": readFile("ca.crt"), "admin.crt": readFile("admin.crt"), "node.crt": readFile("node.crt"),
	}
	s.expectExit(0, "", "certs", "Node", "client-dispatch")
	for name, content := range previous {
		if isRenewed := readFile(name) != content; isRenewed != (name == "node.crt") {
			t.Errorf("%s renewed = %v, expected only node.crt to be renewed", name, isRenewed)
		}
	}
	for _, name := range []string{"ca", "node", "gateway", "admin", "client", "client-dispatch"} {
		info, err := os.Stat(filepath.Join(s.directory, "certs", name+".key"))
		testkit.RequireNoError(t, err)
		if info.Mode().Perm() != 0o600 {
			t.Errorf("%s.key has mode %v, expected 0600", name, info.Mode())
		}
	}
	testkit.RequireNoError(t, os.Remove(filepath.Join(s.directory, "certs", "ca.key")))
	s.expectExit(1, "ca.key", "certs")
}

func TestClientPackageDoesNotLinkServerCode(t *testing.T) {
	t.Parallel()
	output, err := exec.Command("go", "list", "-deps", "github.com/korimo/quoreg").Output()
	testkit.RequireNoError(t, err)
	forbidden := regexp.MustCompile(`(?m)^(.*(prometheus|alecthomas/kong).*|net/http|` +
		`.*/quoreg/internal/(node|storage|gateway|admin|platform/metrics)(/.*)?)$`)
	if actual := forbidden.FindAllString(string(output), -1); len(actual) > 0 {
		t.Errorf("package quoreg links %q", actual)
	}
}
