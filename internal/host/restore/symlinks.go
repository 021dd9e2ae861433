package restore

import (
	"context"
	"path"
	"strings"

	"github.com/nuvola-labs/tine/internal/format/tree"
	"github.com/nuvola-labs/tine/internal/snapshot"
)

// maxSymlinkCount is the kernel's limit for one path.
const maxSymlinkCount = 40

// findReferents fills p.referents. A build tool follows a symlink, so a restored one looks new only if the files that
// it leads to do.
func (p *plan) findReferents(ctx context.Context, symlinks []snapshot.Difference) error {
	p.referents = map[string]bool{}
	for _, symlink := range symlinks {
		p.config.ReportProgress(1, 0)
		old, err := p.config.Reader.ResolvePath(ctx, *p.root.Old, symlink.Path)
		if err != nil {
			return err
		} else if old != nil && old.HasSameContent(symlink.New) {
			continue
		}
		referent, isSaved, err := p.resolveSymlinks(ctx, symlink.Path)
		switch {
		case err != nil:
			return err
		case isSaved:
			p.referents[referent] = true
		case old != nil:
			p.escapingSymlink = symlink.Path
		}
	}
	return nil
}

// resolveSymlinks returns the path in the target that entryPath leads to, which may be missing. isSaved is false if it
// leaves the mount, is excluded, or is a loop.
func (p *plan) resolveSymlinks(ctx context.Context, entryPath string) (resolved string, isSaved bool, err error) {
	symlinkCount := 0
	for rest := entryPath; rest != ""; {
		var name string
		name, rest, _ = strings.Cut(rest, "/")
		if name == ".." && resolved == "" {
			return "", false, nil
		}
		next := path.Join("/", resolved, name)[1:]
		entry, err := p.config.Reader.ResolvePath(ctx, p.config.To, next)
		switch {
		case entry == nil:
			return next, true, err
		case next != "" && p.isOmitted(next, entry):
			return "", false, nil
		case entry.Type != tree.Symlink:
			resolved = next
			continue
		}
		target := make([]byte, entry.Ref.Size)
		_, err = p.config.Reader.ReadAt(ctx, entry.Ref, target, 0)
		symlinkCount++
		if err != nil || path.IsAbs(string(target)) || symlinkCount > maxSymlinkCount {
			return "", false, err
		}
		rest = string(target) + "/" + rest
	}
	return resolved, true, nil
}

// isReferent reports whether a restored symlink leads to filePath, or to a directory above it.
func (p *plan) isReferent(filePath string) bool {
	for !p.referents[filePath] && filePath != "" {
		filePath = filePath[:max(strings.LastIndexByte(filePath, '/'), 0)]
	}
	return p.referents[filePath]
}
