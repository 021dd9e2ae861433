// Package consensustest runs a cluster of consensus nodes in one process, on loopback TCP and in-memory disks.
package consensustest

import (
	"fmt"
	"log/slog"
	"math/rand/v2"
	"net/http"
	"net/http/httptest"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/nuvola-labs/tine/internal/server/consensus"
)

const (
	// ClusterID is the id of every test cluster.
	ClusterID = "test-cluster"

	waitTimeout  = 60 * time.Second
	pollInterval = 2 * time.Millisecond
)

// Options describe a cluster.
type Options struct {
	// Size is the number of first members.
	Size int
	// SpareCount is the number of further servers, which have an address and an empty disk, and are not started.
	SpareCount   int
	StateMachine consensus.StateMachine
	// Configure, unless nil, adjusts the configuration of the server at index before each use.
	Configure func(index int, config *consensus.Config)
}

// Cluster names its servers by index. GetNode, FindLeader and the network methods are safe for concurrent use;
// the others belong to the test's goroutine.
type Cluster struct {
	t       testing.TB
	options Options
	servers []*server

	mutex sync.Mutex
	// blocked holds the pairs (from, to) whose traffic is dropped.
	blocked map[[2]int]bool
}

type server struct {
	member consensus.Member
	disk   *vfs.MemFS
	node   atomic.Pointer[consensus.Node]
	// inboundCount is the number of connections that the node is reading.
	inboundCount atomic.Int64
	// dialedNodes maps the remote address of each connection from another server to the node that ran when it was made.
	dialedNodes sync.Map
}

// ServeHTTP keeps the server's address across restarts. As with a real process, no connection outlasts one.
func (s *server) ServeHTTP(writer http.ResponseWriter, request *http.Request) {
	dialed, isFromServer := s.dialedNodes.LoadAndDelete(request.RemoteAddr)
	if node := s.node.Load(); node != nil && (!isFromServer || dialed == node) {
		s.inboundCount.Add(1)
		defer s.inboundCount.Add(-1)
		node.ServeHTTP(writer, request)
	} else {
		http.Error(writer, "the server is stopped", http.StatusServiceUnavailable)
	}
}

// StartCluster bootstraps and starts the members. They stop when the test ends.
func StartCluster(t testing.TB, options Options) *Cluster {
	t.Helper()
	c := &Cluster{t: t, options: options, blocked: map[[2]int]bool{}}
	for index := range options.Size + options.SpareCount {
		added := &server{disk: vfs.NewCrashableMem()}
		listener := httptest.NewServer(added)
		added.member = consensus.Member{
			Name:    fmt.Sprintf("server%d", index),
			Address: listener.Listener.Addr().String(),
		}
		c.servers = append(c.servers, added)
		t.Cleanup(listener.Close)
	}
	for index := range options.Size {
		if err := consensus.Bootstrap(c.BuildConfig(index), c.ListMembers()[:options.Size]); err != nil {
			t.Fatal(err)
		}
		c.Start(index)
	}
	t.Cleanup(func() {
		for index := range c.servers {
			c.Stop(index)
		}
	})
	return c
}

// ListMembers returns the name and address of every server, spare ones included.
func (c *Cluster) ListMembers() (members []consensus.Member) {
	for _, s := range c.servers {
		members = append(members, s.member)
	}
	return members
}

// BuildConfig returns the configuration of the server at index, on its current disk.
func (c *Cluster) BuildConfig(index int) consensus.Config {
	s := c.servers[index]
	config := consensus.Config{
		Directory: "/data", FS: s.disk, ClusterID: ClusterID, Name: s.member.Name, StateMachine: c.options.StateMachine,
		ElectionTimeout: 200 * time.Millisecond, CacheBytes: 8 << 20, Dial: c.buildDialer(index),
		Logger: slog.New(slog.NewTextHandler(c.t.Output(), nil)).With("server", s.member.Name),
	}
	if c.options.Configure != nil {
		c.options.Configure(index, &config)
	}
	return config
}

// GetNode returns nil while the server at index is stopped.
func (c *Cluster) GetNode(index int) *consensus.Node { return c.servers[index].node.Load() }

// CountInboundConnections returns how many connections the server at index has not yet read to their end.
func (c *Cluster) CountInboundConnections(index int) int64 {
	return c.servers[index].inboundCount.Load()
}

// Start opens the stopped server at index on its current disk.
func (c *Cluster) Start(index int) {
	c.t.Helper()
	node, err := consensus.Open(c.BuildConfig(index))
	if err != nil {
		c.t.Fatal(err)
	}
	c.servers[index].node.Store(node)
}

// Detach returns the node of the running server at index, for the caller to close. The server counts as stopped.
func (c *Cluster) Detach(index int) *consensus.Node { return c.servers[index].node.Swap(nil) }

// Stop closes the server at index, if it runs. Close may fail only for a node that an error has stopped.
func (c *Cluster) Stop(index int) {
	c.t.Helper()
	if node := c.Detach(index); node != nil {
		if err := node.Close(); err != nil && node.Err() == nil {
			c.t.Errorf("close server %d: %v", index, err)
		}
	}
}

// CopyDisk returns what a power loss would now leave of the server's disk: synced data and a random part of the rest.
func (c *Cluster) CopyDisk(index int, random *rand.Rand) *vfs.MemFS {
	return c.servers[index].disk.CrashClone(vfs.CrashCloneCfg{UnsyncedDataPercent: random.IntN(101), RNG: random})
}

// ReplaceDisk stops the server at index and gives it disk, or an empty one if disk is nil.
func (c *Cluster) ReplaceDisk(index int, disk *vfs.MemFS) {
	c.t.Helper()
	c.Stop(index)
	if disk == nil {
		disk = vfs.NewCrashableMem()
	}
	c.servers[index].disk = disk
}

// CutPower stops the server at index, and drops a random part of its unsynced writes.
// A sole voter may still acknowledge a concurrent call, so stop its clients first.
func (c *Cluster) CutPower(index int, random *rand.Rand) {
	c.t.Helper()
	// Close flushes, so the image is taken first. What the node syncs in between must reach no other server.
	restoreNetwork := c.Isolate(index)
	defer restoreNetwork()
	c.ReplaceDisk(index, c.CopyDisk(index, random))
}

// FindLeader returns the index and node of the running leader with the highest term, or -1 and nil.
func (c *Cluster) FindLeader() (int, *consensus.Node) {
	var leader *consensus.Node
	leaderIndex := -1
	leaderTerm := uint64(0)
	for index := range c.servers {
		if node := c.GetNode(index); node != nil {
			if leadership, _ := node.GetLeadership(); leadership.IsLeader && leadership.Term > leaderTerm {
				leader = node
				leaderIndex = index
				leaderTerm = leadership.Term
			}
		}
	}
	return leaderIndex, leader
}

// WaitForLeader returns the index and node of a leader that a majority has confirmed.
func (c *Cluster) WaitForLeader() (index int, leader *consensus.Node) {
	c.t.Helper()
	c.WaitUntil("a leader is confirmed", func() bool {
		index, leader = c.FindLeader()
		if leader == nil {
			return false
		}
		_, err := leader.ReadBarrier(c.t.Context())
		return err == nil
	})
	return index, leader
}

// WaitForRejoin waits until every running server has passed the rejoin check and applied what a leader has committed.
func (c *Cluster) WaitForRejoin() {
	c.t.Helper()
	_, leader := c.WaitForLeader()
	target := c.readIndex(leader)
	for index := range c.servers {
		if node := c.GetNode(index); node != nil {
			c.WaitUntil(fmt.Sprintf("server %d has rejoined", index), func() bool {
				return node.GetStatus().RejoinPhase == "active" && c.readIndex(node) >= target
			})
		}
	}
}

func (c *Cluster) readIndex(node *consensus.Node) uint64 {
	c.t.Helper()
	view, err := node.OpenView()
	if err == nil {
		err = view.Close()
	}
	if err != nil {
		c.t.Fatal(err)
	}
	return view.Index
}

// WaitUntil polls condition, and fails the test with every server's status if it does not become true.
func (c *Cluster) WaitUntil(description string, condition func() bool) {
	c.t.Helper()
	for deadline := time.Now().Add(waitTimeout); !condition(); time.Sleep(pollInterval) {
		if time.Now().After(deadline) {
			for index := range c.servers {
				if node := c.GetNode(index); node != nil {
					c.t.Logf("%+v, error %v", node.GetStatus(), node.Err())
				}
			}
			c.t.Fatalf("timed out after %s waiting until %s", waitTimeout, description)
		}
	}
}
