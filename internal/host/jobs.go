package host

import (
	"net/http"
	"path/filepath"

	"github.com/nuvola-labs/tine/internal/host/job/mountdir"
	"github.com/nuvola-labs/tine/internal/host/job/resources"
)

// boundFileName, in Config.RuntimeDirectory, exists while Config.MountDirectory is a mount that a daemon has made.
const boundFileName = "mount-directory-bound"

// prepareMountDirectory needs the data directory locked. Call release when the daemon stops.
func (c *Config) prepareMountDirectory() (release func()) {
	release, err := mountdir.Prepare(c.MountDirectory, c.getRuntimePath(boundFileName))
	if err != nil {
		c.Logger.Warn("each job's namespace will receive the mounts of all later ones", "error", err)
	}
	return release
}

// serveJobResources lets the runners on the socket of mux get the parts of their namespaces.
func (d *daemon) serveJobResources(mux *http.ServeMux) {
	server := resources.NewServer(
		filepath.Join(d.config.DataDirectory, "job-files"), d.service.Mounts.FindJobFork, d.logger)
	mux.Handle("POST "+resources.URLPath, server)
	go server.Run(d.lifetime) // The worker's exit need not wait for a deletion, which the next one continues.
}
