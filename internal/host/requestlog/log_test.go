package requestlog

import (
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/nuvola-labs/tine/internal/base/errcode"
)

var (
	testBinding = Binding{Fingerprint: 1, MessageHash: 7, Selector: "/link/job", UID: 1000}
	testTarget  = Target{MountID: "first", Workspace: "job", Path: "/mnt/job"}
)

func openLog(t testing.TB, config Config) *Log {
	t.Helper()
	l, err := Open(config)
	require.NoError(t, err)
	t.Cleanup(func() { _ = l.Close() }) // The test may have closed it.
	return l
}

func reopenLog(t testing.TB, l *Log) *Log {
	t.Helper()
	require.NoError(t, l.Close())
	return openLog(t, l.config)
}

func beginRequest(t testing.TB, l *Log, id string) *Request {
	t.Helper()
	r, err := l.Begin(id, testBinding)
	require.NoError(t, err)
	r.SetTarget(testTarget)
	return r
}

// finishRequests adds requests whose responses are their ids, padded to byteCount. It flushes none.
func finishRequests(t testing.TB, l *Log, prefix string, count, byteCount int) {
	t.Helper()
	for index := range count {
		r := beginRequest(t, l, fmt.Sprint(prefix, index))
		r.MarkResolvable()
		require.NoError(t, r.Finish(fmt.Appendf(nil, "%-*s", byteCount, r.id)))
	}
}

func requireResponse(t testing.TB, l *Log, id string) {
	t.Helper()
	response, isDone := beginRequest(t, l, id).GetResponse()
	require.True(t, isDone, id)
	require.Equal(t, id, strings.TrimSpace(string(response)))
}

func TestResultSurvivesAnyNumberOfLaterRequests(t *testing.T) {
	t.Parallel()
	l := openLog(t, Config{Directory: t.TempDir()})
	const count = 70_000
	finishRequests(t, l, "request", count, 0)
	require.NoError(t, beginRequest(t, l, "pending").RecordIntent())
	forgotten := beginRequest(t, l, "forgotten")
	require.NoError(t, forgotten.RecordIntent())
	finishRequests(t, l, "filler", 20, 100_000)
	forgotten.Forget()
	require.Greater(t, len(l.sealed), 4)

	for _, corrupt := range []func(){
		func() {},
		func() { require.NoError(t, os.Truncate(l.sealed[1].path+indexSuffix, 100)) },
		func() { require.NoError(t, os.Remove(l.sealed[0].path+indexSuffix)) },
	} {
		corrupt()
		l = reopenLog(t, l)
		for index := 0; index < count; index += 97 {
			requireResponse(t, l, fmt.Sprint("request", index))
		}
		require.True(t, beginRequest(t, l, "pending").IsRepeated())
		require.False(t, beginRequest(t, l, "forgotten").IsRepeated())
		require.False(t, beginRequest(t, l, "new").IsRepeated())
	}
}

func TestRequestIDIsBoundToItsCall(t *testing.T) {
	t.Parallel()
	l := openLog(t, Config{Directory: t.TempDir()})
	require.NoError(t, beginRequest(t, l, "id").RecordIntent())
	for binding, isAccepted := range map[Binding]bool{
		{1, 0, "/link/job", 1000}: true, {1, 0, "job", 1000}: true, {1, 0, "/mnt/job", 1000}: true,
		{1, 0, "/mnt/job/src", 1000}: true, {1, 0, "job", 0}: true, {1, 7, "job", 1000}: true,
		{2, 0, "/link/job", 1000}: false, {1, 0, "other", 1000}: false, {1, 0, "/mnt/job2", 1000}: false,
		{1, 0, "/mnt/job/../other", 1000}: false, {1, 0, "job", 1001}: false, {1, 8, "job", 1000}: false,
	} {
		_, err := l.Begin("id", binding)
		if isAccepted {
			require.NoError(t, err, "%v", binding)
		} else {
			require.ErrorIs(t, err, errcode.InvalidArgument, "%v", binding)
		}
	}
}

func TestEntriesExpireAfterADayOfUptime(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		l := openLog(t, Config{Directory: t.TempDir()})
		finishRequests(t, l, "old", 40, 100_000)
		time.Sleep(Retention - time.Hour)
		require.NoError(t, l.Close())
		time.Sleep(10 * Retention)
		l = openLog(t, l.config)
		requireResponse(t, l, "old0")
		finishRequests(t, l, "new", 1, 0)

		time.Sleep(2 * time.Hour)
		require.False(t, beginRequest(t, l, "old39").IsRepeated())
		requireResponse(t, l, "new0")
		require.EqualValues(t, minSegmentBytes, l.GetBytes())
		entries, err := os.ReadDir(l.config.Directory)
		require.NoError(t, err)
		require.Len(t, entries, 2)
	})
}

func TestMaxBytesDropsTheOldestEntries(t *testing.T) {
	t.Parallel()
	l := openLog(t, Config{Directory: t.TempDir(), MaxBytes: 4 * minSegmentBytes})
	finishRequests(t, l, "request", 200, 100_000)
	require.LessOrEqual(t, l.GetBytes(), l.config.MaxBytes+minSegmentBytes)
	require.False(t, beginRequest(t, l, "request0").IsRepeated())
	requireResponse(t, l, "request180")
}

func TestTornRecordHidesNoOther(t *testing.T) {
	t.Parallel()
	l := openLog(t, Config{Directory: t.TempDir()})
	finishRequests(t, l, "request", 3, 8192)
	_, err := l.active.file.WriteAt(make([]byte, 4096), 12288)
	require.NoError(t, err)
	l = reopenLog(t, l)
	finishRequests(t, l, "later", 1, 0)
	l = reopenLog(t, l)
	for _, id := range []string{"request0", "request2", "later0"} {
		requireResponse(t, l, id)
	}
	require.False(t, beginRequest(t, l, "request1").IsRepeated())
}

func TestFullDiskLeavesRoomForRemovals(t *testing.T) {
	t.Parallel()
	directory := t.TempDir()
	require.NoError(t, unix.Mount("tmpfs", directory, "tmpfs", 0, "size=2500k"))
	t.Cleanup(func() { require.NoError(t, unix.Unmount(directory, unix.MNT_DETACH)) })
	l := openLog(t, Config{Directory: directory})
	var err error
	for index := 0; err == nil; index++ {
		err = beginRequest(t, l, fmt.Sprint(index)).RecordIntent()
	}
	require.ErrorIs(t, err, unix.ENOSPC)
	for index := range 1000 {
		require.NoError(t, beginRequest(t, l, fmt.Sprint("discard", index)).RecordRemoval(nil))
	}
	require.NoError(t, beginRequest(t, l, "discard0").CancelRemoval())
	require.NoError(t, unix.Mount("", directory, "", unix.MS_REMOUNT, "size=4m"))
	require.NoError(t, beginRequest(t, l, "later").RecordIntent())
}

func TestRepeatedRemovalSelectsNoLaterMount(t *testing.T) {
	t.Parallel()
	l := openLog(t, Config{Directory: t.TempDir()})
	require.NoError(t, beginRequest(t, l, "id").RecordRemoval([]byte("head")))
	r := beginRequest(t, reopenLog(t, l), "id")
	later := Target{MountID: "second", Workspace: "job", Path: "/mnt/job"}

	removal, err := r.FindRemoval(testTarget, func(string) bool { return true })
	require.NoError(t, err)
	require.Zero(t, removal)
	_, err = r.FindRemoval(later, func(string) bool { return true })
	require.ErrorIs(t, err, errcode.InvalidArgument)
	removal, err = r.FindRemoval(later, func(string) bool { return false })
	require.NoError(t, err)
	require.Equal(t, Removal{IsGone: true, HasResult: true, Result: []byte("head")}, removal)
}

// Release 0.1.0 wrote testdata/ring.gz with the request ids "checkpoint", and "discard" for testTarget.
func TestRingOfTheFirstReleaseIsReadForADay(t *testing.T) {
	t.Parallel()
	data, err := exec.Command("gzip", "--decompress", "--stdout", "testdata/ring.gz").Output()
	require.NoError(t, err)
	path := filepath.Join(t.TempDir(), "requests")
	require.NoError(t, os.WriteFile(path, data, 0o600))
	ring, err := OpenRing(path)
	require.NoError(t, err)
	synctest.Test(t, func(t *testing.T) {
		l := openLog(t, Config{Directory: t.TempDir(), Ring: ring})
		describeRemoval := func(id string, selected Target) string {
			r, err := l.Begin(id, testBinding)
			require.NoError(t, err)
			removal, err := r.FindRemoval(selected, nil)
			return fmt.Sprint(r.IsRepeated(), removal.IsGone, errors.Is(err, errcode.InvalidArgument))
		}
		later := Target{MountID: "second", Workspace: "job"}
		require.Equal(t, "true false false", describeRemoval("discard", testTarget))
		require.Equal(t, "true true false", describeRemoval("discard", later))
		require.Equal(t, "true true false", describeRemoval("discard", Target{}))
		require.Equal(t, "true false true", describeRemoval("discard", Target{MountID: "third", Workspace: "other"}))
		require.Equal(t, "true false true", describeRemoval("checkpoint", later))
		require.Equal(t, "false false false", describeRemoval("new", later))

		time.Sleep(Retention + time.Hour)
		require.Equal(t, "false false false", describeRemoval("discard", later))
		require.NoFileExists(t, path)
	})
}

func FuzzDecodeEntry(f *testing.F) {
	f.Add((&entry{state: stateDone, binding: testBinding, target: testTarget, result: []byte("result")}).encode())
	f.Fuzz(func(t *testing.T, data []byte) {
		if len(data) >= recordHeaderBytes {
			body := data[recordHeaderBytes:]
			body = body[:min(len(body), int(binary.BigEndian.Uint32(data)))]
			binary.BigEndian.PutUint32(data[4:], crc32.Checksum(body, crcTable))
		}
		if decoded, length := decodeEntry(data); length > 0 {
			again, _ := decodeEntry(decoded.encode())
			require.Equal(t, decoded, again)
		}
	})
}

// BenchmarkCheckpoint is what a checkpoint costs a log that holds requestCount earlier ones.
func BenchmarkCheckpoint(b *testing.B) {
	// A day of the fleet's 2,500 checkpoints a second on one of 600 hosts, and on a host with 500 of its 40,000 mounts.
	for _, requestCount := range []int{0, 360_000, 2_700_000} {
		b.Run(fmt.Sprint(requestCount), func(b *testing.B) {
			l := openLog(b, Config{Directory: b.TempDir()})
			for index := range requestCount {
				r := beginRequest(b, l, fmt.Sprint("earlier", index))
				require.NoError(b, errors.Join(l.put(r.entry, false), l.put(entry{
					key: r.entry.key, state: stateDone, binding: testBinding, target: testTarget,
					result: make([]byte, 130),
				}, false)))
			}
			start := time.Now()
			l = reopenLog(b, l)
			openDuration := time.Since(start)
			for index := 0; b.Loop(); index++ {
				r := beginRequest(b, l, fmt.Sprint(index))
				require.NoError(b, r.RecordIntent())
				r.MarkResolvable()
				require.NoError(b, r.Finish(make([]byte, 130)))
			}
			b.ReportMetric(float64(openDuration.Milliseconds()), "open-ms")
			b.ReportMetric(float64(l.GetBytes()>>20), "MiB")
		})
	}
}

func TestTargetAndResolutionOutlastAFailedTry(t *testing.T) {
	t.Parallel()
	l := openLog(t, Config{Directory: t.TempDir()})
	beginRequest(t, l, "killed").RecordTarget()
	failed := beginRequest(t, l, "failed")
	require.NoError(t, failed.RecordResolution([]byte("job@1")))
	failed.Forget()
	l = reopenLog(t, l)

	for id, expectedResolution := range map[string]string{"killed": "", "failed": "job@1"} {
		repeated, err := l.Begin(id, testBinding)
		require.NoError(t, err)
		repeated.SetTarget(Target{MountID: "second"})
		require.Equal(t, testTarget.MountID, repeated.GetMountID())
		require.Equal(t, expectedResolution, string(repeated.GetResolution()))
	}
	other, err := l.Begin("failed", Binding{Fingerprint: 2})
	require.NoError(t, err)
	require.Empty(t, other.GetMountID())
	require.Empty(t, other.GetResolution())
}
