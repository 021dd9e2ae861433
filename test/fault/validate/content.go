package validate

import (
	"fmt"
	"maps"
	"slices"

	"github.com/nuvola-labs/tine/test/fault/history"
)

// anyContent stands for a file that a failed or unsynced write may have left in any state, or absent.
const anyContent = "*"

// claim is what an operation knows about a checkpoint's contents.
type claim struct {
	files  history.Files
	source *history.Operation
}

func (c *checker) addClaim(ref string, files history.Files, source *history.Operation) {
	if ref != "" && files != nil {
		c.claims[ref] = append(c.claims[ref], claim{files: selectSavedFiles(files), source: source})
	}
}

func mayBeEqual(first, second string) bool {
	return first == second || first == anyContent || second == anyContent
}

// findDifference describes the first path at which two trees are known to differ, or returns "".
func findDifference(expected, actual history.Files) string {
	for _, files := range []history.Files{expected, actual} {
		for path := range files {
			if !mayBeEqual(expected[path], actual[path]) {
				return fmt.Sprintf("%s has content %q, expected %q", path, actual[path], expected[path])
			}
		}
	}
	return ""
}

// checkContent requires all claims about one checkpoint, or about checkpoints with one digest, to agree.
func (c *checker) checkContent() {
	digests := map[string]string{}
	for _, o := range c.operations {
		if o.Result == nil {
			continue
		}
		if o.Kind == history.ColdRead && len(o.Result.WrongPaths) > 0 {
			c.fail(Content, "%v found wrong bytes or no file at %v", o, o.Result.WrongPaths)
		}
		for _, checkpoint := range o.Result.Checkpoints {
			digests[checkpoint.GetRef()] = checkpoint.Digest
		}
		if checkpoint, exists := o.GetCheckpoint(); exists && (o.Kind == history.Import) {
			c.addClaim(checkpoint.GetRef(), o.Files, o)
		} else if o.Kind == history.ReadBack && o.IsAcknowledged() {
			c.addClaim(o.Ref, getFiles(o), o)
		}
	}
	groups := map[string][]claim{}
	for _, ref := range slices.Sorted(maps.Keys(c.claims)) {
		key := ref
		if digest, isKnown := digests[ref]; isKnown {
			key = digest
		}
		groups[key] = append(groups[key], c.claims[ref]...)
	}
	for key, claims := range groups {
		c.compareClaims(key, claims)
	}
	for _, o := range c.operations {
		forked := digests[history.FormatRef(o.Workspace, 0)]
		source := digests[o.Ref]
		if o.Kind == history.Fork && forked != "" && source != "" && forked != source {
			c.fail(Content, "%v has digest %s, but its source %s has %s", o, forked, o.Ref, source)
		}
	}
}

// findReferenceClaim returns the first of claims that knows every file, or else the first.
func findReferenceClaim(claims []claim) claim {
	isExact := func(candidate claim) bool {
		return !slices.Contains(slices.Collect(maps.Values(candidate.files)), anyContent)
	}
	return claims[max(slices.IndexFunc(claims, isExact), 0)]
}

func (c *checker) compareClaims(key string, claims []claim) {
	reference := findReferenceClaim(claims)
	for _, other := range claims {
		if difference := findDifference(reference.files, other.files); difference != "" {
			c.fail(Content, "snapshot %s: for %v, %s as for %v", key, other.source, difference, reference.source)
			return
		}
	}
}

// getFiles returns the tree that an operation read. It is not nil, which would mean unknown.
func getFiles(o *history.Operation) history.Files {
	files := history.Files{}
	maps.Copy(files, o.Result.Files)
	return files
}
