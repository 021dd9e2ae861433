package mount

import (
	"path/filepath"
	"strings"

	"github.com/nuvola-labs/tine/api/tinev1"
	"github.com/nuvola-labs/tine/internal/host/job/jobpath"
	"github.com/nuvola-labs/tine/internal/host/record"
)

func (g *Manager) newJobPathRegistry() *jobpath.Registry {
	return jobpath.NewRegistry(jobpath.Config{
		MountDirectory: g.MountDirectory, RuntimeDirectory: filepath.Dir(g.SealedPath),
		FindMountPath: g.mounts.findMountPath, Logger: g.Logger,
	})
}

func (g *Manager) chooseJobPath(saved *record.Mount, options *tinev1.MountOptions) error {
	return g.mounts.jobPaths.Choose(saved, options, g.findParentPath)
}

// findParentPath returns the job path of this host's writable mount of the workspace in parentRef, or "". A mount that
// has changed no file has recorded no path, but its tools have filled this host's caches for that path.
func (g *Manager) findParentPath(parentRef string) string {
	name, _, _ := strings.Cut(parentRef, "@")
	parents := g.mounts.filter(func(m *Mount) bool { return m.getName() == name && !m.record.IsReadOnly })
	if len(parents) == 0 {
		return ""
	}
	return parents[0].record.GetJobPath()
}
