package requestlog

import (
	"encoding/binary"
	"hash/crc32"
	"os"
	"strconv"
	"testing"

	"github.com/stretchr/testify/require"
)

// cancelAfterRestart reopens l, and reports whether the removal with id still has a result after CancelRemovals.
func cancelAfterRestart(t *testing.T, l *Log, id string, isMounted bool) (reopened *Log, hasResult bool) {
	t.Helper()
	l = reopenLog(t, l)
	require.NoError(t, l.CancelRemovals(func(string) bool { return isMounted }))
	removal, err := beginRequest(t, l, id).FindRemoval(Target{}, func(string) bool { return false })
	require.NoError(t, err)
	return l, removal.HasResult
}

func TestInterruptedRemovalInASealedSegmentIsCanceled(t *testing.T) {
	t.Parallel()
	l := openLog(t, Config{Directory: t.TempDir()})
	require.NoError(t, beginRequest(t, l, "active").RecordRemoval([]byte("head")))
	l, hasResult := cancelAfterRestart(t, l, "active", true)
	require.False(t, hasResult, "the removal of the active segment has a result")

	finished := beginRequest(t, l, "finished")
	require.NoError(t, finished.RecordRemoval([]byte("head")))
	require.NoError(t, beginRequest(t, l, "sealed").RecordRemoval([]byte("head")))
	finishRequests(t, l, "later", 3*minSegmentBytes/4096, 4096)
	require.NoError(t, finished.Finish([]byte("finished")))
	require.NotNil(t, loadIndex(l.sealed[0].path))
	l, hasResult = cancelAfterRestart(t, l, "sealed", false)
	require.True(t, hasResult, "a removal that has committed was canceled")
	l, hasResult = cancelAfterRestart(t, l, "sealed", true)
	require.False(t, hasResult, "the removal was not canceled")
	requireResponse(t, l, "finished")
}

func TestIndexWithoutRemovalFlagsIsRebuilt(t *testing.T) {
	t.Parallel()
	l := openLog(t, Config{Directory: t.TempDir()})
	require.NoError(t, beginRequest(t, l, "sealed").RecordRemoval([]byte("head")))
	finishRequests(t, l, "later", 3*minSegmentBytes/4096, 4096)
	// This is the index that release 0.2.0 writes.
	path := l.sealed[0].path + indexSuffix
	data, err := os.ReadFile(path)
	require.NoError(t, err)
	for offset := indexHeaderBytes + 7; offset < len(data); offset += 8 {
		data[offset] &^= unresolvedFlag
	}
	binary.BigEndian.PutUint32(data, crc32.Checksum(data[4:], crcTable))
	require.NoError(t, os.WriteFile(path, data, 0o600))
	_, hasResult := cancelAfterRestart(t, l, "sealed", true)
	require.False(t, hasResult)
}

func TestNoteLastsUntilItsDeletionAcrossSegmentsAndRestarts(t *testing.T) {
	t.Parallel()
	config := Config{Directory: t.TempDir()}
	log, err := Open(config)
	require.NoError(t, err)
	// The fillers seal several segments, whose indexes are all that the next start reads.
	filler := make([]byte, maxRecordBytes/2)
	for _, name := range []string{"kept", "deleted"} {
		_, err := log.PutNote(name, []byte("data of "+name))
		require.NoError(t, err)
	}
	for index := range 4 * minSegmentBytes / len(filler) {
		require.NoError(t, log.put(entry{key: hashID(strconv.Itoa(index)), state: stateDone, result: filler}, false))
	}
	require.NoError(t, log.DeleteNote("deleted"))
	require.NoError(t, log.Close())

	log, err = Open(config)
	require.NoError(t, err)
	require.NoError(t, log.CancelRemovals(func(string) bool { return true }))
	notes, err := log.ListNotes()
	require.NoError(t, err)
	require.Equal(t, map[string][]byte{"kept": []byte("data of kept")}, notes)
	require.NoError(t, log.Close())
}
