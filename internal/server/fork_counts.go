package server

import (
	"context"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/hashicorp/golang-lru/v2/simplelru"

	"github.com/nuvola-labs/tine/api/controlv1"
	"github.com/nuvola-labs/tine/internal/catalog"
	"github.com/nuvola-labs/tine/internal/residency"
)

const maxCountedWorkspaceCount = 4096

// forkCounts has the workspaces that this leader has forked often. The hosts count a fork for the workspace that
// stored its root, and so miss a workspace whose head has no pack of its own. It is safe for concurrent use.
type forkCounts struct {
	mutex sync.Mutex
	// forkTimes is by the name of the source, and residentAt by its id.
	forkTimes  *simplelru.LRU[string, []time.Time]
	residentAt *simplelru.LRU[uint64, time.Time]
}

func newForkCounts() *forkCounts {
	c := &forkCounts{}
	// The constructor fails only for a size below 1.
	c.forkTimes, _ = simplelru.NewLRU[string, []time.Time](maxCountedWorkspaceCount, nil)
	c.residentAt, _ = simplelru.NewLRU[uint64, time.Time](maxCountedWorkspaceCount, nil)
	return c
}

// addFork reports whether this fork of the workspace name completes a series of residency.ForkCount.
func (c *forkCounts) addFork(name string) bool {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	times, _ := c.forkTimes.Get(name)
	times = slices.DeleteFunc(times, func(at time.Time) bool { return time.Since(at) > residency.ForkWindow })
	if len(times)+1 == residency.ForkCount {
		c.forkTimes.Remove(name)
		return true
	}
	c.forkTimes.Add(name, append(times, time.Now()))
	return false
}

func (c *forkCounts) markResident(workspaceID uint64) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.residentAt.Add(workspaceID, time.Now())
}

func (c *forkCounts) isResident(workspaceID uint64) bool {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	markedAt, _ := c.residentAt.Get(workspaceID)
	return time.Since(markedAt) < residency.ForkWindow
}

// countFork takes the NAME@SEQUENCE of a new fork's source.
func (s *server) countFork(ctx context.Context, sourceRef string) {
	name, _, _ := strings.Cut(sourceRef, "@")
	if !s.forkCounts.addFork(name) {
		return
	}
	source, err := readLocal(ctx, s, func(reader *catalog.Reader) (*controlv1.ResolveResponse, error) {
		return reader.Resolve(&controlv1.ResolveRequest{Ref: name})
	})
	if err == nil { // Otherwise the source has just been deleted.
		s.forkCounts.markResident(source.GetCheckpoint().GetWorkspaceId())
	}
}
