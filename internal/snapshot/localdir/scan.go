package localdir

import (
	"errors"
	"fmt"
	"os"
	"sync"

	"golang.org/x/sys/unix"

	"github.com/nuvola-labs/tine/internal/base/errcode"
	"github.com/nuvola-labs/tine/internal/format/metadata"
	"github.com/nuvola-labs/tine/internal/format/tree"
	"github.com/nuvola-labs/tine/internal/linux/caller"
	"github.com/nuvola-labs/tine/internal/snapshot"
)

// Scan presents a directory as the change that turns any snapshot into a copy of it.
// Like a checkpoint, it leaves out sockets and FIFOs.
type Scan struct {
	// Root lists each directory shortly before snapshot.Build reaches it.
	Root snapshot.Change
	// Losses has the metadata that the build has omitted so far. Owners are compared with that of the directory.
	Losses metadata.Report
	// ReportSearch, if set, is called concurrently for each name that the search for hard links visits. The build
	// makes no progress meanwhile. An error ends the search.
	ReportSearch func() error

	owner      caller.Identity
	identity   caller.Identity
	isExcluded func(path string, isDirectory bool) bool
	// openDirectories is a set of *os.File.
	openDirectories sync.Map
	lookahead       lookahead
	// getLinks runs searchLinks once.
	getLinks func() (map[linkedPath]*tree.Link, error)
}

// NewScan opens the directory at path with the rights of identity. The caller must Close the result.
// Only root, who gains no right by that, may give a result of GetDescriptorPath. isExcluded is called concurrently.
func NewScan(
	path string, identity caller.Identity, isExcluded func(path string, isDirectory bool) bool,
) (*Scan, error) {
	var root *os.File
	err := identity.Do(func() (err error) {
		if identity.IsRoot() {
			root, err = os.OpenFile(path, os.O_RDONLY|unix.O_DIRECTORY, 0)
		} else {
			root, err = openCallerDirectory(path)
		}
		return err
	})
	if errors.Is(err, unix.ENOTDIR) {
		return nil, errcode.InvalidArgument.Errorf("source %q is not a directory", path)
	} else if err != nil {
		return nil, fmt.Errorf("%w; the source must be a directory that uid %d can read", err, identity.UID)
	}
	s := &Scan{identity: identity, isExcluded: isExcluded}
	s.getLinks = sync.OnceValues(func() (map[linkedPath]*tree.Link, error) { return s.searchLinks(root) })
	s.openDirectories.Store(root, nil)
	var status unix.Stat_t
	if err := unix.Fstat(int(root.Fd()), &status); err != nil {
		s.Close()
		return nil, err
	}
	s.owner = caller.Identity{UID: status.Uid, GID: status.Gid}
	s.Root = snapshot.Change{Mode: status.Mode, ModTime: getModTime(&status)}
	s.initDirectoryChange(&s.Root, "", func() (*os.File, error) { return root, nil })
	return s, nil
}

// Close closes the directories that a failed build left open.
func (s *Scan) Close() {
	s.lookahead.stop()
	for directory := range s.openDirectories.Range {
		_ = directory.(*os.File).Close()
	}
}

func (s *Scan) initDirectoryChange(change *snapshot.Change, path string, open func() (*os.File, error)) *listing {
	var directory *os.File
	change.Type = tree.Directory
	change.Origin.Kind = snapshot.FromNothing
	entries := newListing(path, func() (changes []snapshot.Change, err error) {
		err = s.identity.Do(func() error {
			directory, err = open()
			if err != nil {
				return err
			}
			s.openDirectories.Store(directory, nil)
			changes, err = s.listDirectory(directory, path)
			return err
		})
		return changes, explainReadError(err)
	})
	change.List = func() ([]snapshot.Change, error) { return s.lookahead.take(entries) }
	change.Done = func() {
		s.openDirectories.Delete(directory)
		_ = directory.Close() // It was opened read-only.
	}
	return entries
}

// visitEntries calls visit for each entry of directory that the scan includes.
func (s *Scan) visitEntries(
	directory *os.File, path string, visit func(name, path string, status *unix.Stat_t) error,
) error {
	names, err := directory.Readdirnames(0)
	if err != nil {
		return err
	}
	descriptor := int(directory.Fd())
	var status unix.Stat_t
	for _, name := range names {
		if err := unix.Fstatat(descriptor, name, &status, unix.AT_SYMLINK_NOFOLLOW); err != nil {
			return fmt.Errorf("stat %q: %w", name, err)
		}
		childPath := snapshot.JoinPath(path, name)
		format := status.Mode & unix.S_IFMT
		if format == unix.S_IFSOCK || s.isExcluded(childPath, format == unix.S_IFDIR) {
			continue
		}
		if format == unix.S_IFIFO {
			s.Losses.AddLoss(childPath, metadata.SpecialFile)
			continue
		}
		if err := visit(name, childPath, &status); err != nil {
			return err
		}
	}
	return nil
}

func (s *Scan) listDirectory(directory *os.File, path string) ([]snapshot.Change, error) {
	descriptor := int(directory.Fd())
	var changes []snapshot.Change
	var subdirectories []*listing
	s.Losses.AddLoss(path, metadata.CheckAttributes(descriptor, metadata.PlainDirectory))
	err := s.visitEntries(directory, path, func(name, childPath string, status *unix.Stat_t) error {
		change, err := newEntryChange(s.identity, descriptor, name, status)
		if err != nil {
			return err
		}
		s.Losses.AddLoss(childPath, metadata.CheckOwner(status, s.owner.UID, s.owner.GID))
		if change.Type != tree.Directory {
			s.checkFileAttributes(directory, childPath, &change)
		}
		if change.Type == tree.Directory {
			open := func() (*os.File, error) { return openDirectoryAt(directory, name) }
			subdirectories = append(subdirectories, s.initDirectoryChange(&change, childPath, open))
		}
		change.Link, err = s.findLink(childPath, status)
		changes = append(changes, change)
		return err
	})
	if err != nil {
		return nil, err
	}
	s.lookahead.add(subdirectories)
	return changes, nil
}

// checkFileAttributes uses the descriptor that the build opens anyway, but it opens no symlink or empty file.
func (s *Scan) checkFileAttributes(directory *os.File, path string, change *snapshot.Change) {
	if change.Type == tree.Symlink || change.Size == 0 {
		s.Losses.AddLoss(path,
			metadata.CheckAttributesAt(GetDescriptorPath(directory)+"/"+change.Name, metadata.PlainDirectory))
		return
	}
	open := change.Open
	change.Open = func() (snapshot.Content, error) {
		content, err := open()
		if err == nil {
			s.Losses.AddLoss(path, metadata.CheckAttributes(content.(*fileContent).descriptor, metadata.PlainDirectory))
		}
		return content, explainReadError(err)
	}
}
