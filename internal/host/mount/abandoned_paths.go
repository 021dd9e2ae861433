package mount

import (
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"slices"

	"github.com/nuvola-labs/tine/internal/host/record"
)

// maxAbandonedPathCount bounds the files of recordAbandonedPath.
const maxAbandonedPathCount = 1024

// getAbandonedDirectory is in the runtime directory, which lasts as long as any process of a job can.
func (g *Manager) getAbandonedDirectory() string {
	return filepath.Join(filepath.Dir(g.SealedPath), "abandoned")
}

// isAbandoned reports whether recordAbandonedPath has been called for a generated path.
func (g *Manager) isAbandoned(path string) bool {
	_, err := os.Lstat(filepath.Join(g.getAbandonedDirectory(), filepath.Base(path)))
	return err == nil
}

// recordAbandonedPath keeps the path of saved from being generated again. It is for a mount that its runner did not
// remove, so that processes of its job may still write to that path.
func (g *Manager) recordAbandonedPath(saved *record.Mount) {
	if !saved.IsPathGenerated || saved.Runner == nil {
		return
	}
	directory := g.getAbandonedDirectory()
	err := errors.Join(os.MkdirAll(directory, 0o700),
		os.WriteFile(filepath.Join(directory, filepath.Base(saved.Path)), nil, 0o600))
	if err != nil {
		g.Logger.Warn("the processes of an ended job may reach the next mount at its path",
			"path", saved.Path, "error", err)
	}
	entries, _ := os.ReadDir(directory) // The next call tries again.
	if len(entries) <= maxAbandonedPathCount {
		return
	}
	var files []fs.FileInfo
	for _, entry := range entries {
		if info, err := entry.Info(); err == nil {
			files = append(files, info)
		}
	}
	slices.SortFunc(files, func(a, b fs.FileInfo) int { return b.ModTime().Compare(a.ModTime()) })
	for _, oldest := range files[min(len(files), maxAbandonedPathCount):] {
		_ = os.Remove(filepath.Join(directory, oldest.Name())) // Another call may have removed it.
	}
}
