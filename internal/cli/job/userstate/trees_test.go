package userstate

import (
	"math/rand/v2"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/nuvola-labs/tine/internal/dev/knownbug"
)

// storeChanges has arguments of changeNamedFiles by the path of a directory within a store.
type storeChanges map[string]string

func (c storeChanges) apply(t *testing.T, store, content string) {
	for directory, names := range c {
		changeNamedFiles(t, filepath.Join(store, directory), names, content)
	}
}

func startStoreJob(t *testing.T, store string, initial storeChanges) (*simulation, *WriteBack) {
	root := t.TempDir()
	s := &simulation{
		t: t, random: rand.New(rand.NewPCG(1, 0)), host: root + "/host", upper: root + "/upper", job: root + "/job",
	}
	initial.apply(t, filepath.Join(s.host, store), "initial")
	return s, s.startJob()
}

// readTree returns the host's files below directory, by their paths within it.
func (s *simulation) readTree(directory string) map[string]string {
	files := map[string]string{}
	for path, content := range s.readFiles(s.host) {
		if rest, isWithin := strings.CutPrefix(path, directory+"/"); isWithin {
			files[rest] = content
		}
	}
	return files
}

func TestStoreWithUnrelatedFileNamesIsNotMerged(t *testing.T) {
	t.Parallel()
	const store = "tmp/store"
	for name, test := range map[string]struct {
		initial, job, host storeChanges
		// expectedCount is the number of files in the conflict path, and discarded has the job's removals.
		expectedCount int
		discarded     string
	}{
		"compaction": {
			initial: storeChanges{".": "MANIFEST 1.ldb"}, job: storeChanges{".": "MANIFEST !1.ldb 3.ldb"},
			host: storeChanges{".": "MANIFEST 2.ldb"}, expectedCount: 2, discarded: "file1.ldb",
		},
		"conflicting removal": {
			initial: storeChanges{".": "MANIFEST 1.log"}, job: storeChanges{".": "MANIFEST !1.log 2.ldb"},
			host: storeChanges{".": "1.log"}, expectedCount: 2, discarded: "file1.log",
		},
		"created by both": {
			job: storeChanges{".": "CURRENT MANIFEST 3.log"}, host: storeChanges{".": "CURRENT MANIFEST 2.log"},
			expectedCount: 3,
		},
		"subdirectories": {
			initial: storeChanges{"data": "1", "meta": "head"}, host: storeChanges{"meta": "head"},
			job: storeChanges{"data": "1", "meta": "head", "new": "2"}, expectedCount: 3,
		},
		"renamed by the host": {
			initial: storeChanges{".": "index log"}, job: storeChanges{".": "index log"},
			host: storeChanges{".": "log>old"}, expectedCount: 2,
		},
		"companions": {
			initial: storeChanges{".": "a.dat a.dir a.idx"}, job: storeChanges{".": "a.dat a.dir !a.idx a-log"},
			host: storeChanges{".": "a.dir"}, expectedCount: 3, discarded: "filea.idx",
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			s, writeBack := startStoreJob(t, store, test.initial)
			host := filepath.Join(s.host, store)
			test.job.apply(t, filepath.Join(s.job, store), "job")
			test.host.apply(t, host, "host")
			expectedFiles := s.readTree(store)
			outcome, err := writeBack.Apply(s.plan.Private, s.views)
			require.NoError(t, err)
			require.Equal(t, expectedFiles, s.readTree(store))
			expected := Outcome{ConflictPaths: []string{host + testSuffix}}
			if test.discarded != "" {
				expected.DiscardedPaths = []string{filepath.Join(host, test.discarded)}
			}
			require.Equal(t, expected, outcome)
			jobFiles := s.readTree(store + testSuffix)
			require.Len(t, jobFiles, test.expectedCount)
			for _, content := range jobFiles {
				require.Equal(t, "job", content)
			}
		})
	}
}

func TestJobRemovesNoPartOfAStoreThatTheHostHasChanged(t *testing.T) {
	t.Parallel()
	const store = "tmp/store"
	for name, replace := range map[string]func(path string) error{
		"nothing":   func(string) error { return nil },
		"file":      func(path string) error { return os.WriteFile(path, nil, 0o644) },
		"directory": func(path string) error { return os.Mkdir(path, 0o755) },
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			s, writeBack := startStoreJob(t, store, storeChanges{".": "1.ldb 2.log"})
			require.NoError(t, os.RemoveAll(filepath.Join(s.job, store)))
			require.NoError(t, replace(filepath.Join(s.job, store)))
			changeNamedFiles(t, filepath.Join(s.host, store), "2.log", "host")
			outcome, err := writeBack.Apply(s.plan.Private, s.views)
			require.NoError(t, err)
			require.NotZero(t, outcome)
			require.Equal(t, map[string]string{"file1.ldb": "initial", "file2.log": "host"}, s.readTree(store))
		})
	}
}

func TestFileThatTheJobMovesIntoADirectoryIsNoConflict(t *testing.T) {
	t.Parallel()
	s, writeBack := startStoreJob(t, "tmp", storeChanges{"store": "a b", "source": "c"})
	changeNamedFiles(t, s.job+"/tmp/store", "a b", "job")
	require.NoError(t, os.Rename(s.job+"/tmp/source/filec", s.job+"/tmp/store/filec"))
	changeNamedFiles(t, s.host+"/tmp/store", "d", "host")
	outcome, err := writeBack.Apply(s.plan.Private, s.views)
	require.NoError(t, err)
	require.Empty(t, outcome.ConflictPaths)
	require.Equal(t, map[string]string{"filea": "job", "fileb": "job", "filec": "initial", "filed": "host"},
		s.readTree("tmp/store"))
}

func TestNewSegmentOfAConflictingLogDoesNotReachItsPath(t *testing.T) {
	t.Parallel()
	const failure = "the host's log has a segment of the job's"
	if knownbug.ExpectFailure(t, "write-back-merges-multi-file-store", failure) {
		return
	}
	s, writeBack := startStoreJob(t, "tmp/store", storeChanges{".": "1.log"})
	changeNamedFiles(t, s.job+"/tmp/store", "1.log 2.log", "job")
	changeNamedFiles(t, s.host+"/tmp/store", "1.log", "host")
	_, err := writeBack.Apply(s.plan.Private, s.views)
	require.NoError(t, err)
	require.NoFileExists(t, s.host+"/tmp/store/file2.log", failure)
}
