package stagedcopy

import (
	"context"
	"log/slog"
	"math"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/nuvola-labs/tine/api/controlv1"
	"github.com/nuvola-labs/tine/internal/base/errcode"
	"github.com/nuvola-labs/tine/internal/format/pack"
	"github.com/nuvola-labs/tine/internal/protocol/contract"
)

var (
	retainedID   = pack.NewID(1, 2, 3)
	retainedIDs  = []*controlv1.PackID{contract.EncodePackID(retainedID)}
	retainedData = []byte("a staged pack")
)

type retainerFixture struct {
	*Retainer
	t *testing.T
	// response is nil while the servers are down.
	response *controlv1.CheckCopiesResponse
	restaged []byte
}

func newRetainerFixture(t *testing.T, path string) *retainerFixture {
	directory, err := OpenDirectory(path)
	require.NoError(t, err)
	f := &retainerFixture{t: t}
	f.Retainer = NewRetainer(RetainerConfig{
		Directory: directory, Logger: slog.New(slog.DiscardHandler),
		CheckCopies: func(context.Context, *controlv1.CheckCopiesRequest) (*controlv1.CheckCopiesResponse, error) {
			if f.response == nil {
				return nil, errcode.Unavailable
			}
			return f.response, nil
		},
		StageAgain: func(_ context.Context, _ pack.ID, data []byte) { f.restaged = data },
	})
	return f
}

func (f *retainerFixture) runPolls(count int, response *controlv1.CheckCopiesResponse) {
	f.response = response
	for range count {
		f.releasePacks(f.t.Context())
	}
}

func TestRetainedPackStaysUntilItIsStored(t *testing.T) {
	for name, maxDiskBytes := range map[string]int64{"on disk": math.MaxInt64, "in memory": 0} {
		t.Run(name, func(t *testing.T) {
			f := newRetainerFixture(t, t.TempDir()+"/retained")
			f.config.Directory.maxBytes = maxDiskBytes
			f.RetainPack(retainedID, retainedData)
			f.runPolls(2*maxUnregisteredPollCount, &controlv1.CheckCopiesResponse{})
			f.runPolls(2*maxUnregisteredPollCount, nil)
			require.Nil(t, f.restaged)

			f.runPolls(1, &controlv1.CheckCopiesResponse{Missing: []*controlv1.Pack{{Id: retainedIDs[0]}}})
			require.Equal(t, retainedData, f.restaged)
			f.runPolls(1, &controlv1.CheckCopiesResponse{Stored: retainedIDs})
			require.Nil(t, f.ReadPack(retainedID))
			require.Zero(t, f.memoryBytes)
			require.Empty(t, f.unregisteredCounts)
		})
	}
}

func TestUnregisteredPackIsReleasedOnlyAfterConsecutiveReplies(t *testing.T) {
	f := newRetainerFixture(t, t.TempDir()+"/retained")
	f.RetainPack(retainedID, retainedData)
	unregistered := &controlv1.CheckCopiesResponse{Unregistered: retainedIDs}
	f.runPolls(maxUnregisteredPollCount-1, unregistered)
	f.runPolls(1, nil)
	f.runPolls(maxUnregisteredPollCount-1, unregistered)
	require.Equal(t, retainedData, f.ReadPack(retainedID))
	f.runPolls(1, unregistered)
	require.Nil(t, f.ReadPack(retainedID))
}

func TestPackInMemoryMovesToTheDisk(t *testing.T) {
	path := t.TempDir() + "/retained"
	f := newRetainerFixture(t, path)
	f.config.Directory.maxBytes = 0
	f.maxMemoryBytes = len(retainedData)
	f.RetainPack(retainedID, retainedData)
	otherID := pack.NewID(4, 5, 6)
	f.RetainPack(otherID, retainedData)
	require.Nil(t, f.ReadPack(otherID))

	f.config.Directory.maxBytes = math.MaxInt64
	f.runPolls(1, nil)
	require.Len(t, f.syncSignal, 1)
	require.Zero(t, f.memoryBytes)
	require.Equal(t, retainedData, newRetainerFixture(t, path).ReadPack(retainedID))
}

func TestRetainedPackIsSyncedWithoutWaitingForAPoll(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		path := t.TempDir() + "/retained"
		newRetainerFixture(t, path).RetainPack(retainedID, retainedData)
		f := newRetainerFixture(t, path)
		f.config.CheckCopies = func(
			ctx context.Context, _ *controlv1.CheckCopiesRequest,
		) (*controlv1.CheckCopiesResponse, error) {
			<-ctx.Done()
			return nil, errcode.Unavailable
		}
		requireSynced := func(id pack.ID) {
			synctest.Wait()
			written, _ := f.config.Directory.getFile(id)
			require.True(t, written.isSynced, "pack %s", id)
		}
		go f.Run(t.Context())
		requireSynced(retainedID) // The previous worker has written it.

		time.Sleep(retainerPollInterval + time.Second) // A poll now waits for the servers.
		firstID, secondID := pack.NewID(4, 5, 6), pack.NewID(7, 8, 9)
		f.RetainPack(firstID, retainedData)
		requireSynced(firstID)
		f.RetainPack(secondID, retainedData)
		time.Sleep(minSyncInterval)
		requireSynced(secondID)
	})
}
