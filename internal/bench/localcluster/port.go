package localcluster

import (
	"fmt"
	"math/rand/v2"
	"net"
)

// Ports are reserved below the ephemeral ranges of Linux, gVisor and macOS, so that no outgoing connection takes the
// port of a stopped server.
const (
	firstReservedPort = 10_000
	reservedPortCount = 6_000
)

// permuteOffsets returns the order in which ports are tried. A test replaces it.
var permuteOffsets = rand.Perm

// Reservation excludes loopback TCP ports from every other reservation on the machine. It holds the UDP ports with
// the same numbers as locks, which the kernel releases if the process dies.
type Reservation struct {
	Address string // The address of the first port.
	locks   []net.PacketConn
}

// ReserveAddress returns a loopback address on which nothing listens.
func ReserveAddress() (Reservation, error) { return ReservePortRange(1) }

// ReservePortRange reserves portCount consecutive loopback ports on which nothing listens.
func ReservePortRange(portCount int) (reservation Reservation, err error) {
	addresses := make([]string, portCount)
	for _, offset := range permuteOffsets(reservedPortCount - portCount + 1) {
		for index := range addresses {
			addresses[index] = fmt.Sprintf("127.0.0.1:%d", firstReservedPort+offset+index)
		}
		if reservation, err = reserveAddresses(addresses...); err == nil {
			return reservation, nil
		}
	}
	return reservation,
		fmt.Errorf("no free port from %d to %d: %w", firstReservedPort, firstReservedPort+reservedPortCount-1, err)
}

func reserveAddresses(addresses ...string) (Reservation, error) {
	reservation := Reservation{Address: addresses[0]}
	for _, address := range addresses {
		if err := reservation.addAddress(address); err != nil {
			reservation.Release()
			return Reservation{}, err
		}
	}
	return reservation, nil
}

func (r *Reservation) addAddress(address string) error {
	lock, err := net.ListenPacket("udp", address)
	if err != nil {
		return fmt.Errorf("reserve %s, which another local cluster may be using: %w", address, err)
	}
	r.locks = append(r.locks, lock)
	listener, err := net.Listen("tcp", address)
	if err != nil {
		return err
	}
	return listener.Close()
}

// Release ends the reservation.
func (r Reservation) Release() {
	for _, lock := range r.locks {
		_ = lock.Close()
	}
}
