package jobpath

import (
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"slices"

	"github.com/nuvola-labs/tine/internal/host/record"
)

// maxAbandonedPathCount bounds the files of MarkAbandoned.
const maxAbandonedPathCount = 1024

func (r *Registry) getAbandonedDirectory() string {
	return filepath.Join(r.config.RuntimeDirectory, "abandoned")
}

// IsAbandoned reports whether processes of a removed mount's job may write to a generated path.
func (r *Registry) IsAbandoned(path string) bool {
	_, err := os.Lstat(filepath.Join(r.getAbandonedDirectory(), filepath.Base(path)))
	return err == nil
}

// MarkAbandoned keeps the path of saved from being generated again. It is for a mount that its runner did not
// remove, so that processes of its job may still write there. A job with a mount namespace cannot, nor to its job path.
func (r *Registry) MarkAbandoned(saved *record.Mount) {
	if saved.Runner == nil || !saved.IsPathGenerated || saved.IsJobPathHeld {
		return
	}
	path := saved.Path
	directory := r.getAbandonedDirectory()
	err := errors.Join(os.MkdirAll(directory, 0o700),
		os.WriteFile(filepath.Join(directory, filepath.Base(path)), nil, 0o600))
	if err != nil {
		r.config.Logger.Warn("the processes of an ended job may reach the next mount at its path",
			"path", path, "error", err)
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
