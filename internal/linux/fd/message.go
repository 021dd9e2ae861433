package fd

import (
	"encoding/json"
	"errors"
	"io"
	"os"

	"golang.org/x/sys/unix"
)

const (
	// MaxMessageDescriptorCount is the kernel's limit for one message, SCM_MAX_FD.
	MaxMessageDescriptorCount = 253
	maxMessageBytes           = 128 << 10
)

// ErrDescriptorsDropped means that a message has lost descriptors, because its receiver has too many open.
var ErrDescriptorsDropped = errors.New("cannot receive descriptors; raise the limit of `ulimit -n`")

// CloseAll is Close for each of descriptors.
func CloseAll(descriptors []int) {
	for _, descriptor := range descriptors {
		Close(descriptor)
	}
}

// SendMessage sends value as JSON, with descriptors, on a Unix socket. Unless that has the type SOCK_SEQPACKET, it
// carries only one short message.
func SendMessage(socket int, value any, descriptors ...int) error {
	text, err := json.Marshal(value)
	if err != nil {
		return err
	}
	var control []byte
	if len(descriptors) > 0 {
		control = unix.UnixRights(descriptors...)
	}
	return os.NewSyscallError("sendmsg",
		Retry(func() error { return unix.Sendmsg(socket, text, control, nil, unix.MSG_NOSIGNAL) }))
}

// ReceiveMessage reads what SendMessage has sent into value. It returns io.EOF once the sender has closed the socket.
func ReceiveMessage(socket int, value any) (descriptors []int, err error) {
	text := make([]byte, maxMessageBytes)
	control := make([]byte, unix.CmsgSpace(MaxMessageDescriptorCount*4))
	var textLength, controlLength, flags int
	err = Retry(func() (err error) {
		textLength, controlLength, flags, _, err = unix.Recvmsg(socket, text, control, unix.MSG_CMSG_CLOEXEC)
		return err
	})
	if err != nil {
		return nil, os.NewSyscallError("recvmsg", err)
	}
	messages, _ := unix.ParseSocketControlMessage(control[:controlLength]) // The kernel has written it.
	for _, message := range messages {
		rights, _ := unix.ParseUnixRights(&message) // Other kinds of message have none.
		descriptors = append(descriptors, rights...)
	}
	switch {
	case flags&unix.MSG_CTRUNC != 0:
		err = ErrDescriptorsDropped
	case textLength == 0:
		err = io.EOF
	default:
		err = json.Unmarshal(text[:textLength], value)
	}
	if err != nil {
		CloseAll(descriptors)
		return nil, err
	}
	return descriptors, nil
}
