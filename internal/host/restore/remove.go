package restore

import (
	"cmp"
	"errors"
	"os"

	"golang.org/x/sync/errgroup"
	"golang.org/x/sys/unix"

	"github.com/nuvola-labs/tine/internal/linux/fd"
)

// maxConcurrentRemovals hides the latency of the lower filesystem, which must look up each name that is deleted.
const maxConcurrentRemovals = 8

// remover deletes trees. It follows no symlink, and works on paths of any length.
type remover struct {
	reportProgress func(fileCount, byteCount int64)
	slots          chan struct{}
}

func newRemover(config *Config) remover {
	return remover{reportProgress: config.ReportProgress, slots: make(chan struct{}, maxConcurrentRemovals)}
}

func (r remover) removeChildren(directory *os.File) error {
	names, err := fd.ReadNames(getDescriptor(directory))
	var group errgroup.Group
	for _, name := range names {
		r.reportProgress(1, 0)
		if unlinkErr := unlinkAt(directory, name, 0); !errors.Is(unlinkErr, unix.EISDIR) {
			err = cmp.Or(err, unlinkErr)
			continue
		}
		err = cmp.Or(err, r.runTask(&group, func() error { return r.removeDirectory(directory, name) }))
	}
	return cmp.Or(err, group.Wait())
}

// runTask starts task in group if fewer than maxConcurrentRemovals run, and otherwise returns its result.
func (r remover) runTask(group *errgroup.Group, task func() error) error {
	select {
	case r.slots <- struct{}{}:
		group.Go(func() error {
			defer func() { <-r.slots }()
			return task()
		})
		return nil
	default:
		return task()
	}
}

func (r remover) removeAll(parent *os.File, name string) error {
	if err := unlinkAt(parent, name, 0); !errors.Is(err, unix.EISDIR) {
		return err
	}
	return r.removeDirectory(parent, name)
}

func (r remover) removeDirectory(parent *os.File, name string) error {
	directory, err := openBeneath(parent, name)
	if err != nil {
		return err
	}
	defer closeFile(directory)
	if err := r.removeChildren(directory); err != nil {
		return err
	}
	return unlinkAt(parent, name, unix.AT_REMOVEDIR)
}
