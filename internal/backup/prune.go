package backup

import (
	"context"
	"slices"
	"strings"

	"github.com/nuvola-labs/tine/internal/errcode"
)

// Prune deletes all but the newest keepCount backups, and the parts of incomplete ones that precede the newest.
// It must not run during a Create that started before the newest backup's.
func (r Repository) Prune(ctx context.Context, keepCount int) error {
	names, err := r.ListNames(ctx)
	if err != nil || len(names) == 0 {
		return err
	}
	var manifestKeys, partKeys []string
	keptNames := names[max(len(names)-keepCount, 0):]
	for _, name := range names[:len(names)-len(keptNames)] {
		manifestKeys = append(manifestKeys, r.GetManifestKey(name))
	}
	if err := r.Store.Delete(ctx, manifestKeys); err != nil {
		return err
	}
	for object, err := range r.Store.List(ctx, r.getPartPrefix(), "") {
		if err != nil {
			return err
		}
		name := strings.TrimPrefix(object.Key[:max(strings.LastIndexByte(object.Key, '-'), 0)], r.getPartPrefix())
		if parseNameTime(name).IsZero() || name >= names[len(names)-1] || slices.Contains(keptNames, name) {
			continue
		}
		// A listing may omit a manifest, so only a read shows that there is none.
		if _, err := r.Store.Get(ctx, r.GetManifestKey(name), 0, 1); errcode.Classify(err) == errcode.NotFound {
			partKeys = append(partKeys, object.Key)
		}
	}
	return r.Store.Delete(ctx, partKeys)
}
