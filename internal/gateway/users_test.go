package gateway

import (
	"strings"
	"testing"

	"github.com/korimo/quoreg/internal/gateway/acl"
	"github.com/korimo/quoreg/internal/gateway/resp"
	"github.com/korimo/quoreg/internal/gateway/resp/resptest"
	"github.com/korimo/quoreg/internal/testing/testkit"
)

const testUsers = `
user reader on >password ~driver/* +@read
user writer on >password ~driver/*/position +@write
user operator on >password allkeys +@all
`

func parsePassword(t testing.TB, password string) *acl.Users {
	users, err := acl.ParsePassword(password)
	testkit.RequireNoError(t, err)
	return users
}

func parseUsers(t testing.TB, text string) *acl.Users {
	users, err := acl.ParseUsers(text)
	testkit.RequireNoError(t, err)
	return users
}

func connectUser(t *testing.T, server *Server, username string) *resptest.Client {
	client := connectClient(t, server)
	client.SendBytes("AUTH " + username + " password\n")
	client.ExpectReplies(resp.OK)
	return client
}

func TestRights(t *testing.T) {
	checkPipeline(t, Config{Users: parseUsers(t, testUsers)}, []exchange{
		{"AUTH password", "-WRONGPASS "},
		{"AUTH operator password", resp.OK},
		{"SET rider/1 private", resp.OK},

		{"AUTH writer password", resp.OK},
		{"SET driver/1/position 1", resp.OK},
		{"SET driver/1/assignment 1", `-NOPERM User writer has no permissions to access the key "driver/1/assignment"`},
		{"QUOREG.SETAT rider/1 1700000000000000 1", "-NOPERM "},
		{"QUOREG.DELAT rider/1 1700000000000000", "-NOPERM "},
		{"DEL driver/1/position rider/1", "-NOPERM "},
		{"GET driver/1/position",
			"-NOPERM User writer has no permissions to run the 'get' command, which needs +@read"},
		{"SCAN 0", "-NOPERM "},
		{"DBSIZE", "-NOPERM "},
		{"PING", "+PONG"},

		{"AUTH reader password", resp.OK},
		{"GET driver/1/position", resptest.EncodeBulk("1")},
		{"MGET driver/1/position rider/1", "-NOPERM "},
		{"STRLEN rider/1", "-NOPERM "},
		{"SCAN 0", "*2\r\n$1\r\n0\r\n*1\r\n" + resptest.EncodeBulk("driver/1/position")},
		{"SET driver/1 1", "-NOPERM "},
		{"MSET driver/1 1", "-NOPERM "},
		{"UNLINK driver/1", "-NOPERM "},
		{"QUOREG.CREATE driver/1", "-NOPERM "},
		{"QUOREG.SETAT driver/1 1700000000000000 1", "-NOPERM "},
		{"QUOREG.DELAT driver/1 1700000000000000", "-NOPERM "},
		{"SLOWLOG LEN", "-NOPERM "},
		{"CLIENT LIST", "-NOPERM "},
		{"CLIENT KILL ID 1", "-NOPERM "},
		{"AUTH operator wrong", "-WRONGPASS "},
		{"GET rider/1", "-NOPERM "},

		{"RESET", "+RESET\r\n"},
		{"GET driver/1/position", "-NOAUTH "},
	})
}

func TestChangedUsersApplyToOpenConnections(t *testing.T) {
	server := startServer(t, Config{Users: parseUsers(t, testUsers)})
	reader, writer := connectUser(t, server, "reader"), connectUser(t, server, "writer")
	operator, unauthenticated := connectUser(t, server, "operator"), connectClient(t, server)
	unauthenticated.RunCommand("PING")
	server.SetUsers(parseUsers(t, "user reader on >next ~rider/* +@read\nuser operator off >password allkeys +@all"))
	writer.ExpectEOF()
	operator.ExpectEOF()
	reader.SendBytes("GET rider/1\nGET driver/1\n")
	reader.ExpectReplies("$-1\r\n", "-NOPERM ")
	unauthenticated.SendBytes("AUTH reader password\nAUTH reader next\n")
	unauthenticated.ExpectReplies("-WRONGPASS ", resp.OK)
}

func TestClientListAndKill(t *testing.T) {
	server := startServer(t, Config{Users: parseUsers(t, testUsers)})
	reader, writer := connectUser(t, server, "reader"), connectUser(t, server, "writer")
	operator := connectUser(t, server, "operator")
	reader.RunCommand("CLIENT", "SETNAME", "report")
	list := operator.RunCommand("CLIENT", "LIST")
	if strings.Count(list, " user=") != 3 || !strings.Contains(list, " name=report ") {
		t.Errorf("CLIENT LIST = %q, expected 3 clients, one of them with name=report", list)
	}
	operator.SendBytes("CLIENT KILL ID x\nCLIENT KILL 127.0.0.1:1\nCLIENT KILL USER reader ID 2\n" +
		"CLIENT KILL USER operator\nCLIENT KILL user reader\nCLIENT KILL " + writer.LocalAddr().String() + "\n" +
		"CLIENT KILL ID 3 SKIPME no\n")
	operator.ExpectReplies("-ERR syntax error", "-ERR No such client", ":0", ":0", ":1", resp.OK, ":1")
	for _, client := range []*resptest.Client{reader, writer, operator} {
		client.ExpectEOF()
	}
}

func TestF117EverySpellingOfASubcommandNeedsItsRight(t *testing.T) {
	users := parseUsers(t, "user default on nopass +@all -@admin -command|info -cluster|slots")
	checkPipeline(t, Config{Users: users}, []exchange{
		{"SLOWLOG re\u017fet", "-NOPERM "},
		{"COMMAND \u0131nfo get", "-NOPERM "},
		{"CLUSTER \u017flots", "-NOPERM "},
		{"CLIENT \u212aill ID 1", "-NOPERM "},
	})
}

func TestF123PatternsAreThoseOfValkey(t *testing.T) {
	checkPipeline(t, Config{Users: parseUsers(t, "user default on nopass +@all %W~a* ~b\u3000*")}, []exchange{
		{"EXISTS a1", ":0"},
		{"STRLEN a1", ":0"},
		{"TYPE a1", "+none"},
		{"GET a1", "-NOPERM "},
		{"TTL a1", "-NOPERM "},
		{"EXISTS c1", "-NOPERM "},
		{"GET b\u30001", "$-1"},
		{"GET b", "-NOPERM "},
	})
}

func TestF123OneSelectorMustPermitAllNames(t *testing.T) {
	users := parseUsers(t, "user default on nopass (+mget +del ~a*) (+mget +del ~b*)")
	checkPipeline(t, Config{Users: users}, []exchange{
		{"DEL a1 a2", ":0"},
		{"DEL b1 b2", ":0"},
		{"DEL a1 b1", `-NOPERM User default has no permissions to access the key "b1"`},
		{"MGET b1 a1", "-NOPERM "},
	})
}
