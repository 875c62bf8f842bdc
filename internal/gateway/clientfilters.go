package gateway

import (
	"fmt"
	"slices"
	"strconv"
	"strings"
	"time"
)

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
