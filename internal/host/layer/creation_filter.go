package layer

import (
	"sync"
	"time"

	"golang.org/x/sys/unix"
)

// admittedOpenTimeout is how long an open may take to return its descriptor once the gate has admitted it.
const admittedOpenTimeout = 50 * time.Millisecond

// creationFilter decides the opens for writing during a read-only switch. The kernel asks only after it has created
// the file, so a creation is admitted until the directories are flagged. Its file is then flagged as an open one.
type creationFilter struct {
	mutex       sync.Mutex
	isRejecting bool
	admittedAt  time.Time
}

func (c *creationFilter) getErrno(mayHaveCreated bool) unix.Errno {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if !mayHaveCreated || c.isRejecting {
		return unix.EPERM
	}
	c.admittedAt = time.Now()
	return 0
}

// startRejecting admits no more opens, and waits for those that it has admitted.
func (c *creationFilter) startRejecting() (hasAdmitted bool) {
	c.mutex.Lock()
	c.isRejecting = true
	c.mutex.Unlock()
	time.Sleep(time.Until(c.admittedAt.Add(admittedOpenTimeout)))
	return !c.admittedAt.IsZero()
}
