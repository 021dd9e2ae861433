package lowerfs

import (
	"context"
	"errors"
	"time"

	"github.com/hanwen/go-fuse/v2/fuse"
)

const errorLogInterval = time.Second

var errUnknownInode = errors.New("node id is not in the inode table")

// handler is the Filesystem as go-fuse calls it. Operations that it leaves to the default return ENOSYS, which the
// kernel remembers. That turns off OPEN, OPENDIR and FLUSH, and GETXATTR, which overlayfs would send for each lookup.
type handler struct {
	fuse.RawFileSystem
	*Filesystem
}

func (h *handler) Open(<-chan struct{}, *fuse.OpenIn, *fuse.OpenOut) fuse.Status { return fuse.ENOSYS }

func (h *handler) OpenDir(<-chan struct{}, *fuse.OpenIn, *fuse.OpenOut) fuse.Status {
	return fuse.ENOSYS
}

func (h *handler) Flush(<-chan struct{}, *fuse.FlushIn) fuse.Status { return fuse.ENOSYS }

// reportError returns the status of a request that failed with err. It is EIO whatever the cause, because any other
// error, ENOENT above all, would tell the job something false about the snapshot.
func (h *handler) reportError(header *fuse.InHeader, err error) fuse.Status {
	if errors.Is(err, context.Canceled) {
		return fuse.EIO // No job sees it: the caller is killed, or the reply is left to the next worker.
	}
	h.metrics.errors.Inc()
	h.metrics.failureCount.Add(1)
	h.errorLog.Do(func() {
		h.logger.Error("a snapshot read failed with EIO", "opcode", header.Opcode, "pid", header.Pid, "error", err)
	})
	return fuse.EIO
}
