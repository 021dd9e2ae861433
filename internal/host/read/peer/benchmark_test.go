package peer

import (
	"fmt"
	"net"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/nuvola-labs/tine/internal/format/pack"
	"github.com/nuvola-labs/tine/internal/protocol/pki"
	"github.com/nuvola-labs/tine/internal/protocol/pki/pkitest"
	"github.com/nuvola-labs/tine/internal/store/cache"
)

// BenchmarkFollow copies stripes from one host's disk to another's over TCP, and reports the CPU time of both.
func BenchmarkFollow(b *testing.B) {
	authority := pkitest.NewCluster(b)
	var nodes []*Node
	var peers []Peer
	for index := range uint64(2) {
		listener, err := net.Listen("tcp", "127.0.0.1:0")
		require.NoError(b, err)
		disk, err := cache.OpenDisk(cache.DiskConfig{Directory: b.TempDir(), MaxBytes: 256 << 20})
		require.NoError(b, err)
		b.Cleanup(disk.Close)
		peer := Peer{ID: fmt.Sprint("host", index), Address: listener.Addr().String(), JoinIndex: index}
		credentials := authority.NewCredentials(pki.RoleHost, peer.ID)
		node := New(Config{
			ID: peer.ID, Disk: disk, Listener: listener, MaxOwners: 1,
			ServerTLS: credentials.NewServerConfig(pki.RoleHost), ClientTLS: credentials.NewClientConfig(pki.RoleHost),
		})
		b.Cleanup(node.Close)
		nodes = append(nodes, node)
		peers = append(peers, peer)
	}
	for _, node := range nodes {
		node.SetPeers(peers)
	}
	<-nodes[0].joined
	stripe := pack.Extent{Length: cache.StripeSize}
	nodes[0].config.Disk.InsertStripe(stripe, getPackBytes(stripe))
	for !nodes[1].follower.copyStripe(b.Context(), stripe) {
		time.Sleep(time.Millisecond)
	}
	before := getCPUTime(b)
	for b.Loop() {
		nodes[1].invalidate(stripe)
		require.True(b, nodes[1].follower.copyStripe(b.Context(), stripe))
	}
	b.ReportMetric(float64(getCPUTime(b)-before)/float64(b.N*cache.StripeSize), "cpu-ns/byte")
}

func getCPUTime(b *testing.B) time.Duration {
	var usage syscall.Rusage
	require.NoError(b, syscall.Getrusage(syscall.RUSAGE_SELF, &usage))
	return time.Duration(usage.Utime.Nano() + usage.Stime.Nano())
}
