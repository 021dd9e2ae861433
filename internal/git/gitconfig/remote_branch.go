package gitconfig

import "strings"

// ResolveRemoteBranch returns refs/heads/BRANCH if ref is refs/remotes/REMOTE/BRANCH of a configured remote, and
// otherwise ref. A remote's name may contain slashes, and refs/remotes/pull/17/merge usually belongs to no remote.
func ResolveRemoteBranch(runGit func(arguments ...string) (string, error), ref string) (string, error) {
	name, isRemote := strings.CutPrefix(ref, "refs/remotes/")
	if !isRemote {
		return ref, nil
	}
	remotes, err := runGit("remote")
	resolved, matchLength := ref, 0
	for remote := range strings.SplitSeq(remotes, "\n") {
		if branch, found := strings.CutPrefix(name, remote+"/"); found && len(remote) > matchLength {
			resolved, matchLength = "refs/heads/"+branch, len(remote)
		}
	}
	return resolved, err
}
