package layer

import (
	"github.com/nuvola-labs/tine/internal/host/layer/capture"
	"github.com/nuvola-labs/tine/internal/host/layer/overlay"
	"github.com/nuvola-labs/tine/internal/linux/fd"
)

// SetResidueMarker marks the directory at path, which must have been copied up; see capture.SetResidueMarker.
func (l *Layer) SetResidueMarker(path string) error {
	return l.useUpperEntry(path, capture.SetResidueMarker)
}

// HasResidueMarker reports whether SetResidueMarker was called for the directory that is at path now.
func (l *Layer) HasResidueMarker(path string) (hasMarker bool, err error) {
	err = l.useUpperEntry(path, func(directory int) error {
		hasMarker, err = capture.HasResidueMarker(directory)
		return err
	})
	if fd.IsReplaced(err) {
		return false, nil
	}
	return hasMarker, err
}

// useUpperEntry calls use with a descriptor of the layer's own entry at path.
func (l *Layer) useUpperEntry(path string, use func(descriptor int) error) error {
	return l.useVolume(func() error {
		descriptor, err := fd.OpenBeneath(l.root, overlay.UpperDirectory+"/"+path)
		if err != nil {
			return err
		}
		defer fd.Close(descriptor)
		return use(descriptor)
	})
}
