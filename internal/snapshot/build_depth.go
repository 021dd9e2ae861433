package snapshot

import (
	"context"
	"strings"

	"github.com/nuvola-labs/tine/internal/base/errcode"
	"github.com/nuvola-labs/tine/internal/format/object"
	"github.com/nuvola-labs/tine/internal/format/tree"
)

// maxUncheckedDepth is the depth down to which a move reads none of the moved directories. Such a move can exceed
// tree.MaxDepth by less than that, for which checkStoredDepth leaves room.
const maxUncheckedDepth = 16

// checkMovedDepth rejects the move of a stored directory from originPath to d, if it nests an entry too deep.
func (b *builder) checkMovedDepth(ctx context.Context, d *directory, originPath string) error {
	if d.depth <= max(maxUncheckedDepth, strings.Count(originPath, "/")+1) {
		return nil
	}
	level := map[object.Digest]tree.Ref{d.origin.Ref.Digest: d.origin.Ref}
	for depth := d.depth; len(level) > 0; depth++ {
		if depth > tree.MaxDepth {
			return errcode.LimitExceeded.Errorf(
				"moving %.200q here nests it more than %d deep; move it back", originPath, tree.MaxDepth)
		}
		next := map[object.Digest]tree.Ref{}
		for _, ref := range level {
			b.config.ReportProgress(1, 0)
			for entry, err := range b.reader.ListEntries(ctx, ref) {
				if err != nil {
					return err
				} else if entry.Type == tree.Directory {
					next[entry.Ref.Digest] = entry.Ref
				}
			}
		}
		level = next
	}
	return nil
}
