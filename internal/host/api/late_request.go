package api

import (
	"context"
	"errors"
	"net"
	"net/http"
	"strconv"
	"time"

	"golang.org/x/sys/unix"

	"github.com/nuvola-labs/tine/internal/errcode"
)

// A request waits in its socket while the worker is paused or restarts. Its caller may meanwhile repeat the request id
// on another host, and take a rejection there as final. Such a request must not count as a new use of that id.

// sendTimeHeader is when the caller sent the request, in nanoseconds of Unix time.
const sendTimeHeader = "Tine-Send-Time-Ns"

// getSendTime returns the time in sendTimeHeader, with a monotonic reading, or the present time if that is earlier.
func getSendTime(header http.Header) time.Time {
	now := time.Now()
	nanoseconds, err := strconv.ParseInt(header.Get(sendTimeHeader), 10, 64)
	if err != nil {
		return now
	}
	return now.Add(min(time.Unix(0, nanoseconds).Sub(now), 0))
}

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
