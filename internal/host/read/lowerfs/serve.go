package lowerfs

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"sync"
	"sync/atomic"
	"time"

	"github.com/hanwen/go-fuse/v2/fuse"

	"github.com/nuvola-labs/tine/internal/host/read/lowerfs/fusedev"
)

const (
	// maxHandlerCount bounds the requests that wait for the store at once. Further ones wait in the kernel.
	maxHandlerCount = 4096
	// maxIdleHandlerCount is how many goroutines wait for a request when there is none.
	maxIdleHandlerCount = 8
)

// server feeds requests to go-fuse's protocol layer. Each goroutine reads a request and handles it itself, after making
// sure that another one is left to read.
type server struct {
	queue    *fusedev.Queue
	protocol *fuse.ProtocolServer
	fail     context.CancelCauseFunc

	handlers                sync.WaitGroup
	handlerCount, idleCount atomic.Int32
	// isStopping suppresses failures, which may come from the worker's shutdown. The next worker gets those requests.
	isStopping func() bool
}

// serveDevice handles requests until ctx ends or the connection is aborted.
func (f *Filesystem) serveDevice(ctx context.Context, isStopping func() bool) error {
	queue, err := f.connection.OpenQueue()
	if err != nil {
		return err
	}
	ctx, fail := context.WithCancelCause(ctx)
	h := &handler{fuse.NewDefaultRawFileSystem(), f}
	protocol := fuse.NewProtocolServer(h, &fuse.MountOptions{
		Name: "tine", Logger: slog.NewLogLogger(f.logger.Handler(), slog.LevelWarn),
	})
	s := &server{queue: queue, fail: fail, isStopping: isStopping, protocol: protocol}
	s.startHandler()
	<-ctx.Done()
	f.callers.stop()
	err = queue.Interrupt()
	closed := make(chan error, 1)
	go func() {
		s.handlers.Wait()
		closed <- queue.Close()
	}()
	select {
	case closeErr := <-closed:
		err = errors.Join(err, closeErr)
	case <-f.populator.abandoned: // A handler runs a task that ends only once the next worker serves.
		time.Sleep(drainTimeout)
	}
	return errors.Join(context.Cause(ctx), err)
}

func (s *server) startHandler() {
	s.handlerCount.Add(1)
	s.idleCount.Add(1)
	s.handlers.Go(func() {
		defer s.handlerCount.Add(-1)
		var request fusedev.Request
		for {
			if err := s.queue.Receive(&request); err != nil {
				s.fail(fmt.Errorf("read a FUSE request: %w", err))
				return
			}
			if s.idleCount.Add(-1) == 0 && s.handlerCount.Load() < maxHandlerCount {
				s.startHandler()
			}
			if err := s.queue.Handle(&request, s.protocol, s.isStopping); err != nil {
				s.fail(fmt.Errorf("reply to a FUSE request: %w", err))
				return
			}
			if !s.becomeIdle() {
				return
			}
		}
	})
}

// becomeIdle reports whether the calling goroutine is needed for another request.
func (s *server) becomeIdle() bool {
	for {
		count := s.idleCount.Load()
		if count >= maxIdleHandlerCount {
			return false
		}
		if s.idleCount.CompareAndSwap(count, count+1) {
			return true
		}
	}
}
