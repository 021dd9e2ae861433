package restore

import (
	"github.com/nuvola-labs/tine/internal/host/layer/capture"
)

func (f *fixture) SetResidueMarker(path string) error {
	directory, err := openBeneath(f.config.Root, path)
	if err != nil {
		return err
	}
	defer closeFile(directory)
	return capture.SetResidueMarker(getDescriptor(directory))
}

func (f *fixture) HasResidueMarker(path string) (bool, error) {
	directory, err := openBeneath(f.config.Root, path)
	if err != nil {
		return false, err
	}
	defer closeFile(directory)
	return capture.HasResidueMarker(getDescriptor(directory))
}
