// Package handles finds, in /proc, the descriptors and mappings through which processes can write to an overlay.
package handles

import (
	"errors"
	"fmt"
	"os"
	"slices"
	"strconv"
	"strings"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"
	"golang.org/x/sys/unix"

	"github.com/nuvola-labs/tine/internal/linux/fd"
)

// scannerCount processes are read at once, because the read-only switch waits for the scan.
const scannerCount = 16

// Kind is the way in which a process refers to a file.
type Kind uint8

// The kinds of Handle. A Descriptor is open for writing, and a Mapping is shared and writable.
const (
	Descriptor Kind = iota
	Mapping
	WorkingDirectory
)

// Handle is one reference of a process to a file.
type Handle struct {
	Kind Kind
	PID  int
	// Path is the link in /proc that opens the file, even if it is unlinked or in another mount namespace.
	Path string
	// Inode and LinkCount are those that the overlay reports.
	Inode         uint64
	LinkCount     uint32
	AllocatedSize int64
	// Flags are the open flags of a Descriptor.
	Flags int
}

// scan lets concurrent callers share one pass over /proc, as all mounts do at the grace deadline.
type scan struct {
	isForMappings bool

	sync.Mutex
	startedAt time.Time
	byDevice  map[uint64][]Handle
}

var mappingScan, descriptorScan = scan{isForMappings: true}, scan{}

// Find returns the handles on the filesystem with the number device, from scans that started after the call.
// It sends no request to a FUSE server.
func Find(device uint64) ([]Handle, error) { return FindSince(device, time.Now()) }

// FindSince is Find with any scans that started after since.
func FindSince(device uint64, since time.Time) ([]Handle, error) {
	descriptors, descriptorErr := descriptorScan.find(device, since)
	mappings, mappingErr := mappingScan.find(device, since)
	return slices.Concat(descriptors, mappings), errors.Join(descriptorErr, mappingErr)
}

// FindMappings is Find for one Kind, and takes a fraction of its time. The caller must not modify the result.
func FindMappings(device uint64) ([]Handle, error) { return mappingScan.find(device, time.Now()) }

func (s *scan) find(device uint64, since time.Time) ([]Handle, error) {
	s.Lock()
	defer s.Unlock()
	if !s.startedAt.After(since) {
		startedAt := time.Now()
		processes, err := fd.ListProcesses()
		if err != nil {
			return nil, err
		}
		s.startedAt = time.Time{} // A scan that fails serves no other caller.
		s.byDevice = map[uint64][]Handle{}
		var mutex sync.Mutex
		var scanners errgroup.Group
		scanners.SetLimit(scannerCount)
		for _, process := range processes {
			scanners.Go(func() error {
				return s.scanProcess(process, func(device uint64, handle Handle) {
					mutex.Lock()
					defer mutex.Unlock()
					s.byDevice[device] = append(s.byDevice[device], handle)
				})
			})
		}
		if err := scanners.Wait(); err != nil {
			return nil, err
		}
		s.startedAt = startedAt
	}
	return s.byDevice[device], nil
}

// scanProcess fails only for lack of descriptors or memory. Other errors mean that the process or its handle is gone.
func (s *scan) scanProcess(process string, report func(device uint64, handle Handle)) (scanErr error) {
	checkError := func(err error) {
		if fd.IsExhausted(err) {
			scanErr = fmt.Errorf("examine process %s: %w", process, err)
		}
	}
	directory := "/proc/" + process
	root, err := fd.OpenDirectory(unix.AT_FDCWD, directory)
	if err != nil {
		checkError(err)
		return scanErr
	}
	defer fd.Close(root)
	pid, _ := strconv.Atoi(process)
	addHandle := func(kind Kind, name string, fileType uint16) {
		handle := Handle{Kind: kind, PID: pid, Path: directory + name}
		var stat unix.Statx_t
		err := unix.Statx(root, name[1:], unix.AT_STATX_DONT_SYNC, unix.STATX_BASIC_STATS, &stat)
		if err != nil || stat.Dev_major != 0 || stat.Mode&unix.S_IFMT != fileType {
			return
		}
		if kind == Descriptor {
			info, err := os.ReadFile(strings.Replace(handle.Path, "/fd/", "/fdinfo/", 1))
			checkError(err)
			_, flags, _ := strings.Cut(string(info), "flags:")
			_, _ = fmt.Sscanf(flags, "%o", &handle.Flags)
			if handle.Flags&unix.O_ACCMODE == unix.O_RDONLY {
				return
			}
		}
		handle.Inode = stat.Ino
		handle.LinkCount = stat.Nlink
		handle.AllocatedSize = int64(stat.Blocks) * 512
		report(unix.Mkdev(stat.Dev_major, stat.Dev_minor), handle)
	}
	if s.isForMappings {
		maps, err := os.ReadFile(directory + "/maps")
		checkError(err)
		for _, addresses := range parseWritableRanges(string(maps)) {
			addHandle(Mapping, "/map_files/"+addresses, unix.S_IFREG)
		}
		return scanErr
	}
	addHandle(WorkingDirectory, "/cwd", unix.S_IFDIR)
	descriptors, err := fd.ReadNamesAt(root, "fd")
	checkError(err)
	for _, descriptor := range descriptors {
		// The link's mode is the access mode. Its target can wait for a lock of another filesystem, such as sysfs.
		var link unix.Stat_t
		if unix.Fstatat(root, "fd/"+descriptor, &link, unix.AT_SYMLINK_NOFOLLOW) == nil && link.Mode&unix.S_IWUSR != 0 {
			addHandle(Descriptor, "/fd/"+descriptor, unix.S_IFREG)
		}
	}
	return scanErr
}

// parseWritableRanges returns the shared, writable mappings in a maps file, by their names in map_files.
func parseWritableRanges(maps string) (ranges []string) {
	for line := range strings.Lines(maps) {
		addresses, permissions, _ := strings.Cut(line, " ")
		if len(permissions) >= 4 && permissions[1] == 'w' && permissions[3] == 's' {
			start, end, _ := strings.Cut(addresses, "-")
			ranges = append(ranges, strings.TrimLeft(start, "0")+"-"+strings.TrimLeft(end, "0"))
		}
	}
	return ranges
}
