package localdir

import (
	"context"
	"errors"
	"os"

	"golang.org/x/sys/unix"

	"github.com/nuvola-labs/tine/internal/format/tree"
	"github.com/nuvola-labs/tine/internal/linux/caller"
	"github.com/nuvola-labs/tine/internal/snapshot"
)

// Stager creates a snapshot's entries as root, for another owner. It is safe for concurrent use.
type Stager struct {
	writer writer
	linker *linker
}

// NewStager returns a Stager whose entries belong to root.
func NewStager(reader *snapshot.Reader, reportProgress func(fileCount, byteCount int64)) Stager {
	return Stager{writer: writer{
		reader: reader, fileModeMask: tree.ModeMask, reportProgress: reportProgress,
		slots: make(chan struct{}, maxConcurrentDirectories),
	}}
}

// WithOwner returns a Stager whose entries belong to owner.
func (s Stager) WithOwner(owner caller.Identity) Stager {
	s.writer.owner = &owner
	return s
}

// WithLinks returns a Stager that can create files, and makes one file of the names of a hard link. It keeps temporary
// files in a subdirectory of parent, which the caller must delete with closeLinks.
func (s Stager) WithLinks(parent *os.File) (_ Stager, closeLinks func() error) {
	s.linker = newLinker(&s.writer, parent)
	return s, s.linker.close
}

// ForEachChild calls visit for the differences below parent. Calls for directories may be concurrent.
func (s Stager) ForEachChild(
	ctx context.Context, parent snapshot.Difference, visit func(context.Context, snapshot.Difference) error,
) error {
	return s.writer.forEachChild(ctx, parent, visit)
}

// CreateLeaf creates the file or symlink entry under name, which must not exist.
func (s Stager) CreateLeaf(ctx context.Context, directory *os.File, name string, entry *tree.Entry) error {
	return s.linker.createLeafWith(ctx, &s.writer, directory, name, entry)
}

// SetMetadata gives file the owner, and the mode and mtime of entry.
func (s Stager) SetMetadata(file *os.File, entry *tree.Entry) error {
	return s.writer.setMetadata(file, entry)
}

// HasContent reports whether the file or symlink name, which had status, has held content since then.
func HasContent(
	ctx context.Context, directory *os.File, name string, status *unix.Stat_t, content tree.Ref,
) (bool, error) {
	local, err := newEntryChange(caller.Identity{}, int(directory.Fd()), name, status)
	if err != nil {
		return false, err
	}
	isEqual, err := snapshot.HasContent(ctx, local, content)
	if errors.Is(err, snapshot.ErrChanged) {
		return false, nil
	}
	return isEqual, err
}
