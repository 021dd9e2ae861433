package restore

import (
	"context"
	"crypto/rand"
	"errors"
	"os"
	"path"
	"strings"
	"sync"
	"time"

	"golang.org/x/sys/unix"

	"github.com/nuvola-labs/tine/internal/base/lazyregexp"
	"github.com/nuvola-labs/tine/internal/host/restore/view"
	"github.com/nuvola-labs/tine/internal/linux/fd"
)

// removalTimeout bounds the attempts to delete a staging directory in which a job keeps creating entries.
const removalTimeout = 10 * time.Second

// ownName matches the slots, the grafts and the other files that a restore creates in its staging directory.
var ownName = lazyregexp.New(`^((` + view.GraftPrefix + `)?\d+|` + journalName + `\.(draft|final)|\.tine-links-.*|` +
	verifiedPrefix + `.*)$`)

// removeDirectory deletes the staging directory, once deleteSlots has handled planned. That directory is ".." for a job
// whose working directory is a slot, so whatever else it holds is moved into the mount.
func (s *staging) removeDirectory(ctx context.Context, planned *journal) error {
	findParent := sync.OnceValues(func() (string, bool) { return s.findSlotParent(ctx, planned) })
	for deadline := time.Now().Add(removalTimeout); ; {
		names, err := fd.ReadNamesAt(getDescriptor(s.directory), ".")
		for _, name := range names {
			isOwn := name == finalJournalName || planned.Version == 0 && ownName.MatchString(name)
			if err == nil && isOwn {
				err = newRemover(s.config).removeAll(s.directory, name)
			} else if err == nil {
				err = s.keepJobEntry(name, findParent)
			}
		}
		if err == nil {
			err = s.config.keepRootModTime(func() error { return unlinkAt(s.config.Root, s.name, unix.AT_REMOVEDIR) })
		}
		isRaced := errors.Is(err, unix.ENOTEMPTY) || len(names) > 0 && errors.Is(err, unix.ENOENT)
		if !isRaced || time.Now().After(deadline) {
			return err
		}
	}
}

// keepJobEntry moves name to where the job meant it to be, or else into the root as a conflict.
func (s *staging) keepJobEntry(name string, findParent func() (prefix string, isKnown bool)) error {
	moveTo := func(parent *os.File, newName string) error {
		return renameAt(s.directory, name, parent, newName, unix.RENAME_NOREPLACE)
	}
	if prefix, isKnown := findParent(); isKnown && useParent(s.config.Root, prefix+name, moveTo) == nil {
		return nil
	}
	conflictName := conflictPrefix + strings.ToLower(rand.Text()[:8]) + "-" + name
	return moveTo(s.config.Root, conflictName[:min(len(conflictName), unix.NAME_MAX)])
}

// findSlotParent returns the path, with a final slash, of the one parent of all directories that planned exchanges.
func (s *staging) findSlotParent(ctx context.Context, planned *journal) (prefix string, isKnown bool) {
	for _, current := range planned.Moves {
		expected, err := s.findExpected(ctx, current)
		if err == nil && !isDirectory(expected.Old) && !isDirectory(expected.New) {
			continue
		}
		parent, _ := path.Split(expected.Path)
		if err != nil || isKnown && parent != prefix {
			return "", false
		}
		prefix = parent
		isKnown = true
	}
	return prefix, isKnown
}
