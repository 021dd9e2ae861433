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

// Prune deletes all but the newest keepCount backups, and the parts of incomplete ones that precede the newest two.
// It must not run during a Create that started before the newest backup's.
func (r Repository) Prune(ctx context.Context, keepCount int) error {
	names, err := r.ListNames(ctx)
	if err != nil || len(names) == 0 {
		return err
	}
	keptNames, err := r.deleteOldManifests(ctx, names, keepCount)
	if err != nil {
		return err
	}
	return r.deleteParts(ctx, func(name string) bool {
		return isAfterSecondNewest(name, names) || slices.Contains(keptNames, name)
	})
}

// isAfterSecondNewest is true for the newest of names, for later tries, and for the tries that Create has given up for
// the newest. The PUT of such a try's manifest may be in doubt, so its parts stay until the next backup.
func isAfterSecondNewest(name string, names []string) bool {
	return len(names) < 2 || name > names[len(names)-2]
}

// deleteOldManifests deletes the manifests of names that precede the newest keepCount. One that has no parts, as after
// a PUT that took effect after their deletion, does not count.
func (r Repository) deleteOldManifests(
	ctx context.Context, names []string, keepCount int,
) (keptNames []string, err error) {
	if len(names) <= keepCount {
		return names, nil
	}
	hasParts := map[string]bool{}
	for object, err := range r.Store.List(ctx, r.getPartPrefix(), "") {
		if err != nil {
			return nil, err
		}
		hasParts[r.parsePartName(object.Key)] = true
	}
	index := len(names)
	for keptCount := 0; keptCount < keepCount && index > 0; {
		index--
		if hasParts[names[index]] || !r.needsOwnParts(ctx, names[index]) {
			keptCount++
		}
	}
	return names[index:], r.deleteManifests(ctx, names[:index])
}

// needsOwnParts is false for an incremental backup, and for a manifest that cannot be read.
func (r Repository) needsOwnParts(ctx context.Context, name string) bool {
	manifest, err := r.ReadManifest(ctx, name)
	return err == nil && len(manifest.PartDigests) > 0 && (manifest.Log == nil || manifest.Log.BaseName == name)
}

// parsePartName returns the name of the backup that has the part key.
func (r Repository) parsePartName(key string) string {
	return strings.TrimPrefix(key[:max(strings.LastIndexByte(key, '-'), 0)], r.getPartPrefix())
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
		name := r.parsePartName(object.Key)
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
