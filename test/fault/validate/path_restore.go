package validate

import (
	"slices"
	"strings"

	"github.com/nuvola-labs/tine/test/fault/history"
)

// pathRestore is an acknowledged restore of chosen paths, which has made resultRef of savedRef. The two are equal if
// the paths needed no change.
type pathRestore struct {
	call                *history.Operation
	savedRef, resultRef string
}

// applyPathRestore records what checkPathRestores compares. m.files must be those from before o.
func (m *mountModel) applyPathRestore(o *history.Operation) {
	restore := pathRestore{call: o, savedRef: m.headRef, resultRef: m.headRef}
	if o.HasPublished() {
		restore.savedRef = history.FormatRef(o.Workspace, m.head.Sequence-1)
	} else {
		m.addClaim(m.headRef, m.files, o)
	}
	m.pathRestores = append(m.pathRestores, restore)
}

// checkPathRestores requires that each result has the chosen paths of the call's ref, and all others as they were.
func (c *checker) checkPathRestores() {
	for _, restore := range c.pathRestores {
		isChosen := func(path string) bool {
			return slices.ContainsFunc(restore.call.Paths, func(chosen string) bool {
				return path == chosen || strings.HasPrefix(path, chosen+"/")
			})
		}
		compare := func(ref string, isSelected func(path string) bool) {
			if len(c.claims[ref]) == 0 || len(c.claims[restore.resultRef]) == 0 {
				return
			}
			expected := selectFiles(findReferenceClaim(c.claims[ref]).files, isSelected)
			actual := selectFiles(findReferenceClaim(c.claims[restore.resultRef]).files, isSelected)
			if difference := findDifference(expected, actual); difference != "" {
				c.fail(Content, "in the result of %v, %s as in %s", restore.call, difference, ref)
			}
		}
		compare(restore.call.Ref, isChosen)
		compare(restore.savedRef, func(path string) bool { return !isChosen(path) })
	}
}
