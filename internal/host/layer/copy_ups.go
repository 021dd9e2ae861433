package layer

import (
	"context"
	"errors"
	"io/fs"

	"golang.org/x/sys/unix"

	"github.com/nuvola-labs/tine/internal/host/layer/overlay"
	"github.com/nuvola-labs/tine/internal/linux/fd"
)

// CopyUps sums the snapshot's files whose content is now in a layer.
type CopyUps struct{ FileCount, ByteCount int64 }

// CountCopyUps reads only the directories that were copied up themselves, so a new tree of any size costs nothing.
func (l *Layer) CountCopyUps(ctx context.Context) (total CopyUps, err error) {
	walker := fd.Walker{
		Enter: func(directory int, entry fd.Entry) error {
			_, err := unix.Fgetxattr(directory, overlay.OriginAttribute, nil)
			if err != nil && entry.Parent != l.root {
				return fs.SkipDir
			}
			return nil
		},
		Visit: func(entry fd.Entry) error {
			path := fd.GetPath(entry.Parent) + "/" + entry.Name
			var stat unix.Stat_t
			if entry.Type == unix.DT_REG && hasAttribute(path, overlay.OriginAttribute) &&
				unix.Lstat(path, &stat) == nil {
				total.FileCount++
				total.ByteCount += stat.Size
			}
			return nil
		},
	}
	err = l.useVolume(func() error { return walker.Walk(ctx, l.root, overlay.UpperDirectory) })
	if errors.Is(err, fs.SkipDir) { // The walk goes on after an error.
		err = ctx.Err()
	}
	return total, err
}

func hasAttribute(path, name string) bool {
	_, err := unix.Lgetxattr(path, name, nil)
	return err == nil
}
