// Package cover hides a workspace in the mount namespaces of a job, under an empty, read-only tmpfs.
//
// A job's mounts are slaves of its runner's, and shared among the namespaces that the job creates. So a cover reaches
// those too, and never the runner's.
package cover

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"slices"
	"strconv"
	"sync"
	"sync/atomic"
	"time"

	"github.com/moby/sys/mountinfo"
	"golang.org/x/sys/unix"

	"github.com/nuvola-labs/tine/internal/base/failpoint"
	"github.com/nuvola-labs/tine/internal/linux/caller"
	"github.com/nuvola-labs/tine/internal/linux/fd"
	"github.com/nuvola-labs/tine/internal/linux/mounttable"
)

// Job is what the Coverers share about one job.
type Job struct {
	// MountID is that of the fork which the job has at Path.
	MountID, Path string
	// slaveNamespace names a namespace whose mount table has shown its runner's copies of a mount, and no peer of them.
	// Later mounts are covered there by their paths, because reading every job's table costs the square of the jobs.
	slaveNamespace atomic.Value
	// endedRunner has exited and left no process in a namespace with the fork.
	endedRunner atomic.Value
}

// Coverer covers the placeholder and the overlay of one mount. Its methods may run concurrently.
type Coverer struct {
	mountID string
	// lookupTimeout bounds only the lookup of a mount point, which a job's own mounts can stall. Any other step waits
	// for this host alone, and skipping it would leave the mount visible.
	lookupTimeout time.Duration
	// outsideCopies maps the name of the daemon's or a runner's namespace to the function that lists its copies.
	outsideCopies sync.Map
}

// New returns the Coverer for the placeholder that mountID has now.
func New(mountID string, lookupTimeout time.Duration) *Coverer {
	return &Coverer{mountID: mountID, lookupTimeout: lookupTimeout}
}

// listOutsideCopies reads the mount table of the namespace of process, unless another process in it has done so.
func (c *Coverer) listOutsideCopies(process string) ([]*mountinfo.Info, error) {
	list := func() ([]*mountinfo.Info, error) { return listCopies(getNamespaceLink(process), c.mountID) }
	shared, _ := c.outsideCopies.LoadOrStore(readMountNamespace(process), sync.OnceValues(list))
	if copies, err := shared.(func() ([]*mountinfo.Info, error))(); err == nil {
		return copies, nil
	}
	return list() // The other process may have exited.
}

// HideFrom covers the mount in each mount namespace of which runner holds a descriptor. If runner has been killed,
// it does so for the processes that still have the job's fork.
func (c *Coverer) HideFrom(job *Job, runner caller.Process) error {
	hostCopies, err := c.listOutsideCopies("self")
	if err != nil || len(listPeerGroups(hostCopies)) == 0 || job.endedRunner.Load() == runner {
		return err // A mount that is not shared reaches no running job.
	}
	if !runner.HasExited() {
		process := strconv.Itoa(runner.ID)
		namespaces, err := listHeldNamespaces(process)
		err = errors.Join(ignoreMissing(err), c.hideInNamespaces(job, namespaces, process))
		if err != nil || !runner.HasExited() {
			return err
		}
	}
	namespaces, err := listNamespacesWithFork(job.MountID, job.Path)
	if err == nil && len(namespaces) == 0 {
		job.endedRunner.Store(runner)
	}
	return errors.Join(err, c.hideInNamespaces(job, namespaces, "self"))
}

// hideInNamespaces stops waiting for a namespace once a lookup in it has outlasted lookupTimeout.
// namespaces maps their names to their links, and runner is the name of a directory in /proc, or "self" for orphans.
func (c *Coverer) hideInNamespaces(job *Job, namespaces map[string]string, runner string) (err error) {
	for name, link := range namespaces {
		result := make(chan error, 1)
		report := func(err error) {
			select {
			case result <- err:
			default:
			}
		}
		go func() { report(c.hideInNamespace(job, name, link, runner, report)) }()
		err = errors.Join(err, ignoreMissing(<-result))
	}
	return err
}

func (c *Coverer) hideInNamespace(job *Job, name, link, runner string, reportTimeout func(error)) error {
	failpoint.Pause("mount-before-cover")
	coverAll := func(copies []*mountinfo.Info) (isComplete bool, err error) {
		isComplete = true
		err = fd.RunInLinkedMountNamespace(link, func() (err error) {
			for _, found := range copies {
				// A job's own fork covers everything at or below its path, and `tine run` covers a workspace above it.
				path := found.Mountpoint
				if !mounttable.IsWithin(path, job.Path) && !mounttable.IsWithin(job.Path, path) {
					isCovered, coverErr := c.coverMount(found, reportTimeout)
					isComplete = isComplete && isCovered
					err = errors.Join(err, ignoreMissing(coverErr))
				}
			}
			return err
		})
		return isComplete, err
	}
	hostCopies, hostErr := c.listOutsideCopies("self")
	runnerCopies, err := c.listOutsideCopies(runner)
	if err := errors.Join(hostErr, err); err != nil {
		return err
	}
	// Any alias that the job itself makes is a peer of one of these, and gets the cover from that.
	if runner != "self" && job.slaveNamespace.Load() == name && len(runnerCopies) > 0 {
		if isComplete, err := coverAll(runnerCopies); isComplete || fd.IsExhausted(err) {
			return err
		}
	}
	outsideGroups := listPeerGroups(slices.Concat(hostCopies, runnerCopies))
	copies, err := listCopies(link, c.mountID)
	if err != nil {
		return err
	}
	// A peer would pass the cover on to the host. Its job is only starting, and will cover it itself.
	slaves := slices.DeleteFunc(slices.Clone(copies),
		func(found *mountinfo.Info) bool { return slices.Contains(outsideGroups, getPeerGroup(found)) })
	isSlave := len(copies) > 0 && len(slaves) == len(copies)
	if isSlave && slices.Equal(listMountPoints(copies), listMountPoints(runnerCopies)) {
		job.slaveNamespace.Store(name)
	}
	_, err = coverAll(slaves)
	return err
}

// ignoreMissing drops the error for a process that has exited, or for a directory that has been removed.
func ignoreMissing(err error) error {
	if !fd.IsExhausted(err) && (errors.Is(err, fs.ErrNotExist) || errors.Is(err, unix.ESRCH)) {
		return nil
	}
	return err
}

// coverMount does nothing if the mount point of found leads to another filesystem, such as an earlier cover.
// It calls reportTimeout, and goes on waiting, if the lookup outlasts lookupTimeout.
func (c *Coverer) coverMount(found *mountinfo.Info, reportTimeout func(error)) (isCovered bool, err error) {
	timer := time.AfterFunc(c.lookupTimeout, func() {
		reportTimeout(fmt.Errorf("the lookup of %q has taken over %s", found.Mountpoint, c.lookupTimeout))
	})
	root, err := unix.Openat2(unix.AT_FDCWD, found.Mountpoint,
		&unix.OpenHow{Flags: unix.O_PATH | unix.O_CLOEXEC, Resolve: unix.RESOLVE_NO_SYMLINKS})
	timer.Stop()
	if err != nil {
		return false, os.NewSyscallError("openat2", err)
	}
	defer fd.Close(root)
	if device, _ := fd.GetIdentity(root); device != unix.Mkdev(uint32(found.Major), uint32(found.Minor)) {
		return false, nil
	}
	empty, err := fd.CreateMount("tmpfs", unix.MOUNT_ATTR_RDONLY, "source=tine-hidden", "mode=555")
	if err != nil {
		return false, err
	}
	defer fd.Close(empty)
	err = fd.AttachMount(empty, root)
	return err == nil, err
}
