package supervisor

import (
	"encoding/json"
	"errors"
	"fmt"
	"net"
	"os"
	"time"

	"golang.org/x/sys/unix"
)

// The supervisor outlives upgrades, so a worker must understand every earlier protocolVersion that it may replace.
const (
	// Version 2 passes kept listeners, on which a worker of version 1 would never accept.
	protocolVersion = 2
	// startupVariable is the environment variable that holds a startupParameters as JSON.
	startupVariable = "TINE_SUPERVISOR"

	heartbeatInterval = 100 * time.Millisecond
	maxMessageBytes   = 32 << 10
)

// Descriptors that a worker inherits. Listeners follow in the order of startupParameters.ListenerNames and KeptNames.
const (
	controlDescriptor = 3 + iota
	deviceDescriptor
	inodeTableDescriptor
	firstListenerDescriptor
)

type startupParameters struct {
	Version       int      `json:"version"`
	DataDirectory string   `json:"data_directory"`
	MountPoint    string   `json:"mount_point"`
	ListenerNames []string `json:"listener_names"`
	KeptNames     []string `json:"kept_names,omitempty"`
	Generation    int      `json:"generation"`
	UpgradeError  string   `json:"upgrade_error,omitempty"`
	InstalledPath string   `json:"installed_path,omitempty"`
	IsTemporary   bool     `json:"is_temporary,omitempty"`
}

type messageKind string

const (
	heartbeatMessage messageKind = "heartbeat"
	readyMessage     messageKind = "ready"
	// listenerMessage carries the descriptor of a listener to keep.
	listenerMessage messageKind = "listener"
	// upgradeMessage is the only kind to which the supervisor replies.
	upgradeMessage messageKind = "upgrade"
)

// message is one packet on the control socket. Path is bytes because a path need not be UTF-8.
type message struct {
	Kind  messageKind `json:"kind"`
	Path  []byte      `json:"path,omitempty"`
	Name  string      `json:"name,omitempty"`
	Error string      `json:"error,omitempty"`
	// KeepsDeadline, in a heartbeat, confirms that the worker needs no help from the Enforcer.
	KeepsDeadline bool `json:"keeps_deadline,omitempty"`

	// file is the descriptor that was received with the packet, or nil.
	file *os.File
}

// controlSocket is one end of the SOCK_SEQPACKET pair between the supervisor and a worker.
type controlSocket struct {
	*net.UnixConn
	buffer []byte
}

// newControlSocket takes ownership of descriptor.
func newControlSocket(descriptor int) (*controlSocket, error) {
	file := os.NewFile(uintptr(descriptor), "supervisor-control")
	defer func() { _ = file.Close() }()
	conn, err := net.FileConn(file)
	if err != nil {
		return nil, err
	}
	socket, ok := conn.(*net.UnixConn)
	if !ok {
		return nil, errors.Join(fmt.Errorf("descriptor %d is not a Unix socket", descriptor), conn.Close())
	}
	return &controlSocket{UnixConn: socket, buffer: make([]byte, maxMessageBytes)}, nil
}

// send is safe for concurrent use.
func (s *controlSocket) send(m message, descriptors ...int) error {
	packet, err := json.Marshal(m)
	if err != nil {
		return err
	}
	var rights []byte
	if len(descriptors) > 0 {
		rights = unix.UnixRights(descriptors...)
	}
	_, _, err = s.WriteMsgUnix(packet, rights, nil)
	return err
}

// receive is not safe for concurrent use.
func (s *controlSocket) receive() (message, error) {
	var m message
	rights := make([]byte, unix.CmsgSpace(4))
	length, rightsLength, _, _, err := s.ReadMsgUnix(s.buffer, rights)
	if err != nil {
		return m, err
	}
	// The kernel omits a descriptor that this process has no room for.
	if controls, _ := unix.ParseSocketControlMessage(rights[:rightsLength]); len(controls) > 0 {
		if descriptors, _ := unix.ParseUnixRights(&controls[0]); len(descriptors) > 0 {
			m.file = os.NewFile(uintptr(descriptors[0]), "worker-listener")
		}
	}
	err = json.Unmarshal(s.buffer[:length], &m)
	return m, err
}
