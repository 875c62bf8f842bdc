package gateway

import (
	"errors"
	"maps"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/korimo/quoreg/internal/gateway/fairshare"
	"github.com/korimo/quoreg/internal/protocol/register"
)

// The reasons of error replies.
const (
	reasonOverloaded = iota
	reasonUnavailable
	reasonUnknownOutcome
	reasonQuota
	reasonNoSpace
	reasonExpired
	reasonPermission
	reasonOther
	reasonCount
)

// RefusalReasons holds the names of the elements of UserStats.RefusalCounts.
var RefusalReasons = [reasonCount]string{
	"overloaded", "unavailable", "unknown_outcome", "quota", "no_space", "expired", "permission", "other",
}

// UserStats holds the cumulative counters of one user.
type UserStats struct {
	// ReadCount and WriteCount count the names of answered commands, including those that have failed.
	ReadCount, WriteCount    uint64
	ReceivedBytes, SentBytes uint64
	// WaitTime is the sum of the times for which connections have waited for their share of the gateway.
	WaitTime      time.Duration
	RefusalCounts [reasonCount]uint64
}

// userAccount is the state that all connections of one user share.
type userAccount struct {
	share                                           fairshare.User
	readCount, writeCount, receivedBytes, sentBytes atomic.Uint64
	waitTime                                        atomic.Int64
	refusalCounts                                   [reasonCount]atomic.Uint64
}

// countOperations takes the numbers of one batch, of which one is usually 0.
func (a *userAccount) countOperations(readCount, writeCount int) {
	if readCount > 0 {
		a.readCount.Add(uint64(readCount))
	}
	if writeCount > 0 {
		a.writeCount.Add(uint64(writeCount))
	}
}

// countRefusal takes the text of an error reply, which starts with its code, and its cause.
func (a *userAccount) countRefusal(text string, cause error) {
	reason := reasonOther
	switch code, _, _ := strings.Cut(text, " "); {
	case code == "UNKNOWNOUTCOME":
		reason = reasonUnknownOutcome
	case code == "QUOTA":
		reason = reasonQuota
	case errors.Is(cause, register.ErrNoSpace):
		reason = reasonNoSpace
	case code == "OVERLOADED":
		reason = reasonOverloaded
	case code == "UNAVAILABLE":
		reason = reasonUnavailable
	case code == "EXPIRED":
		reason = reasonExpired
	case code == "NOPERM", code == "NOAUTH", code == "WRONGPASS":
		reason = reasonPermission
	}
	a.refusalCounts[reason].Add(1)
}

// accountTable holds the account of each current user that has authenticated. The empty name is for the connections
// that have not.
type accountTable struct {
	mutex    sync.Mutex
	accounts map[string]*userAccount
}

func (t *accountTable) getAccount(username string) *userAccount {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if t.accounts[username] == nil {
		t.accounts[username] = new(userAccount)
	}
	return t.accounts[username]
}

func (t *accountTable) removeAccounts(isRemoved func(username string) bool) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	maps.DeleteFunc(t.accounts, func(username string, _ *userAccount) bool { return isRemoved(username) })
}

func (t *accountTable) takeSnapshot() map[string]UserStats {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	snapshot := make(map[string]UserStats, len(t.accounts))
	for username, account := range t.accounts {
		stats := UserStats{
			ReadCount: account.readCount.Load(), WriteCount: account.writeCount.Load(),
			ReceivedBytes: account.receivedBytes.Load(), SentBytes: account.sentBytes.Load(),
			WaitTime: time.Duration(account.waitTime.Load()),
		}
		for reason := range stats.RefusalCounts {
			stats.RefusalCounts[reason] = account.refusalCounts[reason].Load()
		}
		snapshot[username] = stats
	}
	return snapshot
}
