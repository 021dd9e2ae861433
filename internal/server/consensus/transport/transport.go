// Package transport carries messages and snapshots between replicas.
//
// A replica opens one connection to each peer and only writes to it. A connection starts as an HTTP/1.1 upgrade,
// so it shares the server's listener and its mutual TLS, and the request identifies both ends and the cluster.
package transport

import (
	"cmp"
	"context"
	"crypto/tls"
	"errors"
	"io"
	"log/slog"
	"net"
	"sync"
	"sync/atomic"
	"time"

	"github.com/nuvola-labs/tine/internal/server/consensus/replica"
)

const (
	// PathPrefix is the path under which a server mounts the Transport.
	PathPrefix   = "/tine.consensus/"
	messagesPath = PathPrefix + "messages"
	snapshotPath = PathPrefix + "snapshot"
	// protocol versions the handshake and the frames.
	protocol    = "tine-consensus/1"
	helloHeader = "Tine-Hello"

	connectTimeout = 3 * time.Second
	// stallTimeout ends a snapshot transfer that makes no progress. It covers a flush and an fsync on a busy disk.
	stallTimeout = time.Minute
)

// errOtherGeneration travels as the status http.StatusConflict.
var errOtherGeneration = errors.New("the cluster was recovered or restored")

// Receiver is the local replica. Its methods are called concurrently, and may block.
type Receiver interface {
	HandleMessage(m replica.Message)
	// HandleDisconnect reports that the connection from peer has ended.
	HandleDisconnect(peer replica.ID)
	// HandleUnreachable reports that messages to peer were dropped.
	HandleUnreachable(peer replica.ID)
	// HandleOtherGeneration reports that peer has rejected a connection because its generation differs.
	HandleOtherGeneration(peer replica.ID)
	// HandleSnapshot consumes a state archive from the leader of term. envelope has no body.
	HandleSnapshot(envelope replica.Message, term uint64, archive io.Reader) error
}

// Config describes the local end.
type Config struct {
	ClusterID   string
	Name        string
	Incarnation uint64
	// Generation is that of the local state. An empty replica passes zero, and adopts that of the first peer that has
	// one.
	Generation uint64
	// Addresses override the members' addresses, by name.
	Addresses map[string]string
	// TLS is the client configuration; nil means plain TCP.
	TLS *tls.Config
	// Dial replaces the TCP dialer unless it is nil.
	Dial     func(ctx context.Context, address string) (net.Conn, error)
	Receiver Receiver
	Logger   *slog.Logger
}

// hello is the JSON in helloHeader.
type hello struct {
	ClusterID   string `json:"cluster_id"`
	Generation  uint64 `json:"generation"`
	From        string `json:"from"`
	FromAddress string `json:"from_address"`
	Incarnation uint64 `json:"incarnation"`
	To          string `json:"to"`
	// Term is set for a snapshot.
	Term uint64 `json:"term,omitempty"`
}

// Transport carries messages and snapshots between servers. It is safe for concurrent use.
//
// Messages may be lost, since Raft repeats them. mutex guards peers and the fields of each peer. Every goroutine ends
// with lifetime.
type Transport struct {
	config     Config
	generation atomic.Uint64
	lifetime   context.Context //nolint:containedctx // It ends the goroutines that the Transport owns.
	stop       context.CancelFunc
	goroutines sync.WaitGroup

	mutex sync.Mutex
	peers map[replica.ID]*peer
}

// peer is what the transport knows of one server, this one included. Transport.mutex guards its fields.
type peer struct {
	name string
	// announcedAddress serves a peer that the local membership lacks. It never takes precedence, or two processes with
	// one name could vote in turn.
	memberAddress, announcedAddress string
	queue                           chan replica.Message // nil until the first Send
}

// New returns a transport that connects on demand.
func New(config Config) *Transport {
	t := &Transport{config: config, peers: map[replica.ID]*peer{}}
	t.lifetime, t.stop = context.WithCancel(context.Background())
	t.generation.Store(config.Generation)
	t.ensurePeer(config.Name)
	for name := range config.Addresses {
		t.ensurePeer(name)
	}
	return t
}

// ensurePeer requires the mutex.
func (t *Transport) ensurePeer(name string) *peer {
	id := replica.DeriveID(name)
	if t.peers[id] == nil {
		t.peers[id] = &peer{name: name}
	}
	return t.peers[id]
}

// SetMembers records the addresses of servers.
func (t *Transport) SetMembers(servers []replica.Server) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	for _, server := range servers {
		t.ensurePeer(server.Name).memberAddress = server.Address
	}
}

// Resolve returns the name and the best known address of a server, or empty strings.
func (t *Transport) Resolve(id replica.ID) (name, address string) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	known := t.peers[id]
	if known == nil {
		return "", ""
	}
	return known.name, cmp.Or(t.config.Addresses[known.name], known.memberAddress, known.announcedAddress)
}

// Close ends every connection and waits for the transport's goroutines. The Receiver must not block any more.
func (t *Transport) Close() {
	t.mutex.Lock()
	t.stop()
	t.mutex.Unlock()
	t.goroutines.Wait()
}
