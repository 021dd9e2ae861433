package gitmount

import (
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"os"
	"path/filepath"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/nuvola-labs/tine/internal/base/errcode"
	"github.com/nuvola-labs/tine/internal/format/pack"
	"github.com/nuvola-labs/tine/internal/git/gitindex"
	"github.com/nuvola-labs/tine/internal/snapshot"
	"github.com/nuvola-labs/tine/internal/snapshot/inode"
	"github.com/nuvola-labs/tine/internal/snapshot/snapshottest"
)

const outageTimeout = 25 * time.Second

func init() { pack.PreallocateCodecs() }

// closingSource is a cache in front of a store that closes its connections while isDown is set.
// The read of an uncached extent then fails after outageTimeout.
type closingSource struct {
	snapshottest.Packs
	isDown atomic.Bool
	cached sync.Map
}

func (s *closingSource) Read(ctx context.Context, extent pack.Extent) ([]byte, error) {
	if _, isCached := s.cached.Load(extent); !isCached && s.isDown.Load() {
		time.Sleep(outageTimeout)
		return nil, errcode.Unavailable.Errorf("GET: %w", io.EOF)
	}
	s.cached.Store(extent, true)
	return s.Packs.Read(ctx, extent)
}

// storeIndex stores an index of several chunks with portable entries, and returns its key for uid 1000.
func storeIndex(t *testing.T, source *closingSource) inode.Key {
	output, err := os.Create(filepath.Join(t.TempDir(), "index"))
	require.NoError(t, err)
	writer := gitindex.NewWriter(output, gitindex.ObjectFormats[0])
	random := rand.NewChaCha8([32]byte{})
	for index := range 30_000 {
		objectID := make([]byte, 20)
		_, _ = random.Read(objectID)
		require.NoError(t, writer.Add(gitindex.Entry{
			Path: fmt.Appendf(nil, "%09d", index), Mode: gitindex.ModeFile, ObjectID: objectID,
			Stat: gitindex.Stat{Device: gitindex.PortableDevice},
		}))
	}
	_, err = writer.WriteExtensions(gitindex.Caches{Root: &gitindex.Directory{ObjectID: fmt.Sprintf("%020d", 0)}})
	require.NoError(t, errors.Join(err, writer.WriteChecksum(), output.Close()))
	data, err := os.ReadFile(output.Name())
	require.NoError(t, err)
	reader := snapshot.NewReader(source, snapshot.ReaderConfig{})
	files := snapshottest.Files{"index": snapshottest.NewFile(string(data))}
	result, err := snapshot.Build(t.Context(), reader, files.GetChange(), snapshot.BuildConfig{
		Packs: source.GetWriterConfig(),
	})
	require.NoError(t, err)
	entry, err := reader.Lookup(t.Context(), result.Root.Ref, "index")
	require.NoError(t, err)
	return inode.Key{Ref: entry.Ref, Path: indexPathHash, Owner: inode.Owner{UID: 1000, GID: 1000}}
}

func TestClosedConnectionLeavesNoIndexUnpatched(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		source := &closingSource{}
		key := storeIndex(t, source)
		reader := snapshot.NewReader(source, snapshot.ReaderConfig{})
		buffer := make([]byte, 64<<10)
		for _, offset := range []uint64{0, key.Ref.Size - uint64(len(buffer))} { // The source caches both ends.
			_, err := reader.ReadAt(t.Context(), key.Ref, buffer, offset)
			require.NoError(t, err)
		}
		filter := NewFilter(reader)
		source.isDown.Store(true)
		_, err := filter.ReadAt(t.Context(), key, buffer, 0)
		require.ErrorIs(t, err, errcode.Unavailable)

		source.isDown.Store(false)
		_, err = filter.ReadAt(t.Context(), key, buffer, 0)
		require.NoError(t, err)
		const firstUIDOffset = 40
		require.Equal(t, key.Owner.UID, binary.BigEndian.Uint32(buffer[firstUIDOffset:]))
	})
}

func TestConcurrentReadsOfAnIndexFailAfterOneTimeout(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		source := &closingSource{}
		key := storeIndex(t, source)
		filter := NewFilter(snapshot.NewReader(source, snapshot.ReaderConfig{}))
		source.isDown.Store(true)
		start := time.Now()
		var readers sync.WaitGroup
		for range 6 {
			readers.Go(func() {
				_, err := filter.ReadAt(t.Context(), key, make([]byte, 1), 0)
				assert.ErrorIs(t, err, errcode.Unavailable)
			})
		}
		readers.Wait()
		require.Equal(t, outageTimeout, time.Since(start))
	})
}
