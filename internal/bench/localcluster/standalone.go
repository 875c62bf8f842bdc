package localcluster

import "github.com/korimo/quoreg/internal/platform/process"

// NewServer returns a Server that belongs to no Cluster and runs in group. The caller sets its fields before Start.
func NewServer(group *process.Group) *Server { return &Server{group: group} }
