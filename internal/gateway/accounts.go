package gateway

import (
	"sync"

	"github.com/korimo/quoreg/internal/gateway/fairshare"
)

// userAccount is the state that all connections of one user share.
type userAccount struct {
	share fairshare.User
}

// accountTable holds the account of each user that has authenticated. The empty name is for the connections that
// have not.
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
