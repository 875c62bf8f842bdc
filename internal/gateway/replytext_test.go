package gateway

import (
	"strings"
	"testing"
	"time"
)

func TestF211ClientFilterTakesSeveralIDs(t *testing.T) {
	server := startServer(t, Config{})
	caller := connectClient(t, server)
	var ids []string
	for range 3 {
		ids = append(ids, strings.Trim(connectClient(t, server).RunCommand("CLIENT", "ID"), ":\r\n"))
	}
	for _, filters := range [][]string{{"ID", ids[0], ids[2]}, {"ID", ids[0], ids[2], ids[2], "TYPE", "normal"}} {
		actual := caller.RunCommand(append([]string{"CLIENT", "LIST"}, filters...)...)
		if strings.Count(actual, " addr=") != 2 || strings.Contains(actual, "id="+ids[1]+" ") {
			t.Errorf("CLIENT LIST %v = %q, expected those two clients", filters, actual)
		}
	}
	caller.SendBytes("CLIENT LIST ID\nCLIENT LIST ID x\nCLIENT KILL ID " + ids[0] + " x\n" +
		"CLIENT KILL ID " + ids[0] + " " + ids[1] + "\nCLIENT KILL ID " + ids[2] + " MAXAGE 1000\n")
	caller.ExpectReplies("-ERR syntax", "-ERR syntax", "-ERR syntax", ":2\r\n", ":0\r\n")
}

func TestF212ErrorTextSaysWhatItConcerns(t *testing.T) {
	backend := newHoldingBackend()
	client := connectClient(t, startServer(t, Config{Backend: backend, Timeout: time.Hour}))
	client.SendBytes("DEL unavailable a\n")
	backend.executeCall(<-backend.heldCalls)
	client.ExpectReplies("-UNKNOWNOUTCOME unavailable (this concerns only one name")
	client.SendBytes("SET unknown 1\nGET unknown\nPING\n")
	backend.executeCall(<-backend.heldCalls)
	client.ExpectReplies("-UNKNOWNOUTCOME unknown outcome\r\n",
		"-UNAVAILABLE unknown outcome (this concerns the write", "+PONG")
}
