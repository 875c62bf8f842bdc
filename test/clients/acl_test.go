//go:build clients

package clients

import (
	"crypto/tls"
	"net"
	"os"
	"path/filepath"
	"strconv"
	"strings"
	"testing"

	"github.com/korimo/quoreg/internal/bench/localcluster"
	"github.com/korimo/quoreg/internal/gateway/resp/resptest"
	"github.com/korimo/quoreg/internal/testing/testkit"
)

func TestF71SavedUsersFileGivesTheRightsOfValkey(t *testing.T) {
	path, address := filepath.Join(t.TempDir(), "users.acl"), reserveAddress(t)
	testkit.RequireNoError(t, os.WriteFile(path, nil, 0o600))
	host, port, _ := net.SplitHostPort(address)
	startListener(t, address, toolDirectory+"/bin/valkey-server",
		"--bind", host, "--port", port, "--save", "", "--aclfile", path)
	valkey := resptest.Dial(t, address)
	userRules := []string{
		"%R~driver/* +@all", "%W~driver/* %R~rider/* +@read +@write +@connection", "~* +@all -@dangerous",
		"~* +@all -del -client|setname -flushall", "~* +get +client|list", "~* +@string -@slow &*",
		"~driver/* +@read (~rider/* +set)", "~* +@all -@admin +slowlog|len",
	}
	for index, rules := range userRules {
		valkey.RunCommand(strings.Fields("ACL SETUSER " + strconv.Itoa(index) + " on >secret " + rules)...)
	}
	expectTexts(t, valkey.RunCommand("ACL", "SAVE"), "+OK")

	cluster := localcluster.StartForTest(t, localcluster.Options{
		GatewayCount: 1, TLS: true, GatewayFlags: []string{"--users-file", path},
	})
	dialGateway := func(config *tls.Config) *resptest.Client {
		conn, err := tls.Dial("tcp", cluster.Gateways[0].Address, config)
		testkit.RequireNoError(t, err)
		return resptest.NewClient(t, conn)
	}
	// The saved default user has the rule nopass, which only a certificate with a role can use.
	expectTexts(t, dialGateway(cluster.GatewayTLS).RunCommand("PING"), "+PONG")
	gateway := dialGateway(&tls.Config{RootCAs: cluster.GatewayTLS.RootCAs})
	gateway.SendBytes("PING\nAUTH default any\n")
	gateway.ExpectReplies("-NOAUTH", "-WRONGPASS")
	for index, rules := range userRules {
		for _, client := range []*resptest.Client{valkey, gateway} {
			expectTexts(t, client.RunCommand("AUTH", strconv.Itoa(index), "secret"), "+OK")
		}
		for command := range strings.SplitSeq("GET driver/1,GET rider/1,SET driver/1 1,SET rider/1 1,DEL driver/1,"+
			"UNLINK driver/1,MGET driver/1 rider/1,MSET driver/1 1,SCAN 0,DBSIZE,PING,INFO,ROLE,TIME,CLIENT LIST,"+
			"SETEX driver/1 900 1,PSETEX rider/1 900000 1,SET rider/1 1 EX 900,SET rider/1 1 EX 0,TTL driver/1,"+
			"PTTL rider/1,EXPIRETIME driver/1,PEXPIRETIME rider/1,"+
			"CLIENT SETNAME x,CLIENT ID,CONFIG GET save,SLOWLOG LEN,SLOWLOG RESET,COMMAND COUNT,HELLO 2", ",") {
			arguments := strings.Fields(command)
			actual, expected := gateway.RunCommand(arguments...), valkey.RunCommand(arguments...)
			if strings.HasPrefix(actual, "-NOPERM") != strings.HasPrefix(expected, "-NOPERM") {
				t.Errorf("%s with the rules %q = %.80q, expected %.80q", command, rules, actual, expected)
			}
		}
	}
}
