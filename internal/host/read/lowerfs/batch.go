package lowerfs

import (
	"context"
	"io"
	"math/rand/v2"
	"sync"
	"sync/atomic"

	"github.com/hanwen/go-fuse/v2/fuse"
	"golang.org/x/sys/unix"

	"github.com/nuvola-labs/tine/internal/host/restore/view"
	"github.com/nuvola-labs/tine/internal/snapshot/inode"
)

// FUSE has no request that looks up several names, and no notification that creates a dentry. But the kernel creates
// one for each entry of a READDIRPLUS reply, and passes a directory offset that its cached listing does not have to the
// server. So the worker registers the names under a random offset, and reads the directory there. That neither uses nor
// changes the cached listing. A job that reads at such an offset gets the end of the directory.

const (
	// minBatchOffset is above the offset of every entry.
	minBatchOffset = 1 << 62
	// maxBatchLength bounds the names of a batch. Its offsets start at a multiple of batchOffsetCount.
	maxBatchLength   = 256
	batchOffsetCount = 2 * maxBatchLength
	// replyEntryBytes is the size of an entry of a READDIRPLUS reply without its name, with the most padding.
	replyEntryBytes = 160
	// listingBytes is the size of the getdents64 buffer, and since Linux 6.16 of the READDIRPLUS request.
	// Older kernels ask for one page at a time.
	listingBytes = 48 << 10
)

var listingBuffers = sync.Pool{New: func() any { return new([listingBytes]byte) }}

// lookupBatch is names that the worker looks up in one directory.
type lookupBatch struct {
	names []string
	// isServed is set once a reply has covered the last name, which saves the request that would find the end.
	isServed atomic.Bool
}

// lookUpNames makes the kernel create the dentries and inodes of at most maxBatchLength names in an open directory.
// It skips the names that do not exist. A failure leaves the names to the job's lookups.
func (p *populator) lookUpNames(descriptor int, names []string) {
	batch := &lookupBatch{names: names}
	offset := minBatchOffset + rand.Uint64N(minBatchOffset/batchOffsetCount)*batchOffsetCount
	p.batches.Store(offset, batch)
	defer p.batches.Delete(offset)
	if _, err := unix.Seek(descriptor, int64(offset), io.SeekStart); err != nil {
		return
	}
	replyBytes := 0
	for _, name := range names {
		replyBytes += replyEntryBytes + len(name)
	}
	buffer := listingBuffers.Get().(*[listingBytes]byte)
	defer listingBuffers.Put(buffer)
	for length := 1; length > 0 && !batch.isServed.Load(); {
		length, _ = unix.Getdents(descriptor, buffer[:min(replyBytes, listingBytes)]) // It is -1 after an error.
	}
}

// readListing reads an open directory to its end, after which the kernel has cached the listing.
func readListing(descriptor int) {
	buffer := listingBuffers.Get().(*[listingBytes]byte)
	defer listingBuffers.Put(buffer)
	for length := 1; length > 0; {
		length, _ = unix.Getdents(descriptor, buffer[:]) // It is -1 after an error.
	}
}

// serveBatch fills list for a request at or above minBatchOffset. It takes the entries from the directory of the
// request, so a batch cannot give a directory the entry of another.
func (h *handler) serveBatch(
	ctx context.Context, in *fuse.ReadIn, directory *inode.Key, current *view.View, list *fuse.DirEntryList,
) {
	index := in.Offset % batchOffsetCount
	registered, isRegistered := h.populator.batches.Load(in.Offset - index)
	if !isRegistered {
		return
	}
	batch := registered.(*lookupBatch)
	for ; index < uint64(len(batch.names)); index++ {
		entry, err := h.reader.Lookup(ctx, directory.Ref, batch.names[index])
		if err != nil {
			return
		}
		if entry == nil {
			list.Offset++
		} else if !h.appendEntry(&in.InHeader, deriveChildInView(directory, current, entry), entry.Name, true, list) {
			return
		}
	}
	batch.isServed.Store(true)
}
