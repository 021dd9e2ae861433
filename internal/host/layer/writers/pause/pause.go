// Package pause stops the threads of processes with ptrace, while a read-only switch or a full inode table makes their
// writes fail.
//
// A stop can shorten a system call, so nothing may use it on a job that is to go on undisturbed. The kernel resumes the
// threads if this process dies.
package pause

import (
	"os"
	"strconv"
	"sync"
	"time"

	"golang.org/x/sys/unix"

	"github.com/nuvola-labs/tine/internal/linux/fd"
)

const (
	// maxDuration is when a pause ends by itself.
	maxDuration  = 10 * time.Second
	pollInterval = 100 * time.Microsecond
	// stopTimeout is for how long Settle waits for a thread, which cannot stop while its open or its I/O is pending.
	stopTimeout = time.Millisecond
)

// Pause is one interval in which writers are held. A goroutine owns its state, because ptrace belongs to one thread.
type Pause struct {
	threads map[int]*thread
	settled chan struct{}
	// Resume closes resuming, and waits for the goroutine to close resumed.
	resuming, resumed chan struct{}
	resumeOnce        sync.Once
}

// Start begins a pause of the processes pids. Each of their threads is stopped once it runs, unless it has a tracer.
func Start(pids []int) *Pause {
	p := &Pause{
		threads: map[int]*thread{},
		settled: make(chan struct{}), resuming: make(chan struct{}), resumed: make(chan struct{}),
	}
	go fd.RunOnDisposableThread(func() error { //nolint:errcheck // This function returns nil.
		p.run(pids)
		return nil
	})
	return p
}

// Settle returns when the writers that are known have stopped.
func (p *Pause) Settle() {
	select {
	case <-p.settled:
	case <-p.resumed:
	}
}

// Resume ends the pause. It is idempotent.
func (p *Pause) Resume() {
	p.resumeOnce.Do(func() { close(p.resuming) })
	<-p.resumed
}

func (p *Pause) run(pids []int) {
	for _, pid := range pids {
		p.watchProcess(pid)
	}
	for deadline := time.Now().Add(maxDuration); !isClosed(p.resuming) && time.Now().Before(deadline); sleep() {
		if p.stopWriters() {
			select {
			case p.settled <- struct{}{}:
			default:
			}
		}
	}
	isDetached := p.detachStopped()
	close(p.resumed)
	// A thread that was still in a system call stops at its end, and must not keep an EINTR from the interrupt.
	for deadline := time.Now().Add(maxDuration); !isDetached && time.Now().Before(deadline); sleep() {
		isDetached = p.detachStopped()
	}
}

func (p *Pause) watchProcess(pid int) {
	names, _ := fd.ReadNamesAt(unix.AT_FDCWD, "/proc/"+strconv.Itoa(pid)+"/task") // The process may have exited.
	for _, name := range names {
		if tid, err := strconv.Atoi(name); err == nil && p.threads[tid] == nil {
			p.threads[tid] = &thread{id: tid, switchCounts: readStatus(tid).switchCounts}
		}
	}
}

// stopWriters reports whether no thread is expected to stop soon.
func (p *Pause) stopWriters() (isSettled bool) {
	isSettled = true
	for _, current := range p.threads {
		if current.state == stateWatched {
			p.interruptIfActive(current)
		}
		current.poll()
		if current.state == stateInterrupted && time.Since(current.interruptedAt) < stopTimeout {
			isSettled = false
		}
	}
	return isSettled
}

// interruptIfActive leaves a sleeping thread alone, because restarting its system call would extend its timeout.
func (p *Pause) interruptIfActive(current *thread) {
	status := readStatus(current.id)
	switch {
	case status.pid == 0 || status.pid == os.Getpid():
		current.state = stateIgnored
	case status.isRingWorker: // It stops only between requests, and has none once their submitter has stopped.
		current.state = stateIgnored
		p.watchProcess(status.pid)
	case status.isSleeping && status.switchCounts == current.switchCounts:
	case current.interrupt() == nil:
	case readStatus(current.id).isTracedByDaemon(): // Another pause has it, and may end first.
	default:
		current.state = stateIgnored
	}
}

// detachStopped reports whether no tracee remains.
func (p *Pause) detachStopped() (isDetached bool) {
	isDetached = true
	for _, current := range p.threads {
		current.poll()
		current.detach()
		isDetached = isDetached && current.state != stateInterrupted
	}
	return isDetached
}

// sleep avoids Go's timers, which round a short sleep up to a millisecond.
func sleep() {
	interval := unix.NsecToTimespec(int64(pollInterval))
	_ = unix.Nanosleep(&interval, nil) // An interrupted sleep is long enough.
}

func isClosed(channel chan struct{}) bool {
	select {
	case <-channel:
		return true
	default:
		return false
	}
}
