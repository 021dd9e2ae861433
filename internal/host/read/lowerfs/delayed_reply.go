package lowerfs

import (
	"sync"
	"sync/atomic"
	"time"

	"github.com/nuvola-labs/tine/internal/base/tick"
)

const (
	// A task that has made no progress for progressCheckPeriod is waiting for the store or for another request.
	// The checks of all tasks are aligned to it, because each separate timer wakes a thread twice.
	progressCheckPeriod = 4 * time.Millisecond
	// maxReplyDelay bounds the wait for a task that does make progress.
	maxReplyDelay = 40 * time.Millisecond
)

// delayedReply holds back the reply to a request while the task that the request started makes progress.
//
// A job reads cached files faster than a task caches them. With an earlier reply it overtakes the task, and then sends
// two requests for each file, which on a slow machine delay both further.
type delayedReply struct {
	hasProgressed atomic.Bool
	deadline      time.Time

	// mutex guards the fields below, and is held during write, which is nil after its call and after cancel.
	mutex sync.Mutex
	write func()
	timer *time.Timer
}

// delayReply returns a delayedReply that calls write at most once. The caller cancels it.
func delayReply(write func()) *delayedReply {
	r := &delayedReply{write: write, deadline: time.Now().Add(maxReplyDelay)}
	r.recordProgress() // The first period can be arbitrarily short.
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.timer = time.AfterFunc(tick.GetDelay(progressCheckPeriod), r.checkProgress)
	return r
}

func (r *delayedReply) recordProgress() { r.hasProgressed.Store(true) }

func (r *delayedReply) checkProgress() {
	if !r.hasProgressed.Swap(false) || !time.Now().Before(r.deadline) {
		r.send()
		return
	}
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if r.write != nil {
		r.timer.Reset(tick.GetDelay(progressCheckPeriod))
	}
}

// send ends the delay.
func (r *delayedReply) send() {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if r.write != nil {
		r.write()
		r.write = nil
	}
}

// cancel returns once write is not running, and can no longer be called.
func (r *delayedReply) cancel() {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.write = nil
	r.timer.Stop()
}
