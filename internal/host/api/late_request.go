package api

import (
	"context"
	"errors"
	"net"

	"golang.org/x/sys/unix"

	"github.com/nuvola-labs/tine/internal/base/errcode"
)

// checkCallerConnected fails if the caller has closed its connection. net/http cancels ctx for that too, but only once
// another goroutine has read the socket, which may be after the call has committed.
func checkCallerConnected(ctx context.Context) error {
	socket, isKnown := ctx.Value(socketKey{}).(*net.UnixConn)
	if !isKnown {
		return nil
	}
	raw, err := socket.SyscallConn()
	descriptors := make([]unix.PollFd, 1)
	var pollErr error
	if err == nil {
		err = raw.Control(func(descriptor uintptr) {
			descriptors[0].Fd = int32(descriptor)
			for pollErr = unix.EINTR; errors.Is(pollErr, unix.EINTR); {
				_, pollErr = unix.Poll(descriptors, 0)
			}
		})
	}
	if err != nil || descriptors[0].Revents&unix.POLLHUP != 0 {
		return errcode.OutcomeUnknown.Errorf("the caller has closed its connection")
	}
	if pollErr != nil {
		return errcode.OutcomeUnknown.Errorf("poll the caller's connection: %w", pollErr)
	}
	return nil
}
