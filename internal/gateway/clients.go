package gateway

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/korimo/quoreg/internal/gateway/resp"
)

const maxClientAttributeBytes = 1024

// clientAttribute is the index of a text with which a client describes itself.
type clientAttribute int

const (
	clientName clientAttribute = iota
	clientLibraryName
	clientLibraryVersion
)

var clientAttributeNames = [...]string{"name", "lib-name", "lib-ver"}

// clientIdentity is the part of a session that other connections read. session.identityMutex guards it.
type clientIdentity struct {
	username    string    // username is empty while the connection is unauthenticated.
	connectTime time.Time // connectTime is zero before startSession.
	version     resp.Version
	attributes  [len(clientAttributeNames)]string

	channelCount, patternCount int
}

func (i *clientIdentity) isSubscribed() bool { return i.channelCount+i.patternCount > 0 }

// getType returns the type and the flag of the client in CLIENT LIST.
func (i *clientIdentity) getType() (name, flag string) {
	if i.isSubscribed() {
		return "pubsub", "P"
	}
	return "normal", "N"
}

// clientSnapshot is a copy of the identity of session.
type clientSnapshot struct {
	clientIdentity
	session *session
}

func (s *session) updateIdentity(update func(*clientIdentity)) {
	s.identityMutex.Lock()
	defer s.identityMutex.Unlock()
	update(&s.identity)
}

func (s *session) getSnapshot() clientSnapshot {
	s.identityMutex.Lock()
	defer s.identityMutex.Unlock()
	return clientSnapshot{s.identity, s}
}

// listClients returns the connections that have a session, in ascending order of ID.
func (s *Server) listClients() (clients []clientSnapshot) {
	for _, connection := range s.listConnections() {
		if client := connection.session.getSnapshot(); !client.connectTime.IsZero() {
			clients = append(clients, client)
		}
	}
	slices.SortFunc(clients, func(left, right clientSnapshot) int {
		return cmp.Compare(left.session.id, right.session.id)
	})
	return clients
}

func encodeClients(version resp.Version, clients ...clientSnapshot) []byte {
	var text strings.Builder
	for _, client := range clients {
		_, flag := client.getType()
		fmt.Fprintf(&text, "id=%d addr=%s laddr=%s name=%s age=%d flags=%s db=0 sub=%d psub=%d user=%s resp=%d "+
			"lib-name=%s lib-ver=%s\n",
			client.session.id, client.session.remoteAddress, client.session.localAddress,
			client.attributes[clientName], time.Since(client.connectTime)/time.Second, flag,
			client.channelCount, client.patternCount, client.username, client.version,
			client.attributes[clientLibraryName], client.attributes[clientLibraryVersion])
	}
	return version.AppendText(nil, text.String())
}

// isBlockingSubcommand identifies the subcommands that must run as a blocking task. The reply to CLIENT LIST can have
// 50,000 lines, and CLUSTER INFO asks the nodes.
func isBlockingSubcommand(spec *commandSpec, arguments []string) bool {
	return (spec.name == "client" && strings.EqualFold(arguments[0], "LIST")) ||
		(spec.name == "cluster" && strings.EqualFold(arguments[0], "INFO"))
}

// handleClient refuses CLIENT TRACKING and CLIENT REPLY. A client that took either as accepted would cache stale values
// or misalign its replies.
func (s *session) handleClient(arguments []string) ([]byte, error) {
	switch subcommand, options := strings.ToLower(arguments[0]), arguments[1:]; {
	case subcommand == "setname" && len(options) == 1:
		return []byte(resp.OK), s.setClientAttribute(clientName, options[0])
	case subcommand == "getname" && len(options) == 0:
		if name := s.getSnapshot().attributes[clientName]; name != "" {
			return resp.AppendBulk(nil, name), nil
		}
		return s.version.AppendNull(nil), nil
	case subcommand == "setinfo" && len(options) == 2:
		if index := slices.Index(clientAttributeNames[:], strings.ToLower(options[0])); index > int(clientName) {
			return []byte(resp.OK), s.setClientAttribute(clientAttribute(index), options[1])
		}
		return []byte(resp.OK), nil
	case subcommand == "id" && len(options) == 0:
		return resp.AppendInteger(nil, int(s.id)), nil
	case subcommand == "info" && len(options) == 0:
		return encodeClients(s.version, s.getSnapshot()), nil
	case subcommand == "list":
		clients, err := s.selectClients(options, false)
		return encodeClients(s.version, clients...), err
	case subcommand == "kill" && len(options) == 1:
		killedCount, err := s.killClients([]string{"ADDR", options[0]})
		if killedCount == 0 {
			return nil, codedError("ERR No such client")
		}
		return []byte(resp.OK), err
	case subcommand == "kill" && len(options) > 1:
		killedCount, err := s.killClients(options)
		return resp.AppendInteger(nil, killedCount), err
	case subcommand == "tracking":
		return nil, errors.New("CLIENT TRACKING is not supported: a cached value is not linearizable; " +
			"disable the client's cache (in rueidis, DisableCache: true)")
	default:
		return nil, newSubcommandError(arguments,
			"CLIENT ID, INFO, GETNAME, SETNAME name, SETINFO attribute value, LIST [filter...] or KILL filter...")
	}
}

func (s *session) setClientAttribute(attribute clientAttribute, value string) error {
	isForbidden := func(character rune) bool { return character <= ' ' || character > '~' }
	if len(value) > maxClientAttributeBytes || strings.ContainsFunc(value, isForbidden) {
		return fmt.Errorf("invalid client %s %.64q, expected at most %d printable ASCII characters without spaces",
			clientAttributeNames[attribute], value, maxClientAttributeBytes)
	}
	s.updateIdentity(func(identity *clientIdentity) { identity.attributes[attribute] = value })
	return nil
}

func (s *session) killClients(filters []string) (killedCount int, _ error) {
	clients, err := s.selectClients(filters, true)
	if err != nil {
		return 0, err
	}
	for _, client := range clients {
		if client.session == s {
			s.isQuitting = true
		} else {
			client.session.abortConnection()
		}
	}
	s.server.config.Logger.Info("connections killed", "address", s.remoteAddress.String(), "user", s.user.Name,
		"filters", fmt.Sprintf("%.256s", strings.Join(filters, " ")), "connection_count", len(clients))
	return len(clients), nil
}
