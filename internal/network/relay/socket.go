package relay

import (
	"errors"
	"fmt"
	"io/fs"
	"net"
	"os"
	"path/filepath"
	"syscall"

	"golang.org/x/sys/unix"

	"github.com/korimo/quoreg/internal/network/rawsocket"
	"github.com/korimo/quoreg/internal/network/transport"
	"github.com/korimo/quoreg/internal/platform"
)

// MaxSocketPathBytes is the longest path of a Unix socket on macOS. Linux allows 4 bytes more.
const MaxSocketPathBytes = 103

// writePollMilliseconds separates the attempts to write to a full socket, so that the transport can give up on it.
const writePollMilliseconds = 250

// splitConn is a connection between the relay and a node, with one Unix socket for each direction.
//
// Linux reports a Unix socket as writable each time that its peer has read from it, and Go polls every socket for that
// event. On a single socket, each message would therefore wake its sender as well as its receiver. Here the socket that
// is written to is not in Go's poller (journal/relay.md).
type splitConn struct {
	// UnixConn is used only for reading. The transport writes through SyscallConn.
	*net.UnixConn
	writer    *os.File
	rawWriter syscall.RawConn
}

// newSplitConn takes ownership of reader and of the socket writeDescriptor.
func newSplitConn(reader *net.UnixConn, writeDescriptor int) (net.Conn, error) {
	writer, rawWriter, err := rawsocket.NewUnpolledFile(writeDescriptor)
	if err != nil {
		return nil, errors.Join(err, reader.Close())
	}
	return &splitConn{UnixConn: reader, writer: writer, rawWriter: rawWriter}, nil
}

// splitRawConn reads from one socket and writes to another.
type splitRawConn struct {
	syscall.RawConn
	writer syscall.RawConn
}

// Write implements syscall.RawConn. While the socket is full, it blocks a thread.
func (c splitRawConn) Write(attempt func(descriptor uintptr) (isFinished bool)) error {
	if c.writer.Write(attempt) == nil { // It fails where it would have waited in the poller.
		return nil
	}
	return c.writer.Control(func(descriptor uintptr) {
		for !attempt(descriptor) {
			// The next attempt reports any error of the socket.
			_, _ = unix.Poll([]unix.PollFd{{Fd: int32(descriptor), Events: unix.POLLOUT}}, writePollMilliseconds)
		}
	})
}

// SyscallConn implements syscall.Conn.
func (c *splitConn) SyscallConn() (syscall.RawConn, error) {
	reader, err := c.UnixConn.SyscallConn()
	return splitRawConn{RawConn: reader, writer: c.rawWriter}, err
}

// Close also ends a write that waits.
func (c *splitConn) Close() error {
	// Either call fails only if the socket is already closed at one end.
	_ = c.rawWriter.Control(func(descriptor uintptr) { _ = syscall.Shutdown(int(descriptor), syscall.SHUT_RDWR) })
	return errors.Join(c.UnixConn.Close(), c.writer.Close())
}

// nodeListener accepts the connections of Dialer.
type nodeListener struct{ *net.UnixListener }

// PrepareSocketPath frees socketPath, and gives it a directory that only the user can open, because both ends trust
// each other. It replaces the directory of another user ID, whose mode only that user can change.
func PrepareSocketPath(socketPath string) error {
	if err := os.Remove(socketPath); err != nil && !errors.Is(err, fs.ErrNotExist) { // A killed relay leaves it.
		return err
	}
	directory := filepath.Dir(socketPath)
	if info, err := os.Stat(directory); err == nil && int(info.Sys().(*syscall.Stat_t).Uid) != os.Geteuid() {
		if err := os.Remove(directory); err != nil {
			return err
		}
	}
	if err := os.MkdirAll(directory, 0o700); err != nil {
		return err
	}
	return os.Chmod(directory, 0o700)
}

func listenForNodes(socketPath string) (net.Listener, error) {
	if err := PrepareSocketPath(socketPath); err != nil {
		return nil, err
	}
	listener, err := net.ListenUnix("unix", &net.UnixAddr{Name: socketPath})
	return nodeListener{listener}, err
}

// Accept sends the node one end of a new pair of sockets for the requests. The accepted socket carries the replies.
// It does not wait for the node, which may be paused.
func (l nodeListener) Accept() (net.Conn, error) {
	accepted, err := l.AcceptUnix()
	if err != nil {
		return nil, err
	}
	pair, err := syscall.Socketpair(syscall.AF_UNIX, syscall.SOCK_STREAM, 0)
	if err != nil {
		return nil, errors.Join(os.NewSyscallError("socketpair", err), accepted.Close())
	}
	defer syscall.Close(pair[1])
	if _, _, err := accepted.WriteMsgUnix([]byte{0}, syscall.UnixRights(pair[1]), nil); err != nil {
		return nil, errors.Join(err, accepted.Close(), syscall.Close(pair[0]))
	}
	return newSplitConn(accepted, pair[0])
}

// Dialer is the platform.Network on which a Link reaches a Server. An address is the path of the Server's socket.
type Dialer struct{}

// Dial implements platform.Network.
func (Dialer) Dial(socketPath string, handler platform.Handler) platform.Conn {
	return transport.Connect(func() (net.Conn, error) { return dialRelay(socketPath) }, handler)
}

func dialRelay(socketPath string) (net.Conn, error) {
	dialed, err := net.DialUnix("unix", nil, &net.UnixAddr{Name: socketPath})
	if err != nil {
		return nil, err
	}
	defer dialed.Close() // This removes the socket from Go's poller, while its duplicate stays open.
	raw, err := dialed.SyscallConn()
	if err != nil {
		return nil, err
	}
	reader, err := receiveSocket(dialed)
	if err != nil {
		return nil, err
	}
	var duplicate int
	controlErr := raw.Control(func(descriptor uintptr) { duplicate, err = syscall.Dup(int(descriptor)) })
	if err := errors.Join(controlErr, err); err != nil {
		return nil, errors.Join(err, reader.Close())
	}
	return newSplitConn(reader.(*net.UnixConn), duplicate)
}

// receiveSocket returns the socket that nodeListener.Accept has sent.
func receiveSocket(conn *net.UnixConn) (net.Conn, error) {
	const descriptorBytes = 4
	control := make([]byte, syscall.CmsgSpace(descriptorBytes))
	_, controlBytes, _, _, err := conn.ReadMsgUnix(make([]byte, 1), control)
	if err != nil {
		return nil, err
	}
	var descriptors []int
	messages, err := syscall.ParseSocketControlMessage(control[:controlBytes])
	if len(messages) == 1 {
		descriptors, err = syscall.ParseUnixRights(&messages[0])
	}
	if len(descriptors) != 1 { // The kernel drops the descriptor if the process is at its limit.
		return nil, errors.Join(fmt.Errorf("received %d descriptors from the relay, expected 1", len(descriptors)), err)
	}
	file := os.NewFile(uintptr(descriptors[0]), "relay socket")
	defer file.Close()
	return net.FileConn(file)
}
