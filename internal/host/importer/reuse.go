package importer

import (
	"context"
	"errors"
	"fmt"

	"github.com/nuvola-labs/tine/internal/errcode"
	"github.com/nuvola-labs/tine/internal/host/checkpoint"
	"github.com/nuvola-labs/tine/internal/snapshot"
	"github.com/nuvola-labs/tine/internal/store"
)

// reuseCheck is a method of verify.ReuseChecker.
type reuseCheck func(ctx context.Context, result *snapshot.BuildResult) error

// publishIntact calls publish, which imports a source as p. If check or the build finds that the head or a reference
// has lost an object, it calls publish again to store the whole source. check ends once getProgressCount has not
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
	outcome, corruption := publish()
	if !errors.Is(corruption, errcode.Corrupt) {
		return outcome, corruption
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
