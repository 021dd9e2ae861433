package storage

import (
	"bytes"
	"errors"
	"fmt"
	"log/slog"
	"math"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"
)

func buildConfig(fs vfs.FS) Config {
	return Config{
		FS:         fs,
		Path:       "/parent/data",
		ClusterID:  "cluster",
		ServerName: "server",
		CacheBytes: 1 << 20,
		Logger:     slog.New(slog.DiscardHandler),
	}
}

func requireNoError(t testing.TB, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func mustOpen(t testing.TB, fs vfs.FS) *Directory {
	t.Helper()
	directory, err := Open(buildConfig(fs))
	requireNoError(t, err)
	return directory
}

// logModel is the expected log. entries[0] stands for index 0.
type logModel struct {
	random    *rand.Rand
	fs        *vfs.MemFS
	directory *Directory
	entries   []*raftpb.Entry
	term      uint64
	truncated uint64
}

func (m *logModel) appendEntries(t *testing.T) {
	var requests []*raftpb.Message
	for range 1 + m.random.IntN(3) {
		m.term++
		replacedCount := m.random.IntN(min(4, len(m.entries)-int(m.truncated)))
		m.entries = m.entries[:len(m.entries)-replacedCount]
		request := &raftpb.Message{Term: new(m.term), Vote: new(m.term + 1)}
		for range 1 + m.random.IntN(3) {
			size := m.random.IntN(500)
			if m.random.IntN(30) == 0 {
				size = maxTailBytes // This pushes earlier entries out of the tail cache.
			}
			entry := &raftpb.Entry{
				Term:  new(m.term),
				Index: new(uint64(len(m.entries))),
				Data:  bytes.Repeat([]byte{byte(m.term)}, size),
			}
			m.entries = append(m.entries, entry)
			request.Entries = append(request.Entries, entry)
		}
		requests = append(requests, request)
	}
	_, err := m.directory.Log.Append(requests)
	requireNoError(t, err)
}

func (m *logModel) truncate(t *testing.T) {
	retainedBytes := m.random.Uint64N(2000)
	expected := uint64(len(m.entries) - 1)
	for total := uint64(0); total < retainedBytes && expected > m.truncated; expected-- {
		total += measureEntry(m.entries[expected])
	}
	index, err := m.directory.Log.FindTruncationIndex(retainedBytes)
	if err != nil || index != expected {
		t.Fatalf("the truncation index is %d with error %v, expected %d", index, err, expected)
	}
	if index > m.truncated {
		state := m.directory.state
		batch := m.directory.state.NewBatch()
		requireNoError(t, state.Commit(batch, buildApplied(m.entries[index].GetTerm(), index)))
		requireNoError(t, errors.Join(batch.Close(), state.Flush(), m.directory.Log.Truncate(index)))
		m.truncated = index
	}
}

func (m *logModel) cutPower(t *testing.T) {
	m.fs = m.fs.CrashClone(vfs.CrashCloneCfg{UnsyncedDataPercent: 50, RNG: m.random})
	requireNoError(t, m.directory.Close())
	m.directory = mustOpen(t, m.fs)
	// A truncation is not synced, so the log may have grown back.
	requireNoError(t, m.directory.Log.Truncate(m.truncated))
}

func (m *logModel) check(t *testing.T) {
	log := m.directory.Log
	last := uint64(len(m.entries) - 1)
	term, position := log.GetDurableState()
	if term != m.term || position.Index != last || position.Term != m.entries[last].GetTerm() {
		t.Fatalf("the log is in term %d and ends at %v, expected term %d and index %d", term, position, m.term, last)
	}
	if vote := log.GetHardState().GetVote(); m.term > 0 && vote != m.term+1 {
		t.Fatalf("the vote is %d, expected %d", vote, m.term+1)
	}
	if _, err := log.Entries(m.truncated, last+1, math.MaxUint64); !errors.Is(err, raft.ErrCompacted) {
		t.Fatalf("reading truncated entry %d gave error %v", m.truncated, err)
	}
	if _, err := log.Term(last + 1); !errors.Is(err, raft.ErrUnavailable) {
		t.Fatalf("reading past the end gave error %v", err)
	}
	actual, err := log.Entries(m.truncated+1, last+1, math.MaxUint64)
	if err != nil || !slices.EqualFunc(actual, m.entries[m.truncated+1:], func(a, b *raftpb.Entry) bool {
		return a.GetIndex() == b.GetIndex() && a.GetTerm() == b.GetTerm() && bytes.Equal(a.GetData(), b.GetData())
	}) {
		t.Fatalf("the %d entries after %d differ from the model, with error %v", len(actual), m.truncated, err)
	}
	if limited, err := log.Entries(m.truncated+1, last+1, 0); err != nil || len(limited) != min(1, len(actual)) {
		t.Fatalf("a limit of 0 bytes gave %d entries and error %v", len(limited), err)
	}
}

func TestLogMatchesModel(t *testing.T) {
	t.Parallel()
	for seed := range uint64(12) {
		t.Run(fmt.Sprint("seed=", seed), func(t *testing.T) {
			t.Parallel()
			m := &logModel{
				random:  rand.New(rand.NewPCG(seed, 0)),
				fs:      vfs.NewCrashableMem(),
				entries: []*raftpb.Entry{{}},
			}
			m.directory = mustOpen(t, m.fs)
			actions := []func(*testing.T){m.appendEntries, m.appendEntries, m.truncate, m.cutPower}
			for range 25 {
				actions[m.random.IntN(len(actions))](t)
				m.check(t)
			}
			requireNoError(t, m.directory.Close())
		})
	}
}

func FuzzDecodeRecord(f *testing.F) {
	f.Add(
		encodeEntryKey(7),
		record{entry: &raftpb.Entry{Term: new(uint64(2)), Data: []byte("data")}, endOffset: 28}.encode(),
	)
	f.Add([]byte{}, []byte{})
	f.Fuzz(func(t *testing.T, key, value []byte) {
		if decoded, err := decodeRecord(key, value); err == nil && !bytes.Equal(decoded.encode(), value) {
			t.Fatalf("record %x was encoded again as %x", value, decoded.encode())
		}
	})
}
