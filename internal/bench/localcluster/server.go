package localcluster

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"
	"os"
	"os/exec"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/korimo/quoreg/internal/platform/process"
)

const (
	pollInterval = 20 * time.Millisecond
	probeTimeout = 5 * time.Second
	waitTimeout  = 2 * time.Minute
	logTailBytes = 2 << 10
)

var probeClient = &http.Client{Timeout: probeTimeout, Transport: &http.Transport{DisableKeepAlives: true}}

// Server is a node or a gateway. It keeps its addresses and files across restarts. Different servers may be used
// concurrently.
type Server struct {
	Name          string // Such as "node-0" or "gateway-1".
	Address       string
	HTTPAddress   string // Serves /metrics, /livez and /readyz.
	DataDirectory string // Empty for a gateway.
	LogPath       string
	// Arguments, which begins with the program, and Environment may be changed before a Start.
	Arguments   []string
	Environment []string

	group *process.Group
	child atomic.Pointer[process.Child]
}

// Start starts the process, which must not be running, and returns without waiting for it.
func (s *Server) Start() error {
	if s.IsRunning() {
		return fmt.Errorf("start %s: already running with PID %d", s.Name, s.PID())
	}
	logFile, err := os.OpenFile(s.LogPath, os.O_WRONLY|os.O_CREATE|os.O_APPEND, 0o600)
	if err != nil {
		return err
	}
	defer logFile.Close()
	command := exec.Command(s.Arguments[0], s.Arguments[1:]...)
	command.Env, command.Stdout, command.Stderr = s.Environment, logFile, logFile
	child, err := s.group.Start(command)
	if err != nil {
		return fmt.Errorf("start %s: %w", s.Name, err)
	}
	s.child.Store(child)
	return nil
}

// IsRunning reports whether the process exists. It may be paused.
func (s *Server) IsRunning() bool {
	child := s.child.Load()
	return child != nil && !child.HasExited()
}

// PID returns the ID of the process that was started last.
func (s *Server) PID() int { return s.child.Load().PID() }

// Pause sends SIGSTOP and returns when every thread has stopped.
func (s *Server) Pause() error { return s.describeError(s.child.Load().Pause()) }

// Resume sends SIGCONT.
func (s *Server) Resume() error { return s.describeError(s.child.Load().Resume()) }

// Kill sends SIGKILL and waits for the exit. It fails if the process has exited before, so a crash is not overlooked.
func (s *Server) Kill() error {
	err := s.describeError(s.child.Load().Signal(syscall.SIGKILL))
	_ = s.child.Load().Wait() // The status is that of the signal.
	return err
}

// Terminate sends SIGTERM, waits for the exit, and fails unless the exit code is 0.
func (s *Server) Terminate() error { return s.describeError(s.child.Load().Terminate()) }

// WaitForExit blocks until the process has exited, and fails unless the exit code is 0.
func (s *Server) WaitForExit() error { return s.describeError(s.child.Load().Wait()) }

// Restart kills the process if it is running, starts it, and waits until it is live. A node then still has to recover.
func (s *Server) Restart(ctx context.Context) error {
	if s.IsRunning() {
		if err := s.Kill(); err != nil {
			return err
		}
	}
	if err := s.Start(); err != nil {
		return err
	}
	return s.WaitUntilLive(ctx)
}

// Wipe deletes the data directory of a node that is not running.
func (s *Server) Wipe() error {
	if s.IsRunning() {
		return fmt.Errorf("wipe %s: still running with PID %d", s.Name, s.PID())
	}
	return os.RemoveAll(s.DataDirectory)
}

// WaitUntilLive blocks until the process accepts connections.
func (s *Server) WaitUntilLive(ctx context.Context) error { return s.waitForEndpoint(ctx, "/livez") }

// WaitUntilReady blocks until the process serves operations.
func (s *Server) WaitUntilReady(ctx context.Context) error { return s.waitForEndpoint(ctx, "/readyz") }

func (s *Server) waitForEndpoint(ctx context.Context, path string) error {
	ctx, cancel := context.WithTimeout(ctx, waitTimeout)
	defer cancel()
	for {
		_, err := s.FetchHTTP(ctx, path)
		if !s.IsRunning() {
			return s.describeError(errors.Join(os.ErrProcessDone, s.child.Load().Wait()))
		}
		if err == nil {
			return nil
		}
		select {
		case <-ctx.Done():
			return s.describeError(fmt.Errorf("%w: %w", ctx.Err(), err))
		case <-time.After(pollInterval):
		}
	}
}

// FetchHTTP returns the body of path on HTTPAddress, or an error unless the status is 200.
func (s *Server) FetchHTTP(ctx context.Context, path string) (string, error) {
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, "http://"+s.HTTPAddress+path, nil)
	if err != nil {
		return "", err
	}
	response, err := probeClient.Do(request)
	if err != nil {
		return "", err
	}
	defer response.Body.Close()
	body, err := io.ReadAll(response.Body)
	if err == nil && response.StatusCode != http.StatusOK {
		err = fmt.Errorf("GET %s: %s: %s", path, response.Status, bytes.TrimSpace(body))
	}
	return string(body), err
}

// ReadLogTail returns the end of the log of all runs, for error messages.
func (s *Server) ReadLogTail() string {
	log, err := os.ReadFile(s.LogPath)
	if err != nil {
		return err.Error()
	}
	return string(bytes.TrimSpace(log[max(0, len(log)-logTailBytes):]))
}

func (s *Server) describeError(err error) error {
	if err == nil {
		return nil
	}
	return fmt.Errorf("%s at %s: %w; end of its log:\n%s", s.Name, s.Address, err, s.ReadLogTail())
}
