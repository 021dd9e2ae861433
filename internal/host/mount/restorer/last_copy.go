package restorer

import (
	"context"
	"errors"
	"sync"

	"github.com/nuvola-labs/tine/api/controlv1"
	"github.com/nuvola-labs/tine/internal/base/errcode"
	"github.com/nuvola-labs/tine/internal/format/pack"
	"github.com/nuvola-labs/tine/internal/host/call"
	"github.com/nuvola-labs/tine/internal/host/checkpoint"
	"github.com/nuvola-labs/tine/internal/host/record"
	"github.com/nuvola-labs/tine/internal/host/restore"
	"github.com/nuvola-labs/tine/internal/snapshot"
)

// The layer may hold the last copy of a file whose pack the store has lost. So an operation replaces a file only if
// its own call has read the saved copy back, or has stored it.

// objectSet has objects of one checkpoint. It is safe for concurrent use.
type objectSet struct {
	mutex    sync.Mutex
	locators map[pack.Locator]bool
	paths    map[string]bool
}

func newObjectSet() *objectSet {
	return &objectSet{locators: map[pack.Locator]bool{}, paths: map[string]bool{}}
}

// add serves as PackCheck.Selects.
func (s *objectSet) add(object snapshot.Object) bool {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.locators[object.Ref.Locator] = true
	s.paths[object.Path] = true
	return true
}

// saveForRestore publishes what a restore to target is about to overwrite, and returns the objects that it has read
// back. A store that does not reply cannot say what it has lost, so the checkpoint then stores the replaced files
// again. In an outage the servers stage it like any other.
func (r *Restorer) saveForRestore(
	ctx context.Context, c *call.Call, target *controlv1.Checkpoint, message string,
) (saved checkpoint.Outcome, verified map[pack.Locator]bool, err error) {
	if err := r.PrepareSave(ctx, c); err != nil {
		return saved, nil, err
	}
	replaced := newObjectSet()
	check := PackCheck{Head: r.Lease.GetState().Head, Target: target, Selects: replaced.add, IsAdvisory: true}
	options := SaveOptions{Message: saveMessagePrefix + message}
	switch isComplete, err := r.Mount.CheckPacks(ctx, c, check); {
	case isComplete:
		verified = replaced.locators
	case errors.Is(err, errcode.UnsavedChanges): // checkReplacedFiles finds that loss too, unless the save ends it.
	case err != nil:
		return saved, nil, err
	case c.Request.HasEarlierTry() && check.Head.GetMessage() == options.Message:
		// An earlier try has made this checkpoint, and a request id makes it once.
	default:
		options.StoresTouchedFiles = true
		if err := r.touchLayerEntries(replaced.paths); err != nil {
			return saved, nil, r.classifyWriteError(err)
		}
	}
	saved, err = r.Mount.Save(ctx, c, options)
	return saved, verified, err
}

// touchLayerEntries makes the next full scan list each of paths that the layer has.
func (r *Restorer) touchLayerEntries(paths map[string]bool) error {
	root, err := r.Layer.OpenRoot()
	if err != nil {
		return err
	}
	defer closeRoot(root)
	for path := range paths {
		isInLayer, err := r.Layer.HasUpperEntry(path)
		if isInLayer {
			err = restore.Touch(root, path)
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// checkReplacedFiles reads back the saved copies of the files that intent replaces, other than those in verified.
func (r *Restorer) checkReplacedFiles(
	ctx context.Context, c *call.Call, intent *record.Restore, verified map[pack.Locator]bool,
) error {
	isUnverified := func(object snapshot.Object) bool { return !verified[object.Ref.Locator] }
	check := PackCheck{Head: intent.From.Checkpoint, Target: intent.To.Checkpoint, Selects: isUnverified}
	if isComplete, err := r.Mount.CheckPacks(ctx, c, check); isComplete || err != nil {
		return err
	}
	return errcode.Unavailable.Errorf("nothing was restored: the store does not return all data of checkpoint %s, "+
		"whose last copy may be in this mount", checkpoint.FormatRef(intent.From.Checkpoint))
}
