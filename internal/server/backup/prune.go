package backup

import (
	"context"
	"errors"
	"slices"
	"strings"
	"time"

	"github.com/nuvola-labs/tine/internal/base/errcode"
)

// cleanupTimeout bounds the time by which a store that does not reply delays the error of a failed backup.
const cleanupTimeout = 10 * time.Second

// Prune deletes all but the newest keepCount backups, and the parts of incomplete ones that precede the newest.
// It must not run during a Create that started before the newest backup's.
func (r Repository) Prune(ctx context.Context, keepCount int) error {
	names, err := r.ListNames(ctx)
	if err != nil || len(names) == 0 {
		return err
	}
	keptNames := names[max(len(names)-keepCount, 0):]
	if err := r.deleteManifests(ctx, names[:len(names)-len(keptNames)]); err != nil {
		return err
	}
	newestName := names[len(names)-1]
	return r.deleteParts(ctx, func(name string) bool { return name >= newestName || slices.Contains(keptNames, name) })
}

// deleteFailedBackup deletes partKeys, which no manifest will name, after the backup called name has failed with cause.
// If the store is full, it also deletes the parts without a manifest of that backup and all earlier ones, since Prune
// removes them only after a success, which they may prevent. What it cannot delete stays for the next call or Prune.
func (r Repository) deleteFailedBackup(ctx context.Context, name string, partKeys []string, cause error) {
	ctx, cancel := context.WithTimeout(ctx, cleanupTimeout)
	defer cancel()
	if len(partKeys) > 0 {
		_ = r.Store.Delete(ctx, partKeys)
	}
	if !errors.Is(cause, errcode.NoSpace) || errors.Is(cause, errcode.ErrWriteInDoubt) {
		return
	}
	needs := newLogNeeds() // An incremental backup needs the parts of its base, whose manifest may be gone.
	if needs.addManifests(ctx, r.getBackups()) == nil {
		_ = r.deleteParts(ctx, func(listed string) bool { return listed > name || needs.baseNames[listed] })
	}
}

func (r Repository) deleteManifests(ctx context.Context, names []string) error {
	var keys []string
	for _, name := range names {
		keys = append(keys, r.GetManifestKey(name))
	}
	return r.Store.Delete(ctx, keys)
}

// deleteParts deletes the parts whose name is not needed and has no manifest.
func (r Repository) deleteParts(ctx context.Context, isNeeded func(name string) bool) error {
	var partKeys []string
	for object, err := range r.Store.List(ctx, r.getPartPrefix(), "") {
		if err != nil {
			return err
		}
		name := strings.TrimPrefix(object.Key[:max(strings.LastIndexByte(object.Key, '-'), 0)], r.getPartPrefix())
		if parseNameTime(name).IsZero() || isNeeded(name) {
			continue
		}
		// A listing may omit a manifest, so only a read shows that there is none.
		if _, err := r.Store.Get(ctx, r.GetManifestKey(name), 0, 1); errcode.Classify(err) == errcode.NotFound {
			partKeys = append(partKeys, object.Key)
		}
	}
	return r.Store.Delete(ctx, partKeys)
}
