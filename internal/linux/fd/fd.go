// Package fd has the descriptor-relative system calls that several packages share. None follows a symlink.
package fd

import (
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"math"
	"os"
	"slices"
	"strconv"
	"strings"
	"sync"

	"golang.org/x/sys/unix"
)

const direntBufferBytes = 32 << 10

var direntBuffers = sync.Pool{New: func() any { return new([direntBufferBytes]byte) }}

// Close closes a descriptor that has no unwritten data, and so no failure to report.
func Close(descriptor int) { _ = unix.Close(descriptor) }

// GetPath returns a path that names descriptor, for system calls that take only paths.
func GetPath(descriptor int) string { return "/proc/self/fd/" + strconv.Itoa(descriptor) }

// OpenDirectory opens the subdirectory name of parent.
func OpenDirectory(parent int, name string) (int, error) {
	return open(parent, name, unix.O_DIRECTORY)
}

// OpenFile opens name in parent for reading. It does not block if name is a FIFO.
func OpenFile(parent int, name string) (int, error) {
	return open(parent, name, unix.O_NONBLOCK|unix.O_NOCTTY)
}

func open(parent int, name string, flags int) (int, error) {
	return RetryWithResult(func() (int, error) {
		return unix.Openat(parent, name, flags|unix.O_RDONLY|unix.O_NOFOLLOW|unix.O_CLOEXEC, 0)
	})
}

// OpenBeneath is OpenFile for a path of any length below root.
func OpenBeneath(root int, path string) (int, error) {
	return openBeneath(root, path, unix.O_RDONLY|unix.O_NONBLOCK|unix.O_NOCTTY)
}

// OpenPathBeneath is OpenBeneath with O_PATH, which breaks no lease and causes no event.
func OpenPathBeneath(root int, path string) (int, error) { return openBeneath(root, path, unix.O_PATH) }

func openBeneath(root int, path string, flags uint64) (int, error) {
	how := unix.OpenHow{Flags: flags | unix.O_CLOEXEC, Resolve: unix.RESOLVE_NO_SYMLINKS | unix.RESOLVE_NO_XDEV}
	if len(path) < unix.PathMax {
		return unix.Openat2(root, path, &how)
	}
	separator := strings.LastIndexByte(path[:unix.PathMax], '/')
	directory, err := unix.Openat2(root, path[:separator], &how)
	if err != nil {
		return -1, err
	}
	defer Close(directory)
	return openBeneath(directory, path[separator+1:], flags)
}

// IsReplaced reports whether err says that a name was removed, or now has another type, since it was last seen.
func IsReplaced(err error) bool {
	return errors.Is(err, unix.ENOENT) || errors.Is(err, unix.ENOTDIR) || errors.Is(err, unix.ELOOP) ||
		errors.Is(err, unix.ENXIO) || errors.Is(err, unix.EACCES) // A socket, and a whiteout on a nodev mount.
}

// IsExhausted reports whether a call failed for lack of descriptors or memory, and so says nothing about its target.
func IsExhausted(err error) bool {
	return errors.Is(err, unix.EMFILE) || errors.Is(err, unix.ENFILE) || errors.Is(err, unix.ENOMEM)
}

// Entry is a name in the open directory Parent. Type is a DT constant.
type Entry struct {
	Parent int
	Name   string
	Inode  uint64
	Type   uint8
}

// readNextEntries continues the listing of directory with at most maxBytes of records, which is enough for one.
// isEnd comes with no entries. A removed directory has none.
func readNextEntries(directory, maxBytes int) (entries []Entry, isEnd bool, err error) {
	const nameOffset = 19 // In struct linux_dirent64.
	buffer := direntBuffers.Get().(*[direntBufferBytes]byte)
	defer direntBuffers.Put(buffer)
	length, err := RetryWithResult(func() (int, error) { return unix.Getdents(directory, buffer[:maxBytes]) })
	if err != nil && !errors.Is(err, unix.ENOENT) {
		return nil, true, fmt.Errorf("read directory: %w", err)
	} else if length <= 0 {
		return nil, true, nil
	}
	for record := buffer[:length]; len(record) > 0; record = record[binary.NativeEndian.Uint16(record[16:]):] {
		if name := unix.ByteSliceToString(record[nameOffset:]); name != "." && name != ".." {
			entries = append(entries, Entry{directory, name, binary.NativeEndian.Uint64(record), record[18]})
		}
	}
	return entries, false, nil
}

// ReadNames returns the sorted names in a newly opened directory.
func ReadNames(directory int) ([]string, error) { return ReadNamesUpTo(directory, math.MaxInt) }

// ReadNamesUpTo is ReadNames that gives E2BIG for a directory with more than maxCount entries.
func ReadNamesUpTo(directory, maxCount int) ([]string, error) {
	names := []string{}
	for isEnd := false; !isEnd; {
		var entries []Entry
		var err error
		entries, isEnd, err = readNextEntries(directory, direntBufferBytes)
		if err != nil {
			return nil, err
		} else if len(names)+len(entries) > maxCount {
			return nil, unix.E2BIG
		}
		for _, entry := range entries {
			names = append(names, entry.Name)
		}
	}
	slices.Sort(names)
	return slices.Compact(names), nil // A name that is renamed during the listing can appear twice.
}

// ReadNamesAt is ReadNames for the subdirectory name of parent.
func ReadNamesAt(parent int, name string) ([]string, error) {
	directory, err := OpenDirectory(parent, name)
	if err != nil {
		return nil, fmt.Errorf("open directory %s: %w", name, err)
	}
	defer Close(directory)
	return ReadNames(directory)
}

// WaitForDirectoryLock returns once every operation that held directory's inode lock at the call has finished.
func WaitForDirectoryLock(directory int) {
	var buffer [64]byte
	// getdents takes the lock before anything can fail, and at the end of the directory it reads no block.
	_, _ = unix.Seek(directory, 0, io.SeekEnd)
	_, _ = unix.Getdents(directory, buffer[:])
}

// GetIdentity returns the device and inode numbers of descriptor, or zeros. It sends no request to a FUSE server.
func GetIdentity(descriptor int) (device, inode uint64) {
	var stat unix.Statx_t
	_ = unix.Statx(descriptor, "", unix.AT_EMPTY_PATH|unix.AT_STATX_DONT_SYNC, unix.STATX_INO, &stat) // It stays zero.
	return unix.Mkdev(stat.Dev_major, stat.Dev_minor), stat.Ino
}

// GetMountID returns the ID of descriptor's mount. Unlike statx, it sends no request to the filesystem.
func GetMountID(descriptor int) (int, error) {
	text, err := os.ReadFile("/proc/self/fdinfo/" + strconv.Itoa(descriptor))
	if err != nil {
		return 0, err
	}
	_, value, _ := strings.Cut(string(text), "mnt_id:")
	value, _, _ = strings.Cut(value, "\n")
	return strconv.Atoi(strings.TrimSpace(value))
}

// SyncDirectory makes the entries of the directory at path durable.
func SyncDirectory(path string) error {
	directory, err := os.Open(path)
	if err != nil {
		return err
	}
	return errors.Join(directory.Sync(), directory.Close())
}

// OpenForWriting opens file again for writing and closes it, which makes an overlay copy its content up.
func OpenForWriting(file int) error {
	writable, err := unix.Open(GetPath(file), unix.O_WRONLY|unix.O_CLOEXEC, 0)
	if err == nil {
		Close(writable)
	}
	return err
}

// Fallocate is fallocate(2) without EINTR.
func Fallocate(descriptor int, mode uint32, offset, length int64) error {
	return Retry(func() error { return unix.Fallocate(descriptor, mode, offset, length) })
}
