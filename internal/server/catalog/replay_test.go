package catalog

import (
	"compress/gzip"
	"crypto/sha256"
	"encoding/hex"
	"encoding/json"
	"flag"
	"fmt"
	"os"
	"strings"
	"testing"

	"github.com/cockroachdb/pebble/v2"
	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"

	"github.com/nuvola-labs/tine/internal/base/errcode"
	"github.com/nuvola-labs/tine/internal/server/catalog/catalogv1"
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
			if rowKey[0] == requestTable {
				value = removeRejectionMessage(t, value)
			}
			_, _ = fmt.Fprintf(hash, "%x %x\n", []byte(rowKey), value)
		}
	}
	return hex.EncodeToString(hash.Sum(nil))
}

// removeRejectionMessage returns the row of a request id without the wording of its error, which may change.
func removeRejectionMessage(t *testing.T, value []byte) []byte {
	row := &catalogv1.Request{}
	require.NoError(t, proto.Unmarshal(value, row))
	if row.GetRejection() == nil {
		return value
	}
	row.Rejection.Message = ""
	value, err := proto.Marshal(row)
	require.NoError(t, err)
	return value
}

func readLogs(t *testing.T, name string) (logs []recordedLog) {
	file, err := os.Open("testdata/" + name + "-logs.json.gz")
	require.NoError(t, err)
	defer func() { require.NoError(t, file.Close()) }()
	reader, err := gzip.NewReader(file)
	require.NoError(t, err)
	require.NoError(t, json.NewDecoder(reader).Decode(&logs))
	require.NotEmpty(t, logs)
	return logs
}

// The first file has logs of versions 1 and 2 that the tests of release 0.2.0, at 8467e9d, applied.
// The second has the commands of version 4's file as version 3, with the results of f4357d8c.
// The third has logs of version 4, with the results of release 0.3.0.
func TestCommandsOfEarlierVersionsKeepTheirEffects(t *testing.T) {
	t.Parallel()
	for _, name := range []string{"0.2.0", "version-3", "version-4"} {
		for index, log := range readLogs(t, name) {
			require.Equal(t, log.Digest, replayLog(t, log), "log %d of %s", index, name)
		}
	}
}

var updatesDigests = flag.Bool("update-digests", false, "record the effects of a format version that is not released")

// A server applies every command whose version it knows, so two releases that write one version must agree on each
// effect, whatever else EncodeCommand adds. The file has the digests of version 4's logs in the current version.
func TestEffectsChangeOnlyWithTheFormatVersion(t *testing.T) {
	t.Parallel()
	var digests strings.Builder
	for _, log := range readLogs(t, "version-4") {
		for position, encoded := range log.Commands {
			command := &catalogv1.Command{}
			require.NoError(t, proto.Unmarshal(encoded, command))
			if command.GetFormatVersion() == 4 {
				var err error
				log.Commands[position], err = EncodeCommand(command)
				require.NoError(t, err)
			}
		}
		digests.WriteString(replayLog(t, log) + "\n")
	}
	path := fmt.Sprintf("testdata/version-%d-digests.txt", FormatVersion)
	if *updatesDigests {
		require.NoError(t, os.WriteFile(path, []byte(digests.String()), 0o644))
	}
	expected, err := os.ReadFile(path)
	require.NoError(t, err)
	require.Equal(t, string(expected), digests.String(),
		"commands have other effects: raise FormatVersion, or pass -update-digests if it is not released")
}
