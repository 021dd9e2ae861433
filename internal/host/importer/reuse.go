package importer

import (
	"context"
	"errors"
	"fmt"

	"github.com/nuvola-labs/tine/api/controlv1"
	"github.com/nuvola-labs/tine/api/tinev1"
	"github.com/nuvola-labs/tine/internal/base/errcode"
	"github.com/nuvola-labs/tine/internal/host/checkpoint"
	"github.com/nuvola-labs/tine/internal/snapshot"
	"github.com/nuvola-labs/tine/internal/store"
)

// reuseCheck returns errcode.Corrupt if the store has lost data that result may refer to.
type reuseCheck func(ctx context.Context, result *snapshot.BuildResult) error

// selectReuseCheck returns the check of what the import p reuses. Without force it leaves unknown losses to the scrub,
// except that it probes each pack for a directory, which unlike a commit may be the only other copy of its files.
func (i *Importer) selectReuseCheck(p *checkpoint.Publication, request *tinev1.ImportRequest) reuseCheck {
	if request.GetForce() {
		return i.ReuseChecker.CheckObjects
	}
	return func(ctx context.Context, result *snapshot.BuildResult) error {
		if !request.GetGit() {
			if err := i.ReuseChecker.CheckPacks(ctx, result); err != nil {
				return err
			}
		}
		return i.checkSources(ctx, append([]*controlv1.Checkpoint{p.Attempt.Head}, p.References...))
	}
}

// checkSources fails if one of sources, which may be nil, has a known loss. Checking the result would not do: a lost
// directory hides the losses below it from a verification, and the build may have replaced just that directory.
func (i *Importer) checkSources(ctx context.Context, sources []*controlv1.Checkpoint) error {
	for _, source := range sources {
		root, err := checkpoint.DecodeRoot(source)
		if err == nil && root != nil {
			err = i.ReuseChecker.CheckSuspects(ctx, *root)
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// publishIntact calls publish, which imports a source as p. If the scrub, check or the build finds that the head or a
// reference has lost an object, it has publish store the whole source. check ends once getProgressCount has not
// changed for the call's IdleTimeout.
func publishIntact(
	p *checkpoint.Publication, check reuseCheck, getProgressCount func() uint64,
	publish func() (checkpoint.Outcome, error),
) (checkpoint.Outcome, error) {
	if p.Attempt.Head == nil && len(p.References) == 0 {
		return publish()
	}
	p.CheckResult = func(ctx context.Context, result *snapshot.BuildResult) error {
		ctx, cancel := p.Call.WithSharedProgress(ctx, getProgressCount)
		defer cancel()
		ctx = store.WithMount(store.WithClass(ctx, store.ClassLargeUpload), "import "+p.RequestID)
		if err := check(ctx, result); err != nil {
			return fmt.Errorf("check the stored data that the import reuses: %w", err)
		}
		return nil
	}
	if !p.Attempt.Head.GetCorrupt() {
		outcome, corruption := publish()
		if !errors.Is(corruption, errcode.Corrupt) && !outcome.NeedsRepair {
			return outcome, corruption
		}
	}
	p.CheckResult = nil
	p.ReusesNothing = true
	outcome, err := publish()
	if err == nil {
		p.Call.AddWarnings("The import stored all of its source again, because the store has lost data of an earlier " +
			"checkpoint. `tine verify --all` lists the checkpoints that remain corrupt.")
	}
	return outcome, err
}
