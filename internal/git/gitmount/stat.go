package gitmount

import (
	"context"
	"os"
	"strings"

	"golang.org/x/sys/unix"

	"github.com/nuvola-labs/tine/internal/format/tree"
	"github.com/nuvola-labs/tine/internal/git/gitindex"
	"github.com/nuvola-labs/tine/internal/snapshot"
	"github.com/nuvola-labs/tine/internal/snapshot/inode"
)

// StatPredictor computes the stat data that a snapshot's files have in every fork. The inode number covers a file's
// content, so a wrong prediction makes git read the file, and cannot hide an edit.
//
// The zero value is ready for use by one goroutine, and is fastest for consecutive files of one directory.
type StatPredictor struct {
	prefix    string
	directory inode.Key
}

// Predict returns the portable stat data of entry. prefix is its directory's path with a final slash, or empty.
func (p *StatPredictor) Predict(prefix string, entry *tree.Entry) gitindex.Stat {
	if prefix != p.prefix {
		p.prefix = prefix
		p.directory.Path = hashPath(prefix)
	}
	key := p.directory.DeriveChild(entry)
	modTime := convertTime(entry.ModTime)
	return gitindex.Stat{
		ChangeTime: modTime, ModTime: modTime, Device: gitindex.PortableDevice,
		Inode: uint32(key.ComputeNumber()), Size: uint32(entry.Ref.Size),
	}
}

func convertTime(time tree.Timestamp) gitindex.Time {
	return gitindex.Time{Seconds: uint32(time.Seconds), Nanoseconds: time.Nanoseconds}
}

func hashPath(path string) (hash inode.PathHash) {
	for name := range strings.FieldsFuncSeq(path, func(character rune) bool { return character == '/' }) {
		hash = hash.Join(name)
	}
	return hash
}

// predictStored returns the stat data at path for the file at source in root, or the zero value if it has none there.
func (p *StatPredictor) predictStored(
	ctx context.Context, reader *snapshot.Reader, root tree.Entry, source, path string,
) (gitindex.Stat, error) {
	entry, err := reader.ResolvePath(ctx, root, source)
	if err != nil || entry == nil || entry.Type == tree.Directory {
		return gitindex.Stat{}, err
	}
	return p.Predict(getPrefix(path), entry), nil
}

// getPrefix returns path without its last name.
func getPrefix(path string) string { return path[:strings.LastIndexByte(path, '/')+1] }

// readLiveStat returns what git's lstat of path gives now in the mount at root.
func readLiveStat(root *os.File, path string) (gitindex.Stat, error) {
	file, err := openBeneath(root, path, unix.O_PATH)
	if err != nil {
		return gitindex.Stat{}, err
	}
	defer closeFile(file)
	var status unix.Stat_t
	err = unix.Fstat(int(file.Fd()), &status)
	return gitindex.NewStat(&status), err
}

// pathSet holds paths in the form of a ChangeLog, in which a final slash stands for everything below.
type pathSet map[string]bool

func newPathSet(paths []string) pathSet {
	set := make(pathSet, len(paths))
	for _, path := range paths {
		set[path] = true
	}
	return set
}

func (s pathSet) covers(path []byte) bool {
	if len(s) == 0 {
		return false
	}
	for index, character := range path {
		if character == '/' && s[string(path[:index+1])] {
			return true
		}
	}
	return s[string(path)]
}
