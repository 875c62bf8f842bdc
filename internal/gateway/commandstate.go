package gateway

import (
	"cmp"
	"sync/atomic"

	"github.com/korimo/quoreg/internal/gateway/acl"
)

// commandState is the state that the commands of all connections of a Server share.
type commandState struct {
	users                  atomic.Pointer[acl.Users]
	nameCounter            nameCounter
	slowLog                slowLog
	commandCounters        [commandSpecCount]commandCounters
	permissionRefusalCount atomic.Uint64
	supersededWriteCount   atomic.Uint64
	expiredWriteCount      atomic.Uint64
}

func (s *commandState) configureCommands(config *Config) {
	s.users.Store(cmp.Or(config.Users, acl.NewOpenUsers()))
	s.nameCounter.backend, s.nameCounter.timeout = config.Backend, config.Timeout
	s.slowLog.threshold = cmp.Or(config.SlowLogThreshold, DefaultSlowLogThreshold)
}
