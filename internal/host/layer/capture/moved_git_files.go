package capture

import "slices"

// gitFileName is the file by which a linked worktree names its repository. A checkpoint saves that name relative to the
// file's own path, so the head's copy is no longer right once a directory above it has moved.
const gitFileName = ".git"

// invalidateGitFiles returns a version of current in which each regular file called gitFileName counts as changed.
// It returns current itself if there is none.
func invalidateGitFiles(current *node) *node {
	if current.kind == kindFile && current.name == gitFileName {
		invalid := *current
		invalid.changeTime = -1
		return &invalid
	}
	result := current
	for index, child := range current.children {
		replacement := invalidateGitFiles(child)
		if replacement == child {
			continue
		}
		if result == current {
			copied := *current
			copied.children = slices.Clone(current.children)
			result = &copied
		}
		result.children[index] = replacement
	}
	return result
}
