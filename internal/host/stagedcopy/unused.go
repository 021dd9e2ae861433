package stagedcopy

import (
	"time"

	"github.com/nuvola-labs/tine/api/controlv1"
	"github.com/nuvola-labs/tine/internal/format/pack"
	"github.com/nuvola-labs/tine/internal/protocol/contract"
)

// unusedTimeout is how long the copies of a failed call stay for its next try.
const unusedTimeout = 10 * time.Second

// beginCall keeps the copies of packs until endCall.
func (c *Copier) beginCall(packs []*controlv1.Pack) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	for _, staged := range packs {
		c.callCounts[contract.DecodePackID(staged.GetId())]++
	}
}

// endCall follows beginCall. After a success, only the catalog releases the copies of packs.
func (c *Copier) endCall(packs []*controlv1.Pack, hasSucceeded bool) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	for _, staged := range packs {
		id := contract.DecodePackID(staged.GetId())
		c.callCounts[id]--
		if c.callCounts[id] == 0 {
			delete(c.callCounts, id)
		}
		if hasSucceeded {
			delete(c.unusedSince, id)
		} else if _, isUnused := c.unusedSince[id]; isUnused {
			c.unusedSince[id] = time.Now()
		}
	}
}

// markUnused precedes the write of a copy, which may outlast the calls that wait for it.
func (c *Copier) markUnused(id pack.ID) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.unusedSince[id] = time.Now()
}

func (c *Copier) deleteUnusedCopies() {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	for id, since := range c.unusedSince {
		if c.callCounts[id] == 0 && time.Since(since) >= unusedTimeout {
			c.config.Directory.deleteCopy(id)
			delete(c.unusedSince, id)
		}
	}
}
