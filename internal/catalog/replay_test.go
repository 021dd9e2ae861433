package catalog

import (
	"compress/gzip"
	"crypto/sha256"
	"encoding/hex"
	"encoding/json"
	"fmt"
	"os"
	"testing"

	"github.com/cockroachdb/pebble/v2"
	"github.com/stretchr/testify/require"

	"github.com/nuvola-labs/tine/internal/errcode"
)

// recordedLog is a log of an earlier release, with the result of replayLog in that release.
type recordedLog struct {
	Indexes  []uint64
	Commands [][]byte
	Digest   string
}

// replayLog returns a hash of the error class of each rejection, and of all rows after each command.
func replayLog(t *testing.T, log recordedLog) string {
	f := newFixture(t)
	hash := sha256.New()
	for position, encoded := range log.Commands {
		f.index = log.Indexes[position]
		batch := f.database.NewIndexedBatch()
		if rejection := f.applyEncoded(batch, encoded).Rejection; rejection != nil {
			_, _ = fmt.Fprintln(hash, f.index, errcode.Classify(rejection))
		}
		require.NoError(t, batch.Commit(pebble.NoSync))
		require.NoError(t, batch.Close())
		for rowKey, value := range f.newReader().scanRange(0, key{0}, key{0xff}) {
			_, _ = fmt.Fprintf(hash, "%x %x\n", []byte(rowKey), value)
		}
	}
	return hex.EncodeToString(hash.Sum(nil))
}

// The file has logs of versions 1 and 2 that the tests of release 0.2.0, at 8467e9d, applied.
func TestCommandsOfEarlierVersionsKeepTheirEffects(t *testing.T) {
	file, err := os.Open("testdata/0.2.0-logs.json.gz")
	require.NoError(t, err)
	defer func() { require.NoError(t, file.Close()) }()
	reader, err := gzip.NewReader(file)
	require.NoError(t, err)
	var logs []recordedLog
	require.NoError(t, json.NewDecoder(reader).Decode(&logs))
	require.NotEmpty(t, logs)
	for index, log := range logs {
		require.Equal(t, log.Digest, replayLog(t, log), "log %d", index)
	}
}
