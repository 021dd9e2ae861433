package volume

import "github.com/nuvola-labs/tine/internal/layer/fd"

// OpenSubdirectory returns a Volume on the same filesystem whose root is the directory name.
func (v *Volume) OpenSubdirectory(name string) (*Volume, error) {
	root, err := fd.OpenDirectory(v.root, name)
	return &Volume{deviceName: v.deviceName, mount: -1, root: root}, err
}
