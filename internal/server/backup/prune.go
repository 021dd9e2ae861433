package backup

import (
	"context"
	"slices"
	"strings"

	"github.com/nuvola-labs/tine/internal/base/errcode"
)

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
	return r.deleteParts(ctx, names[len(names)-1], func(name string) bool { return slices.Contains(keptNames, name) })
}

func (r Repository) deleteManifests(ctx context.Context, names []string) error {
	var keys []string
	for _, name := range names {
		keys = append(keys, r.GetManifestKey(name))
	}
	return r.Store.Delete(ctx, keys)
}

// deleteParts deletes the parts whose name precedes newestName, is not needed, and has no manifest.
func (r Repository) deleteParts(ctx context.Context, newestName string, isNeeded func(name string) bool) error {
	var partKeys []string
	for object, err := range r.Store.List(ctx, r.getPartPrefix(), "") {
		if err != nil {
			return err
		}
		name := strings.TrimPrefix(object.Key[:max(strings.LastIndexByte(object.Key, '-'), 0)], r.getPartPrefix())
		if parseNameTime(name).IsZero() || name >= newestName || isNeeded(name) {
			continue
		}
		// A listing may omit a manifest, so only a read shows that there is none.
		if _, err := r.Store.Get(ctx, r.GetManifestKey(name), 0, 1); errcode.Classify(err) == errcode.NotFound {
			partKeys = append(partKeys, object.Key)
		}
	}
	return r.Store.Delete(ctx, partKeys)
}
