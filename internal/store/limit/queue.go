package limit

import (
	"container/list"
	"time"

	"github.com/nuvola-labs/tine/internal/store"
)

// classPolicies gives each class its weight, which is a minimum share of weight/31 of the cost that is sent,
// and its share of queueingDelay.
var classPolicies = [store.ClassCount]struct{ weight, delayShare float64 }{
	store.ClassDemandRead:  {weight: 16, delayShare: 1},
	store.ClassSmallUpload: {weight: 8, delayShare: 1},
	store.ClassLargeUpload: {weight: 4, delayShare: 0.5},
	store.ClassCacheLoad:   {weight: 2, delayShare: 0.5},
	store.ClassCollection:  {weight: 1, delayShare: 0.25},
}

// request is one call, first in the queue and then in flight. The Limiter's mutex guards it.
type request struct {
	operation store.Operation
	class     store.Class
	mount     string
	cost      float64

	createdAt time.Time
	// admitted is closed when the request may be sent, and the three fields below are set then.
	admitted       chan struct{}
	sentAt         time.Time
	costAtSend     float64
	wasQueueServed bool
	// element is the request's entry in its mountQueue, or nil once it has left the queue.
	element *list.Element
}

// queue orders the waiting requests: by start-time fair queueing among classes, round-robin among the mounts of
// a class, and first in, first out within a mount.
type queue struct {
	classes [store.ClassCount]classQueue
	// virtualTime is the start tag of the last request that was sent.
	virtualTime float64
	length      int
}

type classQueue struct {
	// rotation holds a *mountQueue for each entry of mounts, in the order of their turns.
	rotation list.List
	mounts   map[string]*mountQueue
	startTag float64
	length   int
}

type mountQueue struct {
	requests list.List
	element  *list.Element
}

func (q *queue) push(r *request) {
	class := &q.classes[r.class]
	if class.length == 0 {
		class.startTag = max(class.startTag, q.virtualTime) // An idle class accumulates no share.
		class.mounts = map[string]*mountQueue{}
	}
	mount := class.mounts[r.mount]
	if mount == nil {
		mount = &mountQueue{}
		mount.element = class.rotation.PushBack(mount)
		class.mounts[r.mount] = mount
	}
	r.element = mount.requests.PushBack(r)
	class.length++
	q.length++
}

func (q *queue) remove(r *request) {
	class := &q.classes[r.class]
	mount := class.mounts[r.mount]
	mount.requests.Remove(r.element)
	r.element = nil
	if mount.requests.Len() == 0 {
		class.rotation.Remove(mount.element)
		delete(class.mounts, r.mount)
	}
	class.length--
	q.length--
}

// pop removes the next request of the classes that canSend accepts. It returns nil if they have none.
func (q *queue) pop(canSend func(store.Class) bool) *request {
	var next *classQueue
	for index := range q.classes {
		class := &q.classes[index]
		if class.length > 0 && (next == nil || class.startTag < next.startTag) && canSend(store.Class(index)) {
			next = class
		}
	}
	if next == nil {
		return nil
	}
	r := next.getHead()
	next.rotation.MoveToBack(next.rotation.Front())
	q.remove(r)
	q.virtualTime = max(q.virtualTime, next.startTag)
	next.startTag += r.cost / classPolicies[r.class].weight
	return r
}

// getHead returns the next request of a class that is not empty.
func (c *classQueue) getHead() *request {
	return c.rotation.Front().Value.(*mountQueue).requests.Front().Value.(*request)
}
