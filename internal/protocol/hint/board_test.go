package hint

import (
	"context"
	"fmt"
	"log/slog"
	"os"
	"path/filepath"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"

	"github.com/nuvola-labs/tine/api/controlv1"
	"github.com/nuvola-labs/tine/internal/base/errcode"
)

const hopTime = 2 * time.Millisecond

// node is a host or a server of a simulated fleet.
type node struct {
	*Board
	isDown    atomic.Bool
	callCount atomic.Int64
}

func (n *node) exchange(ctx context.Context, request *Request) (*Response, error) {
	time.Sleep(hopTime / 2)
	n.callCount.Add(1)
	if n.isDown.Load() || proto.Size(request) > MaxMessageBytes {
		return nil, errcode.Unavailable
	}
	response := n.Exchange(ctx, request)
	time.Sleep(hopTime / 2)
	if n.isDown.Load() || proto.Size(response) > MaxMessageBytes {
		return nil, errcode.Unavailable
	}
	return response, nil
}

func newServer() *node {
	server := &node{Board: NewBoard()}
	server.markLoaded()
	return server
}

// startHosts connects hostCount hosts in a binary tree.
func startHosts(t *testing.T, hostCount int, server *node) (hosts []*node, stop func()) {
	for range hostCount {
		hosts = append(hosts, &node{Board: NewBoard()})
	}
	ctx, cancel := context.WithCancel(t.Context())
	var running sync.WaitGroup
	for index, host := range hosts {
		getRoot := func() ExchangeFunc {
			for _, earlier := range hosts[:index] {
				if !earlier.isDown.Load() {
					return earlier.exchange
				}
			}
			return nil
		}
		running.Go(func() {
			host.Replicate(ctx, Topology{
				GetRoot: getRoot, ListServers: func() []ExchangeFunc { return []ExchangeFunc{server.exchange} },
				GetParent: func() ExchangeFunc {
					if parent := hosts[max(index-1, 0)/2]; parent != host && !parent.isDown.Load() {
						return parent.exchange
					}
					return getRoot()
				},
			})
		})
	}
	stop = func() {
		cancel()
		running.Wait()
	}
	t.Cleanup(stop)
	return hosts, stop
}

func requireValue(t *testing.T, nodes []*node, key, expected string) {
	t.Helper()
	for index, n := range nodes {
		entry, _ := n.Get(key)
		require.Equal(t, expected, string(entry.Value), "key %q on node %d", key, index)
	}
}

func TestWriteReachesEveryHostInOneHopForEachLevel(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		server := newServer()
		hosts, _ := startHosts(t, 127, server)
		time.Sleep(time.Minute)
		hosts[126].Put("key", []byte("first"), time.Hour)
		time.Sleep(7 * hopTime)
		requireValue(t, hosts, "key", "first")
		hosts[64].Delete("key")
		time.Sleep(7 * hopTime)
		requireValue(t, hosts, "key", "")

		server.callCount.Store(0)
		for index := range 1000 {
			hosts[index%len(hosts)].Put("key", fmt.Append(nil, index), time.Hour)
			time.Sleep(10 * time.Millisecond)
		}
		time.Sleep(2 * minServerInterval)
		requireValue(t, append(hosts, server), "key", "999")
		require.Less(t, server.callCount.Load(), int64(40), "calls of a server in 12 s")
	})
}

func TestFullBoardOutlastsEveryHostAndTheRoot(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		server := newServer()
		hosts, stop := startHosts(t, 7, server)
		hosts[0].isDown.Store(true)
		const keptCount = maxBoardBytes / MaxValueBytes
		for index := range keptCount + 3 {
			hosts[5].Put(fmt.Sprint(index), make([]byte, MaxValueBytes), time.Hour)
			time.Sleep(time.Millisecond)
		}
		time.Sleep(time.Minute)
		stop()

		hosts, _ = startHosts(t, 7, server)
		require.NoError(t, hosts[6].WaitUntilLoaded(t.Context()))
		listed := hosts[6].List("")
		require.Len(t, listed, keptCount)
		require.Equal(t, "3", listed[0].Key, "the oldest hints are evicted")

		time.Sleep(time.Hour)
		for _, n := range append(hosts, server) {
			require.Empty(t, n.List(""))
			require.Less(t, n.callCount.Load(), int64(1000), "calls in an idle hour")
		}
	})
}

func TestHostWithoutServersIsNotLoadedAndStillReplicates(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		server := newServer()
		server.Put("saved", []byte("value"), time.Hour)
		server.isDown.Store(true)
		hosts, _ := startHosts(t, 3, server)
		hosts[2].Put("key", []byte("value"), time.Hour)
		time.Sleep(time.Minute)
		requireValue(t, hosts, "key", "value")
		require.False(t, hosts[1].IsLoaded())
		server.isDown.Store(false)
		require.NoError(t, hosts[1].WaitUntilLoaded(t.Context()))
		requireValue(t, hosts[1:2], "saved", "value")
	})
}

func TestInvalidHintsAreDropped(t *testing.T) {
	board := NewBoard()
	board.Exchange(t.Context(), &Request{Hints: []*controlv1.Hint{
		{Key: string(make([]byte, maxKeyLength+1)), Value: []byte{1}, LifetimeSeconds: 1000},
		{Key: "large", Value: make([]byte, MaxValueBytes+1), LifetimeSeconds: 1000},
		{Key: "final", Value: []byte{1}, Version: 1<<64 - 1, LifetimeSeconds: 1000},
		{Key: "expired", Value: []byte{1}},
		{Key: "future", Value: []byte{1}, Version: maxVersion / 2, LifetimeSeconds: 1<<32 - 1},
	}})
	listed := board.List("")
	require.Len(t, listed, 1)
	require.LessOrEqual(t, time.Until(listed[0].ExpiresAt), MaxLifetime)
	board.Put("future", []byte("replaced"), time.Hour)
	requireValue(t, []*node{{Board: board}}, "future", "replaced")
}

func TestFileKeepsHintsForTheirLifetime(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		path := filepath.Join(t.TempDir(), "hints")
		require.NoError(t, os.WriteFile(path, []byte("damaged"), 0o600))
		logger := slog.New(slog.DiscardHandler)
		file := OpenFile(path, logger)
		file.Put("short", []byte("value"), time.Minute)
		file.Put("long", []byte("value"), time.Hour)
		ctx, cancel := context.WithCancel(t.Context())
		cancel()
		file.Run(ctx)
		time.Sleep(2 * time.Minute)
		listed := OpenFile(path, logger).List("")
		require.Len(t, listed, 1)
		require.Equal(t, "long", listed[0].Key)
		require.Equal(t, 58*time.Minute, time.Until(listed[0].ExpiresAt))
	})
}
