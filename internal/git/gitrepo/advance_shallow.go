package gitrepo

import (
	"errors"
	"maps"
	"slices"
	"strings"
)

// shallowMerge decides where the history of an advanced checkout ends.
type shallowMerge struct {
	*advance
	oldObjects, newObjects *storedObjects
	// listed is the checkout's .git/shallow, and newListed the target's.
	listed, newListed map[string]bool
}

func parseCommitSet(text string) map[string]bool {
	commits := map[string]bool{}
	for commit := range strings.FieldsSeq(text) {
		commits[commit] = true
	}
	return commits
}

// mergeShallowCommits ends the history only at the commits whose parents neither repository has.
func (a *advance) mergeShallowCommits() error {
	text, err := a.checkout.readText(a.ctx, "shallow")
	// git drops an unreachable commit from its list, although an imported pack keeps it.
	candidates := parseCommitSet(text + "\n" + a.oldState.Shallow + "\n" + a.newState.Shallow)
	if err != nil || len(candidates) == 0 {
		return err
	}
	oldObjects, oldErr := a.checkout.openObjects(a.ctx, a.oldState)
	newObjects, newErr := a.target.openObjects(a.ctx, a.newState)
	if err := errors.Join(oldErr, newErr); err != nil {
		return err
	}
	merge := shallowMerge{a, oldObjects, newObjects, parseCommitSet(text), parseCommitSet(a.newState.Shallow)}
	var merged strings.Builder
	for _, commit := range slices.Sorted(maps.Keys(candidates)) {
		a.ReportActivity()
		if isBoundary, err := merge.isBoundary(commit); err != nil {
			return err
		} else if isBoundary {
			merged.WriteString(commit + "\n")
		}
	}
	if merged.Len() > 0 {
		a.edits.writeFile(".git/shallow", merged.String())
	} else if text != "" {
		a.edits.deleteEntry(".git/shallow")
	}
	return nil
}

func (m *shallowMerge) isBoundary(commit string) (bool, error) {
	if !m.newListed[commit] {
		if isInTarget, err := m.newObjects.hasObject(m.ctx, commit); isInTarget || err != nil {
			return false, err
		}
	}
	parents, isKnown := m.newState.ShallowParents[commit]
	if !isKnown {
		parents, isKnown = m.oldState.ShallowParents[commit]
	}
	if !isKnown {
		if m.listed[commit] {
			return true, nil
		}
		parents = []string{commit} // git has the parents of each commit that it has and does not list.
	}
	// An unreachable commit of a retired pack may lack its history. Those that the checkout's history reaches do not.
	oldObjects := m.oldObjects
	if isCurrent, err := oldObjects.hasObject(m.ctx, commit); err != nil {
		return true, err
	} else if len(m.listed) == 0 || isCurrent && !m.listed[commit] {
		oldObjects = oldObjects.withRetiredPacks()
	}
	for _, parent := range parents {
		isInCheckout, oldErr := oldObjects.hasObject(m.ctx, parent)
		isInTarget, newErr := m.newObjects.hasObject(m.ctx, parent)
		if err := errors.Join(oldErr, newErr); err != nil || !isInCheckout && !isInTarget {
			return true, err
		}
	}
	return false, nil
}
