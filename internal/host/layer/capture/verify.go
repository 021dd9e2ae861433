package capture

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/nuvola-labs/tine/internal/snapshot"
)

// An operation takes effect before it queues its event, so a difference counts only if it lasts for eventTimeout.
const eventTimeout = 2 * time.Second

// ErrHintsWrong reports that a scan with hints has missed a change.
var ErrHintsWrong = errors.New("a scan with hints differs from a full one")

// VerifyHints is for tests. It compares the tracker's tree with that of a scan which has no hints and no earlier
// result. A job may write meanwhile: the differences that this causes do not last.
func (t *Tracker) VerifyHints(ctx context.Context) error {
	if err := t.acquireLock(ctx); err != nil {
		return err
	}
	defer t.releaseLock()
	var lasting map[string]bool
	for deadline := time.Now().Add(eventTimeout); ; time.Sleep(time.Millisecond) {
		isLast := lasting != nil && time.Now().After(deadline)
		found, err := t.listHintErrors(ctx)
		for difference := range found {
			if lasting != nil && !lasting[difference] {
				delete(found, difference)
			} else if isLast {
				return fmt.Errorf("%w: %s", ErrHintsWrong, difference)
			}
		}
		if len(found) == 0 {
			return err
		}
		lasting = found
	}
}

// listHintErrors describes each difference between a full scan and the hinted one that follows it.
func (t *Tracker) listHintErrors(ctx context.Context) (map[string]bool, error) {
	independent := t.newIndependentTracker()
	t.needsRenameCheck = true
	if err := cmp.Or(independent.scan(ctx), t.scan(ctx)); err != nil {
		return nil, err
	}
	differences := map[string]bool{}
	var compareNodes func(path string, hinted, full *node)
	compareNodes = func(path string, hinted, full *node) {
		if actual, expected := hinted.getStableAttributes(), full.getStableAttributes(); actual != expected {
			differences[fmt.Sprintf("%q is %+v; expected %+v", path, actual, expected)] = true
		}
		pairChildren(hinted, full, func(name string, hinted, full *node) {
			compareNodes(snapshot.JoinPath(path, name), hinted, full)
		})
	}
	compareNodes("", t.index.root, independent.index.root)
	return differences, nil
}

// getStableAttributes omits what depends on the time of the scan. n may be nil.
func (n *node) getStableAttributes() (stable attributes) {
	if n != nil {
		stable = n.attributes
		stable.isUnsettled = false
	}
	return stable
}
