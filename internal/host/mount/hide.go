package mount

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"time"

	"golang.org/x/sys/unix"

	"github.com/nuvola-labs/tine/internal/caller"
	"github.com/nuvola-labs/tine/internal/fd"
	"github.com/nuvola-labs/tine/internal/mounttable"
)

// hideTimeout keeps a job's own stalled mounts from blocking the mounts of others.
const hideTimeout = time.Second

// hideFromJobs covers the copies of a newly attached overlay that have propagated into the mount namespaces of running
// jobs, as `tine run` covers those that exist at its start. The job that asked for the mount keeps its copy.
func (m *Mount) hideFromJobs() (wait func()) {
	var group sync.WaitGroup
	device := m.layer.GetOverlayDevice()
	for _, id := range m.manager.mounts.jobDirectories.listHolders() {
		other := m.manager.mounts.findByID(id)
		// A job's own fork covers everything at or below its path.
		if other == nil || other == m || mounttable.IsWithin(m.record.Path, other.record.JobPath) {
			continue
		}
		group.Go(func() {
			for namespace, process := range listJobNamespaces(other.getRunner()) {
				if namespace == m.record.CreatorNamespace {
					continue
				}
				err := fd.RunInMountNamespace(process, func() error { return coverOverlay(m.record.Path, device) })
				if err != nil && !errors.Is(err, fs.ErrNotExist) {
					m.manager.Logger.Warn("cannot hide a workspace from a job",
						"path", m.record.Path, "job", other.getName(), "error", err)
				}
			}
		})
	}
	done := make(chan struct{})
	go func() {
		group.Wait()
		close(done)
	}()
	return func() {
		select {
		case <-done:
		case <-time.After(hideTimeout):
		}
	}
}

// readMountNamespace returns "" for a process that has exited. process is the name of a directory in /proc.
func readMountNamespace(process any) string {
	namespace, _ := os.Readlink(fmt.Sprintf("/proc/%v/ns/mnt", process))
	return namespace
}

// listJobNamespaces returns a process for each mount namespace that only the children of runner have.
func listJobNamespaces(runner *caller.Process) map[string]string {
	if runner == nil || runner.HasExited() {
		return nil
	}
	namespaces := map[string]string{}
	lists, _ := filepath.Glob(fmt.Sprintf("/proc/%d/task/*/children", runner.ID)) // The pattern is valid.
	for _, list := range lists {
		children, _ := os.ReadFile(list) // The thread may have exited.
		for _, child := range strings.Fields(string(children)) {
			namespaces[readMountNamespace(child)] = child
		}
	}
	for _, shared := range []string{"", readMountNamespace("self"), readMountNamespace(runner.ID)} {
		delete(namespaces, shared)
	}
	return namespaces
}

// coverOverlay mounts an empty directory on path, if this thread sees the overlay device there.
func coverOverlay(path string, device uint64) error {
	root, err := unix.Openat2(unix.AT_FDCWD, path,
		&unix.OpenHow{Flags: unix.O_PATH | unix.O_CLOEXEC, Resolve: unix.RESOLVE_NO_SYMLINKS})
	if err != nil {
		return os.NewSyscallError("openat2", err)
	}
	defer fd.Close(root)
	if found, _ := fd.GetIdentity(root); found != device {
		return nil
	}
	// In a job that is only starting, the copy is still a peer of the original, which would get the cover too.
	err = unix.MountSetattr(root, "", unix.AT_EMPTY_PATH, &unix.MountAttr{Propagation: unix.MS_SLAVE})
	if errors.Is(err, unix.EINVAL) {
		return nil // The starting job has just unmounted the copy itself.
	} else if err != nil {
		return os.NewSyscallError("mount_setattr", err)
	}
	cover, err := fd.CreateMount("tmpfs", unix.MOUNT_ATTR_RDONLY, "source=tine-hidden", "mode=555")
	if err != nil {
		return err
	}
	defer fd.Close(cover)
	return fd.AttachMount(cover, root)
}
