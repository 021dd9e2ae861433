package restore

import (
	"slices"

	"github.com/nuvola-labs/tine/internal/snapshot"
)

// Selection is the paths at and below some directories. It serves implementations of Config.ListChanges.
type Selection []string

// Contains reports whether entryPath is selected.
func (s Selection) Contains(entryPath string) bool {
	return slices.ContainsFunc(s, func(directory string) bool { return isAtOrBelow(entryPath, directory) })
}

// Restrict returns the changes of root with every name that is neither selected nor above a selected one left as it is
// in the head, so that a build reads no other file.
func (s Selection) Restrict(root snapshot.Change) snapshot.Change { return s.restrictEntry("", root) }

func (s Selection) restrictEntry(entryPath string, change snapshot.Change) snapshot.Change {
	if change.Deleted || s.Contains(entryPath) {
		return change
	}
	if !slices.ContainsFunc(s, func(directory string) bool { return isAtOrBelow(directory, entryPath) }) {
		return snapshot.Change{Name: change.Name, Type: change.Type, IsExcluded: true}
	}
	if list := change.List; list != nil {
		change.List = func() ([]snapshot.Change, error) {
			children, err := list()
			restricted := make([]snapshot.Change, len(children))
			for index, child := range children {
				restricted[index] = s.restrictEntry(snapshot.JoinPath(entryPath, child.Name), child)
			}
			return restricted, err
		}
	}
	return change
}
