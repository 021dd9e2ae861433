package e2e

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/nuvola-labs/tine/api/tinev1"
	"github.com/nuvola-labs/tine/client"
	"github.com/nuvola-labs/tine/internal/dev/devcluster"
)

func (h host) getStatus(mount string) *tinev1.GetStatusResponse {
	h.Helper()
	status, err := client.New(client.Config{Socket: h.node.Socket}).GetStatus(h.Context(),
		&tinev1.GetStatusRequest{Mount: mount})
	require.NoError(h, err)
	return status
}

// getReadBytes returns the bytes of a mount by source, and their sum under "".
func (h host) getReadBytes(mount string) map[string]uint64 {
	h.Helper()
	byteCounts := map[string]uint64{}
	for _, reads := range h.getStatus(mount).GetReads() {
		require.Equal(h, reads.GetBytes() > 0, reads.GetWaitSeconds() > 0)
		byteCounts[reads.GetSource()] = reads.GetBytes()
		byteCounts[""] += reads.GetBytes()
	}
	return byteCounts
}

func TestStatusShowsEachMountsOwnReadsBySource(t *testing.T) {
	t.Parallel()
	h, other := startHosts(t, devcluster.Options{ServerCount: 1, HostCount: 2})
	const size = 4 << 20
	h.importScript("main", "for name in a b c d; do mkdir $name; head -c 4M /dev/urandom > $name/file; done")
	reader := other.runTine("fork", "main", "--name", "reader").Path
	sibling := other.runTine("fork", "main", "--name", "sibling").Path

	other.runScript(reader, "cat a/file > /dev/null")
	require.GreaterOrEqual(t, other.getReadBytes("reader")[""], uint64(size))
	require.Less(t, other.getReadBytes("sibling")[""], uint64(size/16))

	before := other.getReadBytes("reader")
	other.runScript(sibling, `python3 -c "import mmap; f = open('b/file'); mmap.mmap(f.fileno(), 0, prot=1).read()"`)
	require.GreaterOrEqual(t, other.getReadBytes("sibling")[""], uint64(size))
	require.Equal(t, before, other.getReadBytes("reader"))

	// Both hosts soon have their own copy of an import, but not of a checkpoint. A peer that is briefly
	// unresponsive is skipped in favour of the store, so each try reads new data.
	writer := h.runTine("fork", "main", "--name", "writer").Path
	other.waitUntil("a read from the peer", func() bool {
		h.runScript(writer, "head -c 4M /dev/urandom > new")
		h.runTine("checkpoint", "writer")
		fork := other.runTine("fork", "writer").Path
		other.runScript(fork, "cat new > /dev/null")
		return other.getReadBytes(fork)["peer"] > 0
	})

	// With two copies the importer has the packs in its disk cache. An overlay keeps its tag under a new worker.
	hostGroup{h, other}.waitForTwoCopies(4 * size)
	local := h.runTine("fork", "main", "--name", "local").Path
	h.runTine("host", "upgrade")
	h.runScript(local, "cat c/file > /dev/null")
	require.GreaterOrEqual(t, h.getReadBytes("local")["disk_cache"], uint64(size))

	// With no peer and no cache, only the store is left.
	require.NoError(t, other.cluster.Kill(t.Context(), other.node.Name))
	require.NoError(t, h.startAfter("rm -r cache"))
	h.runScript(local, "cat d/file > /dev/null")
	require.Positive(t, h.getReadBytes("local")["store"])
	require.Zero(t, h.getReadBytes("local")["peer"])
	require.Regexp(t, `Read from store +[1-9].* in [1-9]\d* reads, waited [0-9.]+`, h.runScript(local, "tine status"))
}

func TestStatusCountsCopyUps(t *testing.T) {
	t.Parallel()
	h := startHost(t, devcluster.Options{ServerCount: 1})
	h.importScript("main", "mkdir -p a/b; head -c 1000 /dev/zero | tee top a/b/deep a/read a/deleted > /dev/null")
	path := h.runTine("fork", "main", "--name", "job").Path
	h.runScript(path, "echo >> top; echo >> a/b/deep; cat a/read; rm a/deleted; mkdir new; seq 9 | tee new/x a/x")
	require.Equal(t, "2 2002\n", h.runScript("", `curl -s --unix-socket "$TINE_SOCKET" --json '{"mount": "job"}' \
		http://tine/tine.v1.HostService/GetStatus | jq -r '"\(.copy_up_count) \(.copy_up_bytes)"'`))
	require.Regexp(t, `Copy-ups +2 files, 2.0 KiB`, h.runScript(path, "tine status"))
}
