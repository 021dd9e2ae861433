package immutable

import (
	"context"
	"crypto/rand"
	"errors"
	"os"
	"sync"

	"golang.org/x/sys/unix"

	"github.com/nuvola-labs/tine/internal/host/layer/overlay"
	"github.com/nuvola-labs/tine/internal/host/layer/writers/locktable"
	"github.com/nuvola-labs/tine/internal/linux/fd"
)

const (
	// labelAttribute has a random value, from its setting through the overlay until the upper inode has been found.
	// Its name is short, so that it usually fits into the inode.
	labelAttribute = "trusted.tl"
	labelBytes     = 8
	// maxSearchCount bounds the walks for one file, each of which a rename can evade until the directories are flagged.
	maxSearchCount = 3
)

// lockTables are the mapped lock tables whose upper inodes no event has identified. Only a walk finds those.
type lockTables struct {
	mutex sync.Mutex
	// byLabel owns the descriptor merged of each file.
	byLabel map[string]openFile
}

// add labels file and keeps a descriptor of it. It returns false for a file that needs no search or takes no label, as
// when it is flagged already.
func (t *lockTables) add(file openFile) bool {
	path, _ := os.Readlink(fd.GetPath(file.merged)) // That of an unlinked file has a suffix, and does not match.
	if file.upper >= 0 || !file.keepsMapping || len(file.writerPIDs) == 0 || !locktable.MatchesPath(path) {
		return false
	}
	merged, err := unix.FcntlInt(uintptr(file.merged), unix.F_DUPFD_CLOEXEC, 0)
	if err != nil {
		return false
	}
	label := rand.Text()[:labelBytes]
	if unix.Fsetxattr(merged, labelAttribute, []byte(label), 0) != nil {
		fd.Close(merged)
		return false
	}
	file.merged = merged
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.byLabel[label] = file
	return true
}

// take removes and returns the file whose label upper has.
func (t *lockTables) take(upper int) (file openFile, isFound bool) {
	var label [labelBytes]byte
	_, _ = unix.Fgetxattr(upper, labelAttribute, label[:]) // No label is zero.
	t.mutex.Lock()
	defer t.mutex.Unlock()
	file, isFound = t.byLabel[string(label[:])]
	delete(t.byLabel, string(label[:]))
	return file, isFound
}

// flagLockTables follows the last add, and flags and closes every file.
func (l Layer) flagLockTables(tables *lockTables) (err error) {
	flagTable := func(file openFile) error {
		defer fd.Close(file.merged)
		_ = unix.Fremovexattr(file.merged, labelAttribute) // A checkpoint saves no attribute.
		return l.flagOpenFile(file)
	}
	walker := fd.Walker{HelperCount: helperCount, Visit: func(entry fd.Entry) error {
		if entry.Type != unix.DT_REG || !locktable.MatchesPath("/"+entry.Name) {
			return nil
		}
		upper, err := fd.OpenFile(entry.Parent, entry.Name)
		if err != nil {
			return err
		}
		defer fd.Close(upper)
		if file, isFound := tables.take(upper); isFound {
			file.upper = upper
			return flagTable(file)
		}
		return nil
	}}
	for count := 0; count < maxSearchCount && err == nil && len(tables.byLabel) > 0; count++ {
		err = walker.Walk(context.Background(), l.Root, overlay.UpperDirectory)
	}
	for _, file := range tables.byLabel {
		err = errors.Join(err, flagTable(file))
	}
	return err
}
