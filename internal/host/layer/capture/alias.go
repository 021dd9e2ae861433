package capture

import (
	"errors"
	"sync"

	"golang.org/x/sys/unix"

	"github.com/nuvola-labs/tine/internal/linux/watch"
)

// aliases hides the ctime changes that setting and clearing the immutable flag cause.
// Otherwise every file would count as unsaved after a read-only switch.
type aliases struct {
	mutex   sync.RWMutex
	byInode map[watch.Inode]alias
}

type alias struct{ actualTime, reportedTime int64 }

func (a *aliases) readSignature(file int) (signature, error) {
	var stat unix.Stat_t
	actual, err := readSignature(file, &stat)
	return a.resolveSignature(actual), err
}

func (a *aliases) resolveSignature(current signature) signature {
	a.mutex.RLock()
	defer a.mutex.RUnlock()
	if known, hasAlias := a.byInode[current.inode]; hasAlias && known.actualTime == current.changeTime {
		current.changeTime = known.reportedTime
	}
	return current
}

// ChangeFlags calls change, which sets or clears inode flags of a regular file in the layer.
// The file then still counts as unchanged, unless a write may have come in between.
func (t *Tracker) ChangeFlags(file int, change func(hasWriter bool) error) error {
	return t.config.Gate.TestWriters(file, func(hasWriter bool) error { return t.changeFlags(file, hasWriter, change) })
}

func (t *Tracker) changeFlags(file int, hasWriter bool, change func(hasWriter bool) error) error {
	before, err := t.aliases.readSignature(file)
	if err != nil {
		return err
	}
	var stat unix.Stat_t
	changeErr := change(hasWriter)
	after, err := readSignature(file, &stat)
	if err := errors.Join(changeErr, err); err != nil {
		t.config.Subscription.AddInode(before.inode)
		return err
	}
	actualTime := after.changeTime
	after.changeTime = before.changeTime
	// With a coarse clock, a write in this tick would get actualTime too.
	if hasWriter || after != before || t.config.Clock.Resolution != 0 {
		t.config.Subscription.AddInode(before.inode)
		return nil
	}
	t.aliases.mutex.Lock()
	defer t.aliases.mutex.Unlock()
	t.aliases.byInode[before.inode] = alias{actualTime, before.changeTime}
	return nil
}
