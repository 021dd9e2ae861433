// Package gitmount keeps stock git fast and right inside a mount of a snapshot that `import --git` made.
//
// git's index says which files were clean at an fsmonitor token, and git asks a hook what has changed since.
// The hook reaches a Monitor through an Interceptor. A token outlives its layer because each checkpoint saves a record
// of what changed since the token in the index that it saves. Whenever a response is missing or incomplete, the hook
// reports every path itself, and git checks every file's stat data, as in any clone.
//
// That data is valid in every fork because a snapshot stores it in a portable form: an import and a checkpoint predict
// it, Filter adds the mount's owner, and a restore replaces it by that of the files which it wrote.
//
// Everything in a mount belongs to an untrusted job. This package never runs git and never follows a symlink.
package gitmount

import (
	_ "embed"
	"path"
)

// The files that Tine keeps in .git.
const (
	// HookFileName holds Hook, and ConfigFileName holds Config, which .git/config includes.
	HookFileName   = "tine-fsmonitor"
	ConfigFileName = "tine-config"
	// WorktreeConfigFileName holds WorktreeConfig, which Config includes in a linked worktree.
	WorktreeConfigFileName = "tine-worktree-config"

	recordFileName   = "tine-changes"
	gitDirectoryName = ".git"
	indexFileName    = "index"

	configPath = gitDirectoryName + "/" + ConfigFileName
	hookPath   = gitDirectoryName + "/" + HookFileName
	indexPath  = gitDirectoryName + "/" + indexFileName

	// RecordPath is written into a snapshot, whatever the mount that it is saved from has there.
	// It is not the user's, so listings of changes leave it out.
	RecordPath = gitDirectoryName + "/" + recordFileName
)

// IsContentDerived reports whether a mount's file at filePath may have other content than the snapshot that it was
// just mounted from or saved as. Its mode and mtime are the same in both.
func IsContentDerived(filePath string) bool {
	if path.Base(filePath) == linkFileName {
		return isLinkedRepository(path.Dir(filePath))
	}
	return filePath == indexPath || filePath == hookPath || path.Base(filePath) == gitDirectoryName
}

// Hook is the script that git runs as its fsmonitor hook.
//
//go:embed fsmonitor.sh
var Hook string

// Config holds the default settings of a mount, in the layout that adaptDefaults edits. The test disables the hook in
// a linked worktree.
const Config = `[core]
	fsmonitor = "test -f .git/` + HookFileName + ` && . .git/` + HookFileName + `"
	fsmonitorHookVersion = 2
	untrackedCache = true
[index]
	threads = true
	recordEndOfIndexEntries = true
	recordOffsetTable = true
[gc]
	auto = 0
[maintenance]
	auto = false
[includeIf "gitdir:./worktrees/"]
	path = ` + WorktreeConfigFileName + `
`

// WorktreeConfig restores git's default, because without the hook an untracked cache can miss a change.
const WorktreeConfig = `[core]
	untrackedCache = keep
`
