package placeholder

import (
	"bytes"
	"fmt"
	"os"
	"path/filepath"

	"github.com/moby/sys/mountinfo"

	"github.com/nuvola-labs/tine/internal/linux/fd"
)

// installInOtherNamespaces mounts a placeholder on directory in every mount namespace that shows it uncovered, beside
// an overlay or a placeholder of mountID. The name of directory is its base name.
func installInOtherNamespaces(mountID string, directory *os.File) error {
	processes, err := fd.ListProcesses()
	if err != nil {
		return err
	}
	isVisited := map[string]bool{}
	for _, process := range processes {
		// Both links are empty for a process that has exited. Its mountinfo has only the mounts below its root.
		namespace, _ := os.Readlink("/proc/" + process + "/ns/mnt")
		root, _ := os.Readlink("/proc/" + process + "/root")
		if isVisited[namespace+root] {
			continue
		}
		text, err := os.ReadFile("/proc/" + process + "/mountinfo")
		if fd.IsExhausted(err) {
			return err
		} else if err != nil {
			continue
		}
		isVisited[namespace+root] = true
		if !bytes.Contains(text, []byte(sourcePrefix+mountID)) {
			continue
		}
		mounts, err := mountinfo.GetMountsFromReader(bytes.NewReader(text), nil)
		for _, mount := range mounts {
			if err == nil && mount.Source == sourcePrefix+mountID {
				err = installInNamespace(mountID, process, filepath.Dir(mount.Mountpoint), directory)
			}
		}
		if err != nil {
			return fmt.Errorf("install a placeholder in the mount namespace of process %s: %w", process, err)
		}
	}
	return nil
}

// installInNamespace does nothing unless process sees directory itself in parentPath.
func installInNamespace(mountID, process, parentPath string, directory *os.File) error {
	rootPath := "/proc/" + process + "/root"
	target, err := OpenPath(filepath.Join(rootPath, parentPath, directory.Name()))
	if fd.IsExhausted(err) {
		return err
	} else if err != nil {
		_, err = os.Readlink(rootPath) // Unless the process has exited, parentPath is another directory there.
		return err
	}
	defer target.Close() //nolint:errcheck // It was opened with O_PATH.
	expectedDevice, expectedInode := fd.GetIdentity(int(directory.Fd()))
	if device, inode := fd.GetIdentity(int(target.Fd())); device != expectedDevice || inode != expectedInode {
		return nil
	}
	mount, err := createMount(mountID)
	if err != nil {
		return err
	}
	defer fd.Close(mount)
	return fd.RunInMountNamespace(process, func() error { return moveMount(mount, int(target.Fd()), 0) })
}
