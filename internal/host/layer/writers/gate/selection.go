package gate

import (
	"os"
	"sync"

	"golang.org/x/sys/unix"

	"github.com/nuvola-labs/tine/internal/linux/fd"
)

// Selection names the files that a DatabaseWatch copies up whatever their content is.
// All paths are relative to the overlay's root.
type Selection struct {
	// Matches is nil if no file is selected.
	Matches func(path string) bool
	// IsCopied reports whether the layer has the file already.
	IsCopied func(path string) bool
	// ListLinks returns the matching names of the lower files that have several names.
	ListLinks func() ([]string, error)
}

// selector decides which opened files belong to a Selection. The kernel gives only the path in the opener's mount
// namespace, and only the name that the opener has used.
type selector struct {
	Selection
	paths *pathResolver

	linksMutex sync.Mutex
	// linkPaths has a selected name for the inode number of each hard link that has one. It is nil until it is needed.
	linkPaths map[uint64]string
}

func newSelector(selection Selection, paths *pathResolver) *selector {
	if selection.Matches == nil {
		return nil
	}
	return &selector{Selection: selection, paths: paths}
}

// copyUpSelected handles a read-only open of file by the thread threadID. It reports whether file is selected.
func (w *DatabaseWatch) copyUpSelected(file int, threadID int) (isSelected bool) {
	if w.selector == nil {
		return false
	}
	stat := statOpenedFile(file)
	root, err := w.openRoot()
	if err != nil {
		w.reportFailure(err)
		return false
	}
	defer root.Close() //nolint:errcheck // It is only read.
	path, isSelected, err := w.selector.findSelectedPath(int(root.Fd()), file, stat, threadID)
	if isSelected && (path == "" || !w.selector.IsCopied(path)) {
		err = w.copyFile(file, stat.Ino, path, threadID)
	}
	if err != nil {
		w.reportFailure(err)
	}
	return isSelected
}

// findSelectedPath returns a selected name of file in the overlay root. If the opener's mount is unknown, as after a
// lazy unmount, path is "", and file is selected if any suffix of the opener's path matches.
func (s *selector) findSelectedPath(
	root, file int, stat *unix.Statx_t, threadID int,
) (path string, isSelected bool, err error) {
	openerPath, _ := os.Readlink(fd.GetPath(file)) // An empty path is in no view.
	path = s.paths.resolvePath(root, openerPath, stat, threadID)
	if path != "" {
		isSelected = s.Matches(path)
	} else {
		isSelected = s.matchesSuffix(openerPath)
	}
	if isSelected || stat.Nlink < 2 {
		return path, isSelected, nil
	}
	path, err = s.findSelectedLink(root, stat.Ino)
	return path, path != "", err
}

func (s *selector) matchesSuffix(openerPath string) bool {
	for index := range len(openerPath) {
		if openerPath[index] == '/' && s.Matches(openerPath[index+1:]) {
			return true
		}
	}
	return false
}

// readInodeNumber returns 0 if root has nothing at path.
func readInodeNumber(root int, path string) uint64 {
	file, err := fd.OpenPathBeneath(root, path)
	if err != nil {
		return 0
	}
	defer fd.Close(file)
	_, number := fd.GetIdentity(file)
	return number
}

// findSelectedLink returns a selected name of the hard link with the inode number, or "".
func (s *selector) findSelectedLink(root int, number uint64) (string, error) {
	s.linksMutex.Lock()
	defer s.linksMutex.Unlock()
	if s.linkPaths == nil {
		paths, err := s.ListLinks()
		if err != nil {
			return "", err
		}
		s.linkPaths = map[uint64]string{}
		for _, path := range paths {
			s.linkPaths[readInodeNumber(root, path)] = path
		}
	}
	return s.linkPaths[number], nil
}
