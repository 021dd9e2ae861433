package localdir

import (
	"context"
	"crypto/rand"
	"encoding/hex"
	"errors"
	"os"
	"sync"

	"golang.org/x/sys/unix"

	"github.com/nuvola-labs/tine/internal/format/tree"
)

// linker creates the names of each hard link as one file. It writes that file in a staging directory and links it from
// there, because the path of an earlier name may be too long, or in a directory whose mode allows no search.
type linker struct {
	writer *writer
	// parent gets the staging directory, called name, on first use.
	parent      *os.File
	name        string
	openStaging func() (*os.File, error)

	// mutex guards files and isUsed.
	mutex  sync.Mutex
	files  map[tree.FileID]*stagedFile
	isUsed bool
}

// stagedFile is a hard link, of which a snapshot can have more names than Link.Count. Its mutex is held while a name
// is created.
type stagedFile struct {
	mutex     sync.Mutex
	nameCount uint32
	isStaged  bool
}

// newLinker returns a linker for the filesystem of parent. The caller must close it.
func newLinker(w *writer, parent *os.File) *linker {
	l := &linker{writer: w, parent: parent, name: ".tine-links-" + rand.Text(), files: map[tree.FileID]*stagedFile{}}
	l.openStaging = sync.OnceValues(func() (staging *os.File, err error) {
		err = w.identity.Do(func() (err error) {
			if err := unix.Mkdirat(int(parent.Fd()), l.name, 0o700); err != nil {
				return os.NewSyscallError("mkdir", err)
			}
			staging, err = openDirectoryAt(parent, l.name)
			return err
		})
		return staging, err
	})
	return l
}

// createLeaf is writer.createLeaf, except that entries with one FileID become one file. It is safe for concurrent use.
func (l *linker) createLeaf(ctx context.Context, directory *os.File, name string, entry *tree.Entry) error {
	return l.createLeafWith(ctx, l.writer, directory, name, entry)
}

// createLeafWith lets w write the file, and so choose its owner, if this is its first name.
func (l *linker) createLeafWith(
	ctx context.Context, w *writer, directory *os.File, name string, entry *tree.Entry,
) error {
	if entry.Link == nil {
		return w.createLeaf(ctx, directory, name, entry)
	}
	id := entry.ComputeFileID()
	file := l.getFile(id)
	staging, err := l.openStaging()
	if err != nil {
		return err
	}
	file.mutex.Lock()
	defer file.mutex.Unlock()
	stagedName := hex.EncodeToString(id[:])
	if !file.isStaged {
		if err := w.createLeaf(ctx, staging, stagedName, entry); err != nil {
			return err
		}
	} else {
		l.writer.reportProgress(1, 0)
	}
	file.isStaged = true
	file.nameCount++
	return l.writer.identity.Do(func() error {
		err := unix.Linkat(int(staging.Fd()), stagedName, int(directory.Fd()), name, 0)
		if !errors.Is(err, unix.EMLINK) || file.nameCount%entry.Link.Count != 0 {
			return os.NewSyscallError("link", err)
		}
		// The last name takes the place of the staged one, so that a file may have as many as the filesystem allows.
		file.isStaged = false
		return os.NewSyscallError("rename", unix.Renameat(int(staging.Fd()), stagedName, int(directory.Fd()), name))
	})
}

func (l *linker) getFile(id tree.FileID) *stagedFile {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.isUsed = true
	if l.files[id] == nil {
		l.files[id] = &stagedFile{}
	}
	return l.files[id]
}

// close removes the staging directory.
func (l *linker) close() error {
	if !l.isUsed {
		return nil
	}
	staging, err := l.openStaging()
	if err != nil {
		return err
	}
	return errors.Join(staging.Close(),
		l.writer.identity.Do(func() error { return removeTree(int(l.parent.Fd()), l.name) }))
}
