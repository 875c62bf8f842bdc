package gateway

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"strconv"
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

// selectClients returns the clients that match all filters. SKIPME overrides skipsCaller.
func (s *session) selectClients(filters []string, skipsCaller bool) ([]clientSnapshot, error) {
	const maxFilterCount = 8
	clients := s.server.listClients()
	for filterCount := 0; len(filters) > 0; filterCount++ {
		if len(filters) == 1 || filterCount == maxFilterCount {
			return nil, fmt.Errorf("syntax error, expected up to %d pairs of a filter and its value", maxFilterCount)
		}
		filter, value := strings.ToUpper(filters[0]), filters[1]
		if ids, idCount := parseClientIDs(filters[1:]); filter == "ID" && idCount > 0 {
			clients = slices.DeleteFunc(clients, func(client clientSnapshot) bool { return !ids[client.session.id] })
			filters = filters[1+idCount:]
			continue
		}
		filters = filters[2:]
		if filter == "SKIPME" && (strings.EqualFold(value, "yes") || strings.EqualFold(value, "no")) {
			skipsCaller = strings.EqualFold(value, "yes")
			continue
		}
		isExcluded, err := parseClientFilter(filter, value)
		if err != nil {
			return nil, err
		}
		clients = slices.DeleteFunc(clients, isExcluded)
	}
	isSkipped := func(client clientSnapshot) bool { return skipsCaller && client.session == s }
	return slices.DeleteFunc(clients, isSkipped), nil
}

// parseClientIDs returns the set of the numbers with which arguments begin, and the count of those arguments.
func parseClientIDs(arguments []string) (ids map[uint64]bool, idCount int) {
	ids = make(map[uint64]bool)
	for ; idCount < len(arguments); idCount++ {
		id, err := strconv.ParseUint(arguments[idCount], 10, 64)
		if err != nil {
			break
		}
		ids[id] = true
	}
	return ids, idCount
}

func parseClientFilter(filter, value string) (isExcluded func(clientSnapshot) bool, _ error) {
	switch number, err := strconv.ParseUint(value, 10, 64); {
	case filter == "ADDR":
		return func(client clientSnapshot) bool { return client.session.remoteAddress.String() != value }, nil
	case filter == "LADDR":
		return func(client clientSnapshot) bool { return client.session.localAddress.String() != value }, nil
	case filter == "USER":
		return func(client clientSnapshot) bool { return client.username != value }, nil
	case filter == "MAXAGE" && err == nil:
		return func(client clientSnapshot) bool {
			return uint64(time.Since(client.connectTime).Seconds()) < number
		}, nil
	case filter == "TYPE":
		return func(client clientSnapshot) bool {
			typeName, _ := client.getType()
			return !strings.EqualFold(value, typeName)
		}, nil
	default:
		return nil, fmt.Errorf("syntax error at %.64q %.64q, expected ID number..., ADDR ip:port, LADDR ip:port, "+
			"USER name, MAXAGE seconds, TYPE type or SKIPME yes|no", filter, value)
	}
}
