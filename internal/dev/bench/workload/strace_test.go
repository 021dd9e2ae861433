package workload_test

import (
	"bytes"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/nuvola-labs/tine/internal/dev/bench/measure"
	"github.com/nuvola-labs/tine/internal/dev/bench/workload"
)

const oddName = "a \"b\">,\n\xff"

// traceScript runs script under strace in a new tree, and returns the tree and the log.
func traceScript(t testing.TB, script string) (root string, log []byte) {
	root = t.TempDir()
	require.NoError(t, os.Mkdir(filepath.Join(root, "src"), 0o755))
	for _, name := range []string{"src/one", "src/two", oddName} {
		require.NoError(t, os.WriteFile(filepath.Join(root, name), []byte(name), 0o644))
	}
	require.NoError(t, os.Symlink("src", filepath.Join(root, "link")))
	logPath := filepath.Join(t.TempDir(), "log")
	command := exec.Command(
		"strace", slices.Concat(workload.StraceOptions, []string{"-o", logPath, "sh", "-c", script})...,
	)
	command.Dir = root
	output, err := command.CombinedOutput()
	require.NoError(t, err, string(output))
	log, err = os.ReadFile(logPath)
	require.NoError(t, err)
	return root, log
}

func listPaths(trace workload.Trace, kind workload.AccessKind) (paths []string) {
	for _, access := range trace {
		if access.Kind == kind {
			paths = append(paths, access.File.Path)
		}
	}
	return paths
}

func TestRecordingHasEachAccessOnce(t *testing.T) {
	root, log := traceScript(t, "cat link/two src/two a*; ls src; cat missing; cd src; cat ../src/one; : >>two; true")
	trace, err := workload.ConvertStraceLog(bytes.NewReader(log), root, 1000)
	require.NoError(t, err)
	require.Equal(t, []string{"src/two", oddName, "src/one"}, listPaths(trace, workload.Read))
	require.Equal(t, []string{"src"}, listPaths(trace, workload.List))
	require.Contains(t, listPaths(trace, workload.Lookup), "missing")

	short, err := workload.ConvertStraceLog(bytes.NewReader(log), root, 2)
	require.NoError(t, err)
	require.Equal(t, []string{"src/two", oddName}, listPaths(short, workload.Read))
}

func TestReplayDetectsEachKindOfDifference(t *testing.T) {
	for _, script := range []string{"echo x >>src/one", "touch src/three", "mv src/two src/owt", "touch missing"} {
		root, log := traceScript(t, "cat src/one; ls src; cat missing; true")
		recorded, err := workload.ConvertStraceLog(bytes.NewReader(log), root, 1000)
		require.NoError(t, err)
		var file bytes.Buffer
		require.NoError(t, recorded.WriteRecording(&file))
		trace, err := workload.ReadRecording(&file)
		require.NoError(t, err)
		require.NoError(t, trace.Replay(t.Context(), root))

		change := exec.Command("sh", "-c", script)
		change.Dir = root
		require.NoError(t, change.Run())
		require.ErrorIs(t, trace.Replay(t.Context(), root), measure.ErrWrongResult, script)
	}
}

func FuzzConvertStraceLog(f *testing.F) {
	root, log := traceScript(f, "cat src/one; ls src")
	for line := range strings.Lines(string(log)) {
		f.Add(line)
	}
	f.Fuzz(func(t *testing.T, log string) {
		trace, _ := workload.ConvertStraceLog(strings.NewReader(log), root, 10)
		for _, access := range trace {
			require.True(t, filepath.IsLocal(access.File.Path), access.File.Path)
		}
	})
}
