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
	username    string    // It is empty while the connection is unauthenticated.
	connectTime time.Time // It is zero before startSession.
	version     resp.Version
	attributes  [len(clientAttributeNames)]string
}

// clientSnapshot is a copy of the identity of connection.
type clientSnapshot struct {
	clientIdentity
	connection *connection
}

func (c *connection) updateIdentity(update func(*clientIdentity)) {
	c.identityMutex.Lock()
	defer c.identityMutex.Unlock()
	update(&c.identity)
}

func (c *connection) getSnapshot() clientSnapshot {
	c.identityMutex.Lock()
	defer c.identityMutex.Unlock()
	return clientSnapshot{c.identity, c}
}

// listClients returns the connections that have a session, in ascending order of ID.
func (s *Server) listClients() (clients []clientSnapshot) {
	connections := s.listConnections()
	slices.SortFunc(connections, func(left, right *connection) int { return cmp.Compare(left.id, right.id) })
	for _, connection := range connections {
		if client := connection.getSnapshot(); !client.connectTime.IsZero() {
			clients = append(clients, client)
		}
	}
	return clients
}

func (c *connection) encodeClients(clients ...clientSnapshot) []byte {
	var text strings.Builder
	for _, client := range clients {
		fmt.Fprintf(&text,
			"id=%d addr=%s laddr=%s name=%s age=%d flags=N db=0 user=%s resp=%d lib-name=%s lib-ver=%s\n",
			client.connection.id, client.connection.remoteAddress, client.connection.localAddress,
			client.attributes[clientName], time.Since(client.connectTime)/time.Second, client.username, client.version,
			client.attributes[clientLibraryName], client.attributes[clientLibraryVersion])
	}
	return c.version.AppendText(nil, text.String())
}

// isClientList identifies the one subcommand that must run as a blocking task: its reply can have 50,000 lines.
func isClientList(spec *commandSpec, arguments []string) bool {
	return spec.name == "client" && strings.EqualFold(arguments[0], "LIST")
}

// handleClient refuses CLIENT TRACKING and CLIENT REPLY. A client that took either as accepted would cache stale values
// or misalign its replies.
func (c *connection) handleClient(arguments []string) ([]byte, error) {
	switch subcommand, options := strings.ToLower(arguments[0]), arguments[1:]; {
	case subcommand == "setname" && len(options) == 1:
		return []byte(resp.OK), c.setClientAttribute(clientName, options[0])
	case subcommand == "getname" && len(options) == 0:
		if name := c.getSnapshot().attributes[clientName]; name != "" {
			return resp.AppendBulk(nil, name), nil
		}
		return c.version.AppendNull(nil), nil
	case subcommand == "setinfo" && len(options) == 2:
		if index := slices.Index(clientAttributeNames[:], strings.ToLower(options[0])); index > int(clientName) {
			return []byte(resp.OK), c.setClientAttribute(clientAttribute(index), options[1])
		}
		return []byte(resp.OK), nil
	case subcommand == "id" && len(options) == 0:
		return resp.AppendInteger(nil, int(c.id)), nil
	case subcommand == "info" && len(options) == 0:
		return c.encodeClients(c.getSnapshot()), nil
	case subcommand == "list":
		clients, err := c.selectClients(options, false)
		return c.encodeClients(clients...), err
	case subcommand == "kill" && len(options) == 1:
		killedCount, err := c.killClients([]string{"ADDR", options[0]})
		if killedCount == 0 {
			return nil, codedError("ERR No such client")
		}
		return []byte(resp.OK), err
	case subcommand == "kill" && len(options) > 1:
		killedCount, err := c.killClients(options)
		return resp.AppendInteger(nil, killedCount), err
	case subcommand == "tracking":
		return nil, errors.New("CLIENT TRACKING is not supported: a cached value is not linearizable; " +
			"disable the client's cache (in rueidis, DisableCache: true)")
	default:
		return nil, newSubcommandError(arguments,
			"CLIENT ID, INFO, GETNAME, SETNAME name, SETINFO attribute value, LIST [filter...] or KILL filter...")
	}
}

func (c *connection) setClientAttribute(attribute clientAttribute, value string) error {
	isForbidden := func(character rune) bool { return character <= ' ' || character > '~' }
	if len(value) > maxClientAttributeBytes || strings.ContainsFunc(value, isForbidden) {
		return fmt.Errorf("invalid client %s %.64q, expected at most %d printable ASCII characters without spaces",
			clientAttributeNames[attribute], value, maxClientAttributeBytes)
	}
	c.updateIdentity(func(identity *clientIdentity) { identity.attributes[attribute] = value })
	return nil
}

func (c *connection) killClients(filters []string) (killedCount int, _ error) {
	clients, err := c.selectClients(filters, true)
	if err != nil {
		return 0, err
	}
	for _, client := range clients {
		if client.connection == c {
			c.isQuitting = true
		} else {
			client.connection.abort()
		}
	}
	c.server.config.Logger.Info("connections killed", "address", c.remoteAddress.String(), "user", c.user.Name,
		"filters", fmt.Sprintf("%.256s", strings.Join(filters, " ")), "connection_count", len(clients))
	return len(clients), nil
}

// selectClients returns the clients that match all filters. SKIPME overrides skipsCaller.
func (c *connection) selectClients(filters []string, skipsCaller bool) ([]clientSnapshot, error) {
	const maxFilterCount = 8
	if len(filters)%2 != 0 || len(filters) > 2*maxFilterCount {
		return nil, fmt.Errorf("syntax error, expected up to %d pairs of a filter and its value", maxFilterCount)
	}
	clients := c.server.listClients()
	for pair := range slices.Chunk(filters, 2) {
		filter, value := strings.ToUpper(pair[0]), pair[1]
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
	isSkipped := func(client clientSnapshot) bool { return skipsCaller && client.connection == c }
	return slices.DeleteFunc(clients, isSkipped), nil
}

func parseClientFilter(filter, value string) (isExcluded func(clientSnapshot) bool, _ error) {
	switch number, err := strconv.ParseUint(value, 10, 64); {
	case filter == "ID" && err == nil:
		return func(client clientSnapshot) bool { return client.connection.id != number }, nil
	case filter == "ADDR":
		return func(client clientSnapshot) bool { return client.connection.remoteAddress.String() != value }, nil
	case filter == "LADDR":
		return func(client clientSnapshot) bool { return client.connection.localAddress.String() != value }, nil
	case filter == "USER":
		return func(client clientSnapshot) bool { return client.username != value }, nil
	case filter == "MAXAGE" && err == nil:
		return func(client clientSnapshot) bool {
			return uint64(time.Since(client.connectTime).Seconds()) < number
		}, nil
	case filter == "TYPE":
		return func(clientSnapshot) bool { return !strings.EqualFold(value, "normal") }, nil
	default:
		return nil, fmt.Errorf("syntax error at %.64q %.64q, expected ID number, ADDR ip:port, LADDR ip:port, "+
			"USER name, MAXAGE seconds, TYPE type or SKIPME yes|no", filter, value)
	}
}
