package backup

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"github.com/nuvola-labs/tine/internal/base/errcode"
)

// PreferFullBackup returns p, unless a full backup has entries beyond the gap at which p would stop. It then returns
// the replay of that backup. It reads the log only if a full backup is newer than the base.
func (p *Replay) PreferFullBackup(ctx context.Context) (*Replay, error) {
	full, err := p.findLaterFullBackup(ctx)
	if full == nil {
		return p, err
	}
	trial := *p
	trial.StopsAtGap = true
	for _, err := range trial.Entries(ctx) {
		if err != nil {
			return nil, err
		}
	}
	if trial.Gap == nil || trial.position.Index >= full.EntryIndex {
		return p, nil
	}
	gap := fmt.Errorf("this state is that of the full backup %s, because %w", full.Name, trial.Gap)
	return &Replay{Manifest: full, ChangedAt: full.CreatedAt, Gap: gap, repository: p.repository}, nil
}

// findLaterFullBackup returns the newest full backup of the same catalog that follows the base of p, or nil.
func (p *Replay) findLaterFullBackup(ctx context.Context) (*Manifest, error) {
	if p.Manifest.Log == nil {
		return nil, nil
	}
	names, err := p.repository.ListNames(ctx)
	for _, name := range slices.Backward(names) {
		if name <= p.Manifest.Log.BaseName {
			break
		}
		manifest, err := p.repository.ReadManifest(ctx, name)
		switch {
		case errors.Is(err, errcode.NotFound) || errors.Is(err, errcode.Corrupt):
		case err != nil:
			return nil, err
		case manifest.Generation != p.Manifest.Generation || manifest.StoreID != p.Manifest.StoreID:
		case manifest.Log == nil:
			return manifest, nil
		}
	}
	return nil, err
}
