package userstate

import (
	"fmt"
	"io/fs"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/nuvola-labs/tine/internal/host/job/resources"
	"github.com/nuvola-labs/tine/internal/linux/fd"
)

const testSuffix = ".tine-test"

var testKinds = map[string]Kind{"home": Home, "tmp": Temporary, "state": State}

// simulation has real overlays. Its paths are relative to host, upper and job, and start with a key of testKinds.
type simulation struct {
	t                *testing.T
	random           *rand.Rand
	host, upper, job string
	// writesState lets the job use the paths that are discarded.
	writesState bool
	lineCount   int
	plan        Plan
	views       []View
}

func (s *simulation) pick(names ...string) string { return names[s.random.IntN(len(names))] }

func (s *simulation) pickDirectory() string {
	if s.writesState && s.random.IntN(5) == 0 {
		return s.pick("state/a", "home/.hidden")
	}
	return filepath.Join(s.pick("home", "tmp"), s.pick("a", "b", "a/a", "a/b", "b/a"))
}

func (s *simulation) pickFile() string {
	if s.random.IntN(5) == 0 {
		return filepath.Join(s.pick("home", "tmp"), s.pick("x", "a"))
	}
	return filepath.Join(s.pickDirectory(), s.pick("x", "y"))
}

// writeFile puts a line that no other file has after prefix. As any operation, it may fail, such as with EISDIR.
func (s *simulation) writeFile(path string, prefix []byte) error {
	s.lineCount++
	_ = os.MkdirAll(filepath.Dir(path), 0o755)
	return os.WriteFile(path, fmt.Appendf(prefix, "line %d\n", s.lineCount), 0o644)
}

func (s *simulation) changeFiles(root string) {
	path := filepath.Join(root, s.pickFile())
	content, err := os.ReadFile(path)
	switch s.pick("write", "append", "remove", "remove tree", "archive", "archive") {
	case "write":
		_ = s.writeFile(path, nil)
	case "append":
		_ = s.writeFile(path, content)
	case "remove":
		_ = os.Remove(path)
	case "remove tree":
		_ = os.RemoveAll(filepath.Join(root, s.pickDirectory()))
	case "archive": // The destination has neither the size nor the mtime of its source.
		if err == nil && s.writeFile(filepath.Join(root, s.pickFile()), content) == nil {
			_ = os.Remove(path)
		}
	}
}

func (s *simulation) startJob() *WriteBack {
	for name := range testKinds {
		require.NoError(s.t, os.MkdirAll(filepath.Join(s.host, name), 0o755))
	}
	for range 25 {
		_ = s.writeFile(filepath.Join(s.host, s.pickFile()), nil)
	}
	for now := time.Now(); !ReadFileClock().After(now); {
		time.Sleep(time.Millisecond)
	}
	writeBack := &WriteBack{StartTime: ReadFileClock(), Suffix: testSuffix, FindCopies: resources.FindCopies}
	for _, name := range []string{"home", "tmp", "state"} {
		lower, upper, work := filepath.Join(s.host, name), filepath.Join(s.upper, name), s.upper+"-work-"+name
		for _, path := range []string{upper, work, s.job} {
			require.NoError(s.t, os.MkdirAll(path, 0o755))
		}
		s.plan.addPrivate(Directory{Path: lower, Kind: testKinds[name]})
		merged, err := fd.CreateMount("overlay", 0, "lowerdir="+lower, "upperdir="+upper, "workdir="+work,
			"redirect_dir=nofollow", "metacopy=off", "index=off", "xino=auto", "volatile")
		require.NoError(s.t, err)
		changes, err := os.Open(upper)
		require.NoError(s.t, err)
		s.t.Cleanup(func() {
			fd.Close(merged)
			require.NoError(s.t, changes.Close())
		})
		s.views = append(s.views, View{Merged: merged, Upper: int(changes.Fd())})
		require.NoError(s.t, os.Symlink(fd.GetPath(merged), filepath.Join(s.job, name)))
	}
	return writeBack
}

// readFiles returns the content of each file by its relative path. That of a whiteout is empty.
func (s *simulation) readFiles(root string) map[string]string {
	files := map[string]string{}
	for name := range testKinds {
		directory := os.DirFS(filepath.Join(root, name))
		require.NoError(s.t, fs.WalkDir(directory, ".", func(path string, entry fs.DirEntry, err error) error {
			if err == nil && !entry.IsDir() {
				content, _ := fs.ReadFile(directory, path)
				files[filepath.Join(name, path)] = string(content)
			}
			return err
		}))
	}
	return files
}

func containsText(files map[string]string, text string) bool {
	for _, content := range files {
		if strings.Contains(content, text) {
			return true
		}
	}
	return false
}

// runOperations returns the files at the job's start.
func (s *simulation) runOperations(hasHostChanges bool) map[string]string {
	initial := s.readFiles(s.host)
	for range 12 {
		s.changeFiles(s.job)
		if hasHostChanges && s.random.IntN(4) == 0 {
			s.changeFiles(s.host)
		}
	}
	if hasHostChanges {
		// These come last, since the job may change a directory that it has first seen at its new path.
		for range 3 {
			target := filepath.Join(s.host, s.pickDirectory())
			_ = os.Rename(target, fmt.Sprint(target, s.random.Int()))
			_ = os.Rename(filepath.Join(s.host, s.pickDirectory()), target)
		}
		for range 4 { // A conflict with one of these files makes the write-back fail.
			_ = os.WriteFile(filepath.Join(s.host, s.pickFile()+testSuffix), []byte("occupied\n"), 0o644)
		}
	}
	return initial
}

func (s *simulation) checkInvariants(hasHostChanges bool) {
	writeBack := s.startJob()
	initial := s.runOperations(hasHostChanges)
	before, changes := s.readFiles(s.host), s.readFiles(s.upper)
	var expected map[string]string
	if !hasHostChanges && !s.writesState {
		expected = s.readFiles(s.job)
	}
	outcome, err := writeBack.Apply(s.plan.Private, s.views)
	after := s.readFiles(s.host)
	if expected != nil {
		require.NoError(s.t, err)
		require.Zero(s.t, outcome)
		require.Equal(s.t, expected, after)
	}
	isJobKept := true
	for path, content := range changes {
		isJobKept = isJobKept && containsText(after, content)
		if after[path] != content {
			require.True(s.t, s.isNamed(path, outcome, err), "%s is not named in %v or %v", path, outcome, err)
		}
	}
	for path, content := range before {
		require.True(s.t, isJobKept || containsText(after, content), "%s is destroyed", path)
		if content != initial[path] {
			require.Equal(s.t, content, after[path], "the host has changed %s", path)
		}
	}
}

func (s *simulation) isNamed(path string, outcome Outcome, err error) bool {
	for path = filepath.Join(s.host, path); path != s.host; path = filepath.Dir(path) {
		if slices.Contains(outcome.DiscardedPaths, path) || slices.Contains(outcome.ConflictPaths, path+testSuffix) ||
			strings.Contains(fmt.Sprint(err), `"`+path+`"`) {
			return true
		}
	}
	return false
}

func TestRandomOperationsKeepTheInvariantsOfTheWriteBack(t *testing.T) {
	t.Parallel()
	for seed := range uint64(80) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			root := t.TempDir()
			s := simulation{
				t: t, random: rand.New(rand.NewPCG(seed, 0)), writesState: seed%2 == 0,
				host: root + "/host", upper: root + "/upper", job: root + "/job",
			}
			s.checkInvariants(seed%8 >= 2)
		})
	}
}

func TestEveryEntryMayBeACopyIfFindCopiesFails(t *testing.T) {
	t.Parallel()
	s, writeBack := startOutputJob(t)
	writeBack.FindCopies = func(int, []string) ([]bool, error) { return nil, os.ErrDeadlineExceeded }
	require.NoError(t, os.Remove(s.host+"/tmp/ci/latest"))
	outcome, err := writeBack.Apply(s.plan.Private, s.views)
	require.NoError(t, err)
	conflictPath := s.host + "/tmp/ci" + testSuffix
	require.Equal(t, []string{conflictPath}, outcome.ConflictPaths)
	require.FileExists(t, conflictPath+"/latest")
	require.FileExists(t, conflictPath+"/result")
	require.NoFileExists(t, s.host+"/tmp/ci/result")
}
