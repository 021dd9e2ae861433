package localdir

import (
	"errors"
	"os"
	"sync"

	"golang.org/x/sync/errgroup"
	"golang.org/x/sys/unix"

	"github.com/nuvola-labs/tine/internal/format/tree"
)

type inodeID struct{ device, number uint64 }

func getInodeID(status *unix.Stat_t) inodeID { return inodeID{status.Dev, status.Ino} }

func hasOtherNames(status *unix.Stat_t) bool {
	return status.Nlink > 1 && status.Mode&unix.S_IFMT != unix.S_IFDIR
}

type linkedPath struct {
	inode inodeID
	path  string
}

// findLink returns the Link of the file or symlink at path, which is nil unless the scan includes another name of it.
//
// A Link depends on all names, and a directory is stored before the later ones are listed. So the first file with
// several names makes the scan walk the whole tree ahead of the build.
func (s *Scan) findLink(path string, status *unix.Stat_t) (*tree.Link, error) {
	if !hasOtherNames(status) {
		return nil, nil
	}
	links, err := s.getLinks()
	return links[linkedPath{getInodeID(status), path}], err
}

// linkSearch collects the paths of the files that have several names.
type linkSearch struct {
	*Scan
	group errgroup.Group
	mutex sync.Mutex
	paths map[inodeID][]string
}

// searchLinks runs inside identity.Do.
func (s *Scan) searchLinks(root *os.File) (map[linkedPath]*tree.Link, error) {
	search := &linkSearch{Scan: s, paths: map[inodeID][]string{}}
	search.group.SetLimit(lookaheadWorkerCount)
	directory, err := openDirectoryAt(root, ".")
	if err != nil {
		return nil, err
	}
	err = search.visitDirectory(directory, "", 0)
	if err := errors.Join(err, search.group.Wait()); err != nil {
		return nil, err
	}
	links := map[linkedPath]*tree.Link{}
	for inode, paths := range search.paths {
		for index, link := range tree.NewLinks(paths) {
			if link != nil {
				links[linkedPath{inode, paths[index]}] = link
			}
		}
	}
	return links, nil
}

// visitDirectory runs inside identity.Do, and closes directory.
func (s *linkSearch) visitDirectory(directory *os.File, path string, depth int) error {
	defer func() { _ = directory.Close() }()
	return s.visitEntries(directory, path, func(name, childPath string, status *unix.Stat_t) error {
		if s.ReportSearch != nil {
			if err := s.ReportSearch(); err != nil {
				return err
			}
		}
		if hasOtherNames(status) {
			s.mutex.Lock()
			defer s.mutex.Unlock()
			s.paths[getInodeID(status)] = append(s.paths[getInodeID(status)], childPath)
			return nil
		}
		// The build rejects a directory that is too deep.
		if status.Mode&unix.S_IFMT != unix.S_IFDIR || depth == tree.MaxDepth {
			return nil
		}
		child, err := openDirectoryAt(directory, name)
		if err != nil {
			return addPath(err, childPath)
		}
		visit := func() error { return s.visitDirectory(child, childPath, depth+1) }
		if s.group.TryGo(func() error { return s.identity.Do(visit) }) {
			return nil
		}
		return visit()
	})
}
