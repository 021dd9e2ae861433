package storage

import (
	"archive/tar"
	"bytes"
	"errors"
	"math/rand/v2"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/nuvola-labs/tine/internal/base/errcode"
	"github.com/nuvola-labs/tine/internal/server/consensus/replica"
)

func buildApplied(term, index uint64) Applied {
	return Applied{
		Position: replica.Position{Term: term, Index: index},
		Cluster:  Cluster{Membership: replica.Membership{Index: 1}},
	}
}

// buildArchive returns the archive of a state that ends at index in term 1, and holds key=value.
func buildArchive(t testing.TB, index uint64, value string) []byte {
	t.Helper()
	directory := mustOpen(t, vfs.NewMem())
	batch := directory.state.NewBatch()
	var archive bytes.Buffer
	requireNoError(
		t,
		errors.Join(batch.Set([]byte("key"), []byte(value), nil), directory.state.Commit(batch, buildApplied(1, index)),
			batch.Close(), directory.state.WriteArchive(&archive), directory.Close()),
	)
	return archive.Bytes()
}

func installArchive(t testing.TB, directory *Directory, archive []byte, term uint64) {
	t.Helper()
	state, err := directory.ReadArchive(bytes.NewReader(archive))
	requireNoError(t, err)
	requireNoError(t, directory.Install(state, &raftpb.HardState{Term: &term}))
}

func requireOneState(t testing.TB, directory *Directory) {
	t.Helper()
	if names, err := directory.fs.List(directory.path); err != nil || len(names) != 2 {
		t.Fatalf("the directory holds %v with error %v, expected the log and one state", names, err)
	}
}

func TestPowerLossAtEveryWriteOfInstallation(t *testing.T) {
	t.Parallel()
	disk := vfs.NewCrashableMem()
	random := rand.New(rand.NewPCG(1, 0))
	var mutex sync.Mutex
	var images []*vfs.MemFS
	isRecording := false
	setRecording := func(value bool) {
		mutex.Lock()
		defer mutex.Unlock()
		isRecording = value
	}
	directory := mustOpen(t, errorfs.Wrap(disk, errorfs.InjectorFunc(func(operation errorfs.Op) error {
		mutex.Lock()
		defer mutex.Unlock()
		if isRecording && operation.Kind.ReadOrWrite() == errorfs.OpIsWrite {
			images = append(images, disk.CrashClone(vfs.CrashCloneCfg{}), disk.CrashClone(vfs.CrashCloneCfg{
				UnsyncedDataPercent: 50,
				RNG:                 random,
			}))
		}
		return nil
	})))
	installArchive(t, directory, buildArchive(t, 10, "old"), 1)
	_, err := directory.Log.Append([]*raftpb.Message{
		{Entries: []*raftpb.Entry{{Term: new(uint64(1)), Index: new(uint64(11))}}},
	})
	requireNoError(t, err)
	setRecording(true)
	installArchive(t, directory, buildArchive(t, 20, "new"), 2)
	setRecording(false)
	images = append(images, disk.CrashClone(vfs.CrashCloneCfg{}))
	requireNoError(t, directory.Close())

	type outcome struct {
		value                         string
		term, appliedIndex, lastIndex uint64
	}
	before := outcome{"old", 1, 10, 11}
	after := outcome{"new", 2, 20, 20}
	var outcomes []outcome
	for _, image := range images {
		directory := mustOpen(t, image)
		value, err := readValue(directory.state.database, []byte("key"))
		requireNoError(t, err)
		term, last := directory.Log.GetDurableState()
		outcomes = append(outcomes, outcome{
			string(value), term, directory.state.GetApplied().Position.Index, last.Index,
		})
		requireOneState(t, directory)
		requireNoError(t, directory.Close())
	}
	if outcomes[0] != before || outcomes[len(outcomes)-1] != after ||
		slices.ContainsFunc(outcomes, func(o outcome) bool { return o != before && o != after }) {
		t.Fatalf("the crashes left %v, expected %v and then %v", outcomes, before, after)
	}
	t.Logf("checked %d crash images", len(images))
}

func TestCorruptDirectoryIsRejected(t *testing.T) {
	t.Parallel()
	for name, test := range map[string]struct {
		corrupt  func(*Directory) error
		removed  func(*Directory) string
		expected errcode.Code
	}{
		"missing log": {removed: func(d *Directory) string { return d.join(logName) }, expected: errcode.Corrupt},
		"missing state": {
			removed:  func(d *Directory) string { return d.join(d.state.name) },
			expected: errcode.Corrupt,
		},
		"newer format": {expected: errcode.Unsupported, corrupt: func(d *Directory) error {
			return d.Log.database.Set(identityKey, []byte(`{"format_version":2}`), pebble.Sync)
		}},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			disk := vfs.NewMem()
			directory := mustOpen(t, disk)
			installArchive(t, directory, buildArchive(t, 10, "value"), 1)
			if test.corrupt != nil {
				requireNoError(t, errors.Join(test.corrupt(directory), directory.Close()))
			} else {
				path := test.removed(directory)
				requireNoError(t, errors.Join(directory.Close(), disk.RemoveAll(path)))
			}
			// The first rejection must not turn the corruption into an accepted state.
			for range 2 {
				if _, err := Open(buildConfig(disk)); !errors.Is(err, test.expected) {
					t.Fatalf("opening gave error %v, expected class %s", err, test.expected)
				}
			}
		})
	}
}

func FuzzReadArchive(f *testing.F) {
	valid := buildArchive(f, 10, "value")
	f.Add(valid)
	for offset := 0; offset < len(valid); offset += 256 {
		corrupt := slices.Clone(valid)
		corrupt[offset] ^= 1
		f.Add(corrupt)
		f.Add(valid[:offset])
	}
	var escaping bytes.Buffer
	writer := tar.NewWriter(&escaping)
	requireNoError(
		f,
		errors.Join(
			writer.WriteHeader(&tar.Header{Name: archiveFormatName}),
			writer.WriteHeader(&tar.Header{Name: "../file"}),
			writer.Close(),
		),
	)
	f.Add(escaping.Bytes())
	f.Fuzz(func(t *testing.T, archive []byte) {
		directory := mustOpen(t, vfs.NewMem())
		// Corruption of tar's padding is harmless, so an accepted archive must only have the right contents.
		if state, err := directory.ReadArchive(bytes.NewReader(archive)); err == nil {
			if value, err := readValue(state.database, []byte("key")); err != nil || string(value) != "value" {
				t.Fatalf("an accepted archive has key=%q with error %v", value, err)
			}
			requireNoError(t, state.Release())
		} else if bytes.Equal(archive, valid) {
			t.Fatal(err)
		}
		requireOneState(t, directory)
		requireNoError(t, directory.Close())
	})
}

func TestOpenFailsIfTheLogCannotBeFlushed(t *testing.T) {
	disk := vfs.NewMem()
	requireNoError(t, mustOpen(t, disk).Close()) // Its identity is only in the log's WAL.
	var failureCount atomic.Int64
	hasReturned := make(chan struct{})
	defer close(hasReturned)
	_, err := Open(buildConfig(errorfs.Wrap(disk, errorfs.InjectorFunc(func(operation errorfs.Op) error {
		if operation.Kind != errorfs.OpCreate || !strings.HasSuffix(operation.Path, ".sst") {
			return nil
		}
		if failureCount.Add(1) == 1 {
			return syscall.ENOSPC
		}
		select {
		case <-hasReturned:
		case <-time.After(time.Minute):
			t.Error("Open waits for a flush that has failed")
		}
		return nil
	}))))
	if !errors.Is(err, syscall.ENOSPC) {
		t.Fatalf("Open returned %v, expected ENOSPC", err)
	}
}
