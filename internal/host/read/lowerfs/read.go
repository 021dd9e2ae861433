package lowerfs

import (
	"bytes"
	"context"

	"github.com/hanwen/go-fuse/v2/fuse"
	"golang.org/x/sys/unix"

	"github.com/nuvola-labs/tine/internal/base/errcode"
	"github.com/nuvola-labs/tine/internal/snapshot/inode"
)

// Read is never short before the end of the file, which the kernel would take for a truncation.
func (h *handler) Read(_ <-chan struct{}, in *fuse.ReadIn, buffer []byte) (fuse.ReadResult, fuse.Status) {
	h.metrics.reads.Inc()
	key, parentID, ok := h.inodes.Get(inode.ID(in.NodeId))
	if !ok {
		return nil, h.reportError(&in.InHeader, errUnknownInode)
	}
	request := h.beginRequest(&in.InHeader)
	defer h.callers.end(request)
	var directory *Directory
	var population Population
	if parent := h.loadObservedDirectory(request, parentID); parent != nil {
		read := Access{
			Tag: h.findTag(&in.InHeader), Kind: AccessPart, Directory: parent, File: key.Ref,
			Offset: in.Offset, Length: uint64(in.Size),
		}
		if in.Offset == 0 {
			read.Kind = AccessRead
			directory = parent
			population = h.observer.ObserveRead(read.Tag, directory, key.Ref)
		}
		h.observeAccess(read)
	}
	count, err := runRead(request, &h.failedReads, in.NodeId, func(ctx context.Context) (int, error) {
		return h.readFile(ctx, &key, buffer[:in.Size], in.Offset)
	})
	if err != nil {
		return nil, h.reportError(&in.InHeader, err)
	}
	if uint64(count) == key.Ref.Size {
		h.populator.stored.add(inode.ID(in.NodeId))
	}
	if directory != nil && key.Ref.Level == 0 {
		h.populator.handleRead(&in.InHeader, directory, population, buffer[:count])
	}
	h.metrics.readBytes.Add(float64(count))
	return fuse.ReadResultData(buffer[:count]), fuse.OK
}

func (h *handler) Readlink(_ <-chan struct{}, header *fuse.InHeader) ([]byte, fuse.Status) {
	h.metrics.readlinks.Inc()
	key, _, ok := h.inodes.Get(inode.ID(header.NodeId))
	if !ok {
		return nil, h.reportError(header, errUnknownInode)
	}
	request := h.beginRequest(header)
	defer h.callers.end(request)
	target, err := runRead(request, &h.failedReads, header.NodeId, func(ctx context.Context) ([]byte, error) {
		return h.reader.ReadBlob(ctx, key.Ref)
	})
	if err == nil && bytes.IndexByte(target, 0) >= 0 {
		err = errcode.Corrupt.Errorf("symlink target %s contains a NUL byte", key.Ref.Digest)
	}
	if err != nil {
		return nil, h.reportError(header, err)
	}
	return target, fuse.OK
}

// Lseek serves SEEK_DATA and SEEK_HOLE. Without it, overlayfs would fill the holes of a sparse file that it copies up.
func (h *handler) Lseek(_ <-chan struct{}, in *fuse.LseekIn, out *fuse.LseekOut) fuse.Status {
	key, _, ok := h.inodes.Get(inode.ID(in.NodeId))
	if !ok {
		return h.reportError(&in.InHeader, errUnknownInode)
	}
	request := h.beginRequest(&in.InHeader)
	defer h.callers.end(request)
	find := h.reader.FindData
	if in.Whence == unix.SEEK_HOLE {
		find = h.reader.FindHole
	}
	offset, err := find(request, key.Ref, in.Offset)
	switch {
	case err != nil:
		return h.reportError(&in.InHeader, err)
	case in.Offset >= key.Ref.Size, offset == key.Ref.Size && in.Whence == unix.SEEK_DATA:
		return fuse.Status(unix.ENXIO)
	}
	out.Offset = offset
	return fuse.OK
}
