package server

import (
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/hashicorp/golang-lru/v2/simplelru"
	"google.golang.org/protobuf/proto"

	"github.com/nuvola-labs/tine/api/controlv1"
	"github.com/nuvola-labs/tine/internal/catalog"
	"github.com/nuvola-labs/tine/internal/catalog/catalogv1"
	"github.com/nuvola-labs/tine/internal/consensus"
	"github.com/nuvola-labs/tine/internal/residency"
)

const (
	maxCountedWorkspaceCount = 4096
	// residentLifetime is how long the hosts keep the head of a workspace that was forked often.
	residentLifetime = 24 * time.Hour
)

// forkCounts has the workspaces that this server has seen forked often. The hosts count a fork for the workspace
// that stored its root, and so miss a workspace whose head has no pack of its own. It is safe for concurrent use.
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
func (c *forkCounts) addFork(name string, forkedAt time.Time) bool {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	times, _ := c.forkTimes.Get(name)
	times = slices.DeleteFunc(times, func(at time.Time) bool { return forkedAt.Sub(at) > residency.ForkWindow })
	if len(times)+1 == residency.ForkCount {
		c.forkTimes.Remove(name)
		return true
	}
	c.forkTimes.Add(name, append(times, forkedAt))
	return false
}

func (c *forkCounts) markResident(workspaceID uint64, forkedAt time.Time) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.residentAt.Add(workspaceID, forkedAt)
}

func (c *forkCounts) isResident(workspaceID uint64) bool {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	markedAt, _ := c.residentAt.Get(workspaceID)
	return time.Since(markedAt) < residentLifetime
}

// countingStateMachine counts forks as they are applied, so that a follower has the counts when it becomes the leader.
// It changes neither the batch nor the result.
type countingStateMachine struct {
	consensus.StateMachine
	counts *forkCounts
}

func (m countingStateMachine) Apply(batch *pebble.Batch, index uint64, encoded []byte) (any, error) {
	result, err := m.StateMachine.Apply(batch, index, encoded)
	applied, _ := result.(catalog.Result)
	response, _ := applied.Response.(*controlv1.ForkResponse)
	if response == nil || applied.Rejection != nil || response.GetReplayed() {
		return result, err
	}
	var command catalogv1.Command
	if proto.Unmarshal(encoded, &command) == nil && command.GetFork().GetMount() != nil {
		m.counts.countFork(batch, response.GetWorkspace())
	}
	return result, err
}

// countFork uses the time of the fork's creation, because its command may be applied much later.
func (c *forkCounts) countFork(rows pebble.Reader, fork *controlv1.Workspace) {
	name, _, _ := strings.Cut(fork.GetForkedFrom(), "@")
	forkedAt := fork.GetCreatedAt().AsTime()
	if !c.addFork(name, forkedAt) {
		return
	}
	source, err := catalog.NewReader(rows).Resolve(&controlv1.ResolveRequest{Ref: name})
	if err == nil { // Otherwise the source has been deleted.
		c.markResident(source.GetCheckpoint().GetWorkspaceId(), forkedAt)
	}
}
