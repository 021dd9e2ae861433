package mount

import (
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"slices"

	"github.com/nuvola-labs/tine/internal/host/mount/cover"
	"github.com/nuvola-labs/tine/internal/host/record"
)

// maxAbandonedPathCount bounds the files of recordAbandonedPath.
const maxAbandonedPathCount = 1024

// getAbandonedDirectory is in the runtime directory, which lasts as long as any process of a job can.
func (g *Manager) getAbandonedDirectory() string {
	return filepath.Join(filepath.Dir(g.SealedPath), "abandoned")
}

// isAbandoned reports whether processes of a removed mount's job may write to a generated path.
func (g *Manager) isAbandoned(path string) bool {
	_, err := os.Lstat(filepath.Join(g.getAbandonedDirectory(), filepath.Base(path)))
	return err == nil || g.getSurvivors().HasPath(path)
}

func (g *Manager) getSurvivors() cover.Survivors {
	return cover.Survivors(filepath.Join(filepath.Dir(g.SealedPath), "survivors"))
}

// recordAbandonedPaths keeps the paths of saved from being generated again. It is for a mount that its runner did not
// remove, so that processes of its job may still write to them. It must precede the release of the job path.
func (g *Manager) recordAbandonedPaths(saved *record.Mount) {
	if saved.Runner == nil {
		return
	}
	if saved.IsPathGenerated {
		g.recordAbandonedPath(saved.Path)
	}
	// The job path is usually the parent's, whose build caches depend on it. So it is avoided only while the job lasts.
	mountDirectory, _ := filepath.EvalSymlinks(g.MountDirectory) // No parent is empty.
	if saved.IsJobPathHeld && filepath.Dir(saved.JobPath) == mountDirectory {
		if err := g.getSurvivors().Add(saved.ID, saved.JobPath); err != nil {
			g.recordAbandonedPath(saved.JobPath)
		}
	}
}

func (g *Manager) recordAbandonedPath(path string) {
	directory := g.getAbandonedDirectory()
	err := errors.Join(os.MkdirAll(directory, 0o700),
		os.WriteFile(filepath.Join(directory, filepath.Base(path)), nil, 0o600))
	if err != nil {
		g.Logger.Warn("the processes of an ended job may reach the next mount at its path",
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
