// Package gitmount keeps stock git fast and right inside a mount of a snapshot that `import --git` made.
//
// git's index says which files were clean at an fsmonitor token, and git asks a hook what has changed since.
// The hook reaches a Monitor through a socket inside the mount, so it works in any container. A token outlives its
// layer because each checkpoint saves a record of what changed since the token in the index that it saves.
// Whenever an answer is missing or incomplete, git examines every file.
//
// Everything in a mount belongs to an untrusted job. This package never runs git and never follows a symlink.
package gitmount

import _ "embed"

// The files that Tine keeps in .git.
const (
	// HookFileName holds Hook, and ConfigFileName holds Config, which .git/config includes.
	HookFileName   = "tine-fsmonitor"
	ConfigFileName = "tine-config"

	socketFileName   = "tine-socket"
	recordFileName   = "tine-changes"
	gitDirectoryName = ".git"
	indexFileName    = "index"

	// RecordPath is the one file in which a snapshot may differ from the mount that it was saved from.
	// It is not the user's, so listings of changes leave it out.
	RecordPath = gitDirectoryName + "/" + recordFileName
)

// Hook is the script that git runs as its fsmonitor hook.
//
//go:embed fsmonitor.sh
var Hook string

// Config holds the git settings that a mount relies on. The test disables the hook in a linked worktree.
const Config = `[core]
	fsmonitor = "test -f .git/` + HookFileName + ` && . .git/` + HookFileName + `"
	fsmonitorHookVersion = 2
	untrackedCache = true
[index]
	version = 4
	threads = true
	recordEndOfIndexEntries = true
	recordOffsetTable = true
[gc]
	auto = 0
[maintenance]
	auto = false
`
