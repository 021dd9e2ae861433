package consensus

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"net/http"
	"slices"
	"sync"
	"sync/atomic"

	"github.com/nuvola-labs/tine/internal/base/errcode"
	"github.com/nuvola-labs/tine/internal/base/failpoint"
	"github.com/nuvola-labs/tine/internal/server/consensus/replica"
	"github.com/nuvola-labs/tine/internal/server/consensus/storage"
	"github.com/nuvola-labs/tine/internal/server/consensus/transport"
)

const (
	requestQueueLength = 4096
	eventQueueLength   = 1024
)

var errClosed = errors.New("it was closed")

// Node is a running replica. It is safe for concurrent use.
//
// Three goroutines form a pipeline. The loop owns the protocol and never waits for an fsync, so a slow disk does not
// delay heartbeats. The appender writes all waiting entries with one fsync. The applier runs the state machine.
type Node struct {
	config    Config
	directory *storage.Directory
	transport *transport.Transport
	metrics   *metrics

	proposals chan *proposal
	reads     chan *read
	// events run on the loop.
	events   chan func(*loop)
	loopDone chan struct{}

	lifetime   context.Context //nolint:containedctx // It ends the goroutines that the Node owns.
	stop       context.CancelCauseFunc
	goroutines sync.WaitGroup
	closeOnce  func() error

	status              atomic.Pointer[Status]
	leadership          atomic.Pointer[leadershipWatch]
	isReceivingSnapshot atomic.Bool
}

// Open starts the replica in config.Directory and returns without waiting for other servers.
// An empty directory never forms a cluster: the replica waits until the members contact it and send it their state.
func Open(config Config) (*Node, error) {
	directory, err := config.openDirectory()
	if err != nil {
		return nil, err
	}
	n := &Node{
		config: config, directory: directory,
		proposals: make(chan *proposal, requestQueueLength),
		reads:     make(chan *read, requestQueueLength),
		events:    make(chan func(*loop), eventQueueLength),
		loopDone:  make(chan struct{}),
	}
	n.lifetime, n.stop = context.WithCancelCause(directory.Health())
	n.closeOnce = sync.OnceValue(n.shutDown)
	if err := n.start(); err != nil {
		n.stop(err)
		return nil, errors.Join(err, directory.Close())
	}
	return n, nil
}

func (n *Node) start() error {
	state, err := n.directory.AcquireState()
	if err != nil {
		return err
	}
	applied := state.GetApplied()
	if err := state.Release(); err != nil {
		return err
	}
	// The incarnation must be unique, not secret, and the kernel seeds the generator.
	incarnation := rand.Uint64() | 1 //nolint:gosec // It need not be secret.
	addresses := map[string]string{}
	var peers []replica.ID
	for _, peer := range n.config.Peers {
		addresses[peer.Name] = peer.Address
		peers = append(peers, replica.DeriveID(peer.Name))
	}
	configured := n.config.listAwaitedServers(applied.Cluster.Membership)
	l := &loop{node: n, applied: applied.Position, snapshotSenders: map[replica.ID]context.CancelFunc{}}
	l.pauses.window = pauseWindowInElectionTimeouts * n.config.ElectionTimeout
	l.replica, err = replica.New(replica.Config{
		ID:                replica.DeriveID(n.config.Name),
		Storage:           raftStorage{Log: n.directory.Log, loop: l, initial: applied.Cluster.Membership},
		Applied:           applied.Position.Index,
		Membership:        applied.Cluster.Membership,
		Peers:             peers,
		ConfiguredServers: replica.Membership{Servers: configured}.BuildConfState().GetVoters(),
		StartsAlone:       n.config.StartsAlone,
		Incarnation:       incarnation,
		Logger:            n.config.Logger,
		SkipsRejoinCheck:  failpoint.Enabled("skip-rejoin-check"),
	})
	if err != nil {
		return err
	}
	n.transport = transport.New(transport.Config{
		ClusterID:   n.config.ClusterID,
		Name:        n.config.Name,
		Incarnation: incarnation,
		Generation:  applied.Cluster.Generation,
		Addresses:   addresses,
		TLS:         n.config.TLS,
		Dial:        n.config.Dial,
		Receiver:    receiver{n},
		Logger:      n.config.Logger,
	})
	n.transport.SetMembers(configured) // The membership's addresses replace these.
	n.leadership.Store(&leadershipWatch{changed: make(chan struct{})})
	n.status.Store(&Status{})
	n.metrics, err = registerMetrics(n)
	if err != nil {
		return err
	}
	l.updateLeadership()
	l.publishStatus()
	// The loop sends a round only after the previous one has completed, so it never blocks on these.
	appends := make(chan appendWork, 1)
	applies := make(chan applyWork, 1)
	n.goroutines.Go(func() { n.runAppender(appends) })
	n.goroutines.Go(func() { n.runApplier(applies) })
	n.goroutines.Go(func() { l.run(appends, applies) })
	return nil
}

// listAwaitedServers returns ConfiguredMembers if they include this server, and membership has only one voter.
func (c *Config) listAwaitedServers(membership replica.Membership) (servers []replica.Server) {
	isConfigured := slices.ContainsFunc(c.ConfiguredMembers, func(member Member) bool { return member.Name == c.Name })
	if !isConfigured || len(membership.BuildConfState().GetVoters()) != 1 {
		return nil
	}
	for _, member := range c.ConfiguredMembers {
		servers = append(servers, replica.Server{Name: member.Name, Address: member.Address})
	}
	return servers
}

// post runs event on the loop, unless the node stops first.
func (n *Node) post(event func(*loop)) {
	select {
	case n.events <- event:
	case <-n.lifetime.Done():
	}
}

// ServeHTTP accepts connections from other servers under PathPrefix. It upgrades them, so the listener must speak
// HTTP/1.1. The caller authenticates them: only servers may reach this handler.
func (n *Node) ServeHTTP(writer http.ResponseWriter, request *http.Request) {
	n.transport.ServeHTTP(writer, request)
}

// Done is closed when the node has stopped, through Close or an error. The owner then calls Close.
func (n *Node) Done() <-chan struct{} { return n.lifetime.Done() }

// Err returns the error that stopped the node, such as a full disk. It is nil while it runs and after an orderly Close.
func (n *Node) Err() error {
	if cause := context.Cause(n.lifetime); cause != nil && !errors.Is(cause, errClosed) {
		return fmt.Errorf("server %q stopped; start it again once the cause is repaired (data directory %q): %w",
			n.config.Name, n.config.Directory, cause)
	}
	return nil
}

// Close stops the node and releases its directory. An open View stays readable.
func (n *Node) Close() error { return n.closeOnce() }

func (n *Node) shutDown() error {
	n.stop(errClosed)
	n.transport.Close()
	n.goroutines.Wait()
	n.metrics.unregister()
	return n.directory.Close()
}

// newStoppedError returns the error for a call that the node's shutdown has interrupted.
func (n *Node) newStoppedError(code errcode.Code) error {
	return code.Errorf("server %q has stopped: %s", n.config.Name, context.Cause(n.lifetime).Error())
}

// receiver passes the transport's events to the loop.
type receiver struct{ *Node }

func (r receiver) HandleMessage(m replica.Message) {
	r.post(func(l *loop) {
		l.recordPeerContact(m)
		l.replica.Step(m)
	})
}

func (r receiver) HandleDisconnect(peer replica.ID) {
	r.post(func(l *loop) {
		l.replica.ReportDisconnect(peer)
		l.recordDisconnect(peer)
	})
}

func (r receiver) HandleUnreachable(peer replica.ID) {
	r.post(func(l *loop) { l.replica.ReportUnreachable(peer) })
}

func (r receiver) HandleOtherGeneration(peer replica.ID) {
	r.post(func(l *loop) { l.replica.ReportOtherGeneration(peer) })
}
