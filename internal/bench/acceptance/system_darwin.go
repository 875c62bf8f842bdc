package acceptance

import "errors"

// Config.Validate refuses macOS, which has neither access to another process's sockets nor processor affinity.

func attachDropFilter(int) error { return errors.ErrUnsupported }

func detachDropFilter(int) error { return errors.ErrUnsupported }

func visitNetworkSockets(int, map[string]bool, func(int) error) error { return errors.ErrUnsupported }

func runOnHalfOfCores([]int, func() error) error { return errors.ErrUnsupported }
