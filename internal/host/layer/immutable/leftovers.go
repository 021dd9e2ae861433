package immutable

import (
	"context"
	"sync/atomic"

	"golang.org/x/sys/unix"

	"github.com/nuvola-labs/tine/internal/host/layer/writers/locktable"
	"github.com/nuvola-labs/tine/internal/linux/fd"
)

// HasFlaggedFile reports whether an upper file is immutable or append-only. It opens no file, and changes nothing.
// A job's own flags do not count, because the overlay keeps those in mappedAttribute.
// It fails once it has seen more than maxEntryCount entries.
func (l Layer) HasFlaggedFile(ctx context.Context, maxEntryCount int64) (bool, error) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	var isFlagged atomic.Bool
	var entryCount atomic.Int64
	countEntry := func(int, fd.Entry) error {
		if entryCount.Add(1) > maxEntryCount {
			cancel()
		}
		return ctx.Err()
	}
	err := l.walk(ctx, fd.Walker{Enter: countEntry, Visit: func(entry fd.Entry) error {
		if err := countEntry(entry.Parent, entry); err != nil || entry.Type != unix.DT_REG {
			return err
		}
		var stat unix.Statx_t
		err := unix.Statx(entry.Parent, entry.Name, unix.AT_SYMLINK_NOFOLLOW, 0, &stat)
		if err == nil && stat.Attributes&(unix.STATX_ATTR_IMMUTABLE|unix.STATX_ATTR_APPEND) != 0 ||
			locktable.MatchesPath("/"+entry.Name) && hasMappedFlags(entry) {
			isFlagged.Store(true)
		}
		return err
	}})
	return isFlagged.Load(), err
}

// hasMappedFlags is true for a lock table that was flagged while it was mapped and had no descriptor.
func hasMappedFlags(entry fd.Entry) bool {
	var value [8]byte
	length, err := unix.Lgetxattr(fd.GetPath(entry.Parent)+"/"+entry.Name, mappedAttribute, value[:])
	return err == nil && string(value[:length]) == "ai"
}
