package capture

import (
	"errors"

	"golang.org/x/sys/unix"

	"github.com/nuvola-labs/tine/internal/format/metadata"
	"github.com/nuvola-labs/tine/internal/linux/fd"
)

// isUntouched reports whether a file needs no test for writers, which costs several times its stat.
func (s *scanner) isUntouched(previous *node, version signature) bool {
	if previous == nil || previous.kind != kindFile || previous.isOpen || previous.isUnsettled {
		return false
	}
	_, wasOpened := s.hints.Inodes[previous.inode]
	return !wasOpened && previous.signature == s.tracker.aliases.resolveSignature(version)
}

// openScannedFile gives ENOENT if a whiteout has replaced the file, and EACCES only if its own open is denied.
func openScannedFile(parent int, name string) (int, error) {
	file, err := fd.OpenFile(parent, name)
	if !errors.Is(err, unix.EACCES) {
		return file, err
	}
	entry, err := unix.Openat(parent, name, unix.O_PATH|unix.O_NOFOLLOW|unix.O_CLOEXEC, 0)
	if err != nil {
		return -1, err
	}
	defer fd.Close(entry)
	var stat unix.Stat_t
	if err := unix.Fstat(entry, &stat); err != nil {
		return -1, err
	} else if stat.Mode&unix.S_IFMT != unix.S_IFREG {
		return -1, unix.ENOENT
	}
	return unix.Open(fd.GetPath(entry), unix.O_RDONLY|unix.O_NONBLOCK|unix.O_CLOEXEC, 0)
}

func (s *scanner) examineFile(at position, found *attributes) error {
	file, err := openScannedFile(at.parent, at.name)
	if err != nil {
		return err
	}
	defer fd.Close(file)
	tick := s.tracker.config.Clock.getTick()
	// If the signature is the same before and after a probe that finds no writer, it is that of a moment with no write
	// in progress. The next writer must open the file, which causes an event, and its first store changes the ctime.
	err = s.tracker.config.Gate.ProbeWriters(file, func(hasWriter func() (bool, error)) error {
		before, err := s.tracker.aliases.readSignature(file)
		if err != nil {
			return err
		}
		isOpen, _ := hasWriter() // After a failure the file counts as open, so its content is verified.
		found.signature, err = s.tracker.aliases.readSignature(file)
		found.isOpen = isOpen || found.signature != before
		return err
	})
	if err == nil && found.mode&unix.S_IFMT != unix.S_IFREG {
		return unix.ENOENT
	}
	found.kind = kindFile
	found.loss = metadata.CheckAttributes(file, metadata.UpperDirectory)
	found.isUnsettled = s.noteTimestamp(found.changeTime, tick) || found.isOpen
	return err
}
