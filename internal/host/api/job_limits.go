package api

import (
	"net"
	"net/http"
	"sync/atomic"

	"golang.org/x/sync/semaphore"

	"github.com/nuvola-labs/tine/api/tinev1/tinev1connect"
	"github.com/nuvola-labs/tine/internal/protocol/wire"
)

// These keep one job from using up the daemon's descriptors and memory.
const (
	maxJobConnectionCount = 64
	// maxJobIdleConnectionCount leaves the other connections to running calls.
	maxJobIdleConnectionCount = 16
	// maxJobStreamCount applies to each HTTP/2 connection.
	maxJobStreamCount = 16
	// maxLargeCallCount bounds the running calls of each of largeProcedures.
	maxLargeCallCount = 4
	// maxSmallRequestBytes has room for every string of the other procedures at its limit, with JSON's escapes.
	maxSmallRequestBytes = 80 << 10
)

// largeProcedures need memory in proportion to the job's files.
var largeProcedures = []string{
	tinev1connect.HostServiceGetStatusProcedure, tinev1connect.HostServiceDiffProcedure,
	tinev1connect.HostServiceStreamPatchProcedure, tinev1connect.HostServiceListCheckpointsProcedure,
	tinev1connect.HostServiceListDirectoryProcedure, tinev1connect.HostServiceStreamFileProcedure,
	tinev1connect.HostServiceFindSearchCandidatesProcedure,
}

// newJobServer is newSocketServer with the limits of a control socket, except for maxJobConnectionCount.
func newJobServer(handler http.Handler) *http.Server {
	slots := map[string]*semaphore.Weighted{}
	for _, procedure := range largeProcedures {
		slots[procedure] = semaphore.NewWeighted(maxLargeCallCount)
	}
	smallHandler := wire.LimitRequestBytes(handler, maxSmallRequestBytes)
	var connectionCount atomic.Int64
	server := newSocketServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		if connectionCount.Load() > maxJobIdleConnectionCount {
			writer.Header().Set("Connection", "close")
		}
		running := slots[request.URL.Path]
		if running == nil {
			smallHandler.ServeHTTP(writer, request)
		} else if running.Acquire(request.Context(), 1) == nil {
			defer running.Release(1)
			handler.ServeHTTP(writer, request)
		}
	}))
	server.HTTP2.MaxConcurrentStreams = maxJobStreamCount
	server.ConnState = func(_ net.Conn, state http.ConnState) {
		switch state {
		case http.StateNew:
			connectionCount.Add(1)
		case http.StateClosed, http.StateHijacked:
			connectionCount.Add(-1)
		}
	}
	return server
}
