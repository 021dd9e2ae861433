package caller

import (
	"errors"
	"net"
	"time"

	"golang.org/x/sys/unix"
)

// tickDuration is the unit of the times in /proc, on every architecture that Go supports.
const tickDuration = 10 * time.Millisecond

// Peer is the process that opened a connection.
type Peer struct {
	Identity Identity
	// ProcessID is 0 if this process's PID namespace lacks the peer.
	ProcessID int
	// acceptTicks is when NewPeer ran. A process that started later has reused ProcessID.
	acceptTicks uint64
}

// NewPeer describes the peer of a connection that has just been accepted.
func NewPeer(connection *net.UnixConn) (Peer, error) {
	var now unix.Timespec
	identity, identityErr := Identify(connection)
	processID, processErr := GetProcessID(connection)
	err := errors.Join(identityErr, processErr, unix.ClockGettime(unix.CLOCK_BOOTTIME, &now))
	return Peer{Identity: identity, ProcessID: processID, acceptTicks: uint64(now.Nano() / int64(tickDuration))}, err
}

// FindProcess returns nil unless the peer still runs, and /proc shows it under its ProcessID.
func (p Peer) FindProcess() *Process {
	found := getObserver()
	_, stat, err := readStat(p.ProcessID)
	if err != nil || found.Namespaces == "" || stat.Starttime > p.acceptTicks || stat.State == "Z" {
		return nil
	}
	found.ID = p.ProcessID
	found.StartTicks = stat.Starttime
	return &found
}

// IsVisible reports whether FindProcess finds the peer.
func (p Peer) IsVisible() bool { return p.FindProcess() != nil }
