package fd

import "golang.org/x/sys/unix"

// OpenCached returns an O_PATH descriptor if the kernel has every dentry of path. It never blocks and creates no
// dentry, and stays in the mount of directory, whatever a job has done to the path.
func OpenCached(directory int, path string) (int, error) {
	const resolveCached = 0x20
	return unix.Openat2(directory, path, &unix.OpenHow{
		Flags:   unix.O_PATH | unix.O_NOFOLLOW | unix.O_CLOEXEC,
		Resolve: resolveCached | unix.RESOLVE_BENEATH | unix.RESOLVE_NO_SYMLINKS | unix.RESOLVE_NO_XDEV,
	})
}

// HasDentry reports whether OpenCached succeeds.
func HasDentry(directory int, path string) bool {
	descriptor, err := OpenCached(directory, path)
	if err == nil {
		Close(descriptor)
	}
	return err == nil
}
