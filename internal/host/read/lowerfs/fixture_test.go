package lowerfs

import (
	"context"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/nuvola-labs/tine/internal/base/errcode"
	"github.com/nuvola-labs/tine/internal/format/pack"
	"github.com/nuvola-labs/tine/internal/format/tree"
	"github.com/nuvola-labs/tine/internal/snapshot/snapshottest"
)

// faultySource is a store that can fail or stall.
type faultySource struct {
	snapshottest.Packs
	isFailing atomic.Bool
	// gate blocks reads while it is locked, except those whose context ends.
	gate         sync.RWMutex
	blockedCount atomic.Int32
}

func (s *faultySource) Read(ctx context.Context, extent pack.Extent) ([]byte, error) {
	s.blockedCount.Add(1)
	defer s.blockedCount.Add(-1)
	opened := make(chan struct{})
	go func() {
		s.gate.RLock()
		defer s.gate.RUnlock()
		close(opened)
	}()
	select {
	case <-opened:
	case <-ctx.Done():
		return nil, ctx.Err()
	}
	if s.isFailing.Load() {
		return nil, errcode.Unavailable.Errorf("the store is down")
	}
	return s.Packs.Read(ctx, extent)
}

func startWithFiles(t *testing.T, files snapshottest.Files, config Config) (*mount, *faultySource, tree.Entry) {
	source := &faultySource{}
	root := buildSnapshot(t, &source.Packs, files.GetChange(), nil)
	return startMount(t, source, config), source, root
}

// generateFiles returns fileCount files with distinct contents in each directory.
func generateFiles(fileCount int, directories ...string) snapshottest.Files {
	files := snapshottest.Files{}
	for _, directory := range directories {
		for index := range fileCount {
			path := fmt.Sprintf("%s/%05d", directory, index)
			files[path] = snapshottest.NewFile(strings.Repeat(path, 1+index*37%700))
		}
	}
	return files
}

// readFiles returns every entry below directory.
func readFiles(t *testing.T, directory string) snapshottest.Files {
	t.Helper()
	files := snapshottest.Files{}
	require.NoError(t, filepath.WalkDir(directory, func(path string, entry fs.DirEntry, err error) error {
		if err != nil || path == directory {
			return err
		}
		status := getStatus(t, path)
		file := snapshottest.File{Type: tree.Directory, Mode: status.Mode & tree.ModeMask}
		file.ModTime = tree.Timestamp{Seconds: status.Mtim.Sec, Nanoseconds: uint32(status.Mtim.Nsec)}
		switch entry.Type() {
		case fs.ModeSymlink:
			file.Type = tree.Symlink
			file.Data, err = os.Readlink(path)
		case 0:
			file.Type = tree.File
			file.Data = readFile(t, path)
		}
		files[path[len(directory)+1:]] = file
		return err
	}))
	return files
}

func readFile(t *testing.T, path string) string {
	t.Helper()
	data, err := os.ReadFile(path)
	require.NoError(t, err)
	return string(data)
}

func getStatus(t *testing.T, path string) *syscall.Stat_t {
	t.Helper()
	var status syscall.Stat_t
	require.NoError(t, syscall.Lstat(path, &status), path)
	return &status
}

func (m *mount) countInodes() int {
	count, _ := m.inodes.GetUsage()
	return count
}
