package layer

import (
	"github.com/nuvola-labs/tine/internal/layer/fd"
	"github.com/nuvola-labs/tine/internal/layer/overlay"
)

// HasWriter reports whether the file at path, relative to the mount's root, is open for writing or has a shared writable mapping.
// The same test on the overlay misses a mapping, which refers only to the layer's file.
func (l *Layer) HasWriter(path string) (hasWriter bool, err error) {
	err = l.useVolume(func() error {
		file, err := fd.OpenBeneath(l.volume.Root(), overlay.UpperDirectory+"/"+path)
		if fd.IsReplaced(err) {
			return nil // Opening a file for writing copies it into the layer.
		} else if err != nil {
			return err
		}
		defer fd.Close(file)
		hasWriter = !fd.ExcludeWriters(file)
		fd.AdmitWriters(file)
		return nil
	})
	return hasWriter, err
}
