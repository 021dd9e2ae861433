package gitrepo

import (
	"encoding/json"
	"fmt"
	"strings"

	"github.com/nuvola-labs/tine/internal/git/gitindex"
	"github.com/nuvola-labs/tine/internal/git/gitmount"
	"github.com/nuvola-labs/tine/internal/snapshot"
)

// includeSettings comes first, so that every setting of the repository overrides the included file. Its condition is
// always true. `git config include.path FILE` would replace a plain include.
const includeSettings = `[includeIf "gitdir:/"]
	path = ` + gitmount.ConfigFileName + "\n"

const cloneSettings = `[core]
	filemode = true
	bare = false
	logAllRefUpdates = true
[remote "origin"]
%s	fetch = +refs/heads/*:refs/remotes/origin/*
`

const branchSettings = `[branch %s]
	remote = origin
	merge = %s
`

// formatToken returns the fsmonitor token in the index that an import of commit writes.
func formatToken(commit string) string { return "import:" + commit }

// buildGitDirectory creates no branch if branchCommit is empty.
func (m *importer) buildGitDirectory(
	state importState, branchCommit string, index snapshot.Change, packChanges []snapshot.Change,
) (snapshot.Change, error) {
	encodedState, err := json.Marshal(state)
	if err != nil {
		return snapshot.Change{}, err
	}
	shallow := m.newFile("shallow", state.Shallow)
	shallow.Deleted = state.Shallow == ""

	branchRef := "refs/heads/" + state.Branch
	trackingRef := "refs/remotes/origin/" + state.Branch
	urlSetting := ""
	if m.source.originURL != "" {
		urlSetting = "\turl = " + quoteConfigValue(m.source.originURL) + "\n"
	}
	config := includeSettings + formatRepositorySettings(m.source.format) +
		fmt.Sprintf(cloneSettings, urlSetting) +
		fmt.Sprintf(branchSettings, quoteConfigValue(state.Branch), quoteConfigValue(branchRef))
	head := "ref: " + branchRef
	if m.request.IsDetached {
		head = state.Commit
	}
	packedRefs := m.newFile("packed-refs", branchCommit+" "+branchRef+"\n"+branchCommit+" "+trackingRef+"\n")
	packedRefs.Deleted = branchCommit == ""
	remoteHead := m.newFile("HEAD", "ref: "+trackingRef+"\n")
	remoteHead.Deleted = branchCommit == ""
	return m.newDirectory(".git",
		m.newFile("HEAD", head+"\n"),
		m.newFile("config", config),
		packedRefs,
		m.newFile(stateFileName, string(encodedState)+"\n"),
		m.newFile(gitmount.ConfigFileName, gitmount.Config),
		m.newFile(gitmount.WorktreeConfigFileName, gitmount.WorktreeConfig),
		m.newFile(gitmount.HookFileName, gitmount.Hook),
		gitmount.NewRecord(formatToken(state.Commit), nil),
		index,
		shallow,
		m.newDirectory("hooks"),
		// An import of unconvertedStateVersion wrote that file.
		m.newDirectory("info", snapshot.Change{Name: "attributes", Deleted: true}),
		m.newDirectory("logs", m.newFile("HEAD", formatReflogEntry("", state.Commit, m.modTime, "import"))),
		m.newDirectory("objects", m.newDirectory("info"), m.newDirectory("pack", packChanges...)),
		m.newDirectory("refs", m.newDirectory("heads"), m.newDirectory("tags"),
			m.newDirectory("remotes", m.newDirectory("origin", remoteHead))),
	), nil
}

func formatRepositorySettings(format gitindex.ObjectFormat) string {
	if format.Name == "sha1" {
		return "[core]\n\trepositoryFormatVersion = 0\n"
	}
	return "[core]\n\trepositoryFormatVersion = 1\n[extensions]\n\tobjectFormat = " + format.Name + "\n"
}

var configEscaper = strings.NewReplacer(`\`, `\\`, `"`, `\"`, "\n", `\n`)

func quoteConfigValue(value string) string { return `"` + configEscaper.Replace(value) + `"` }
