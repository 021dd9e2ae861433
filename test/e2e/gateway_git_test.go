package e2e

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/nuvola-labs/tine/internal/dev/devcluster"
)

func TestUploadedCommitHasTheRepositoryAndBranchOfALocalImport(t *testing.T) {
	t.Parallel()
	h := startHost(t, devcluster.Options{ServerCount: 1, MinGatewayCount: 1})
	remote := h.throughGateway(0, h.createToken("--write", "*").Token)
	work := h.newDirectory()
	h.runScript(work, `for name in source other; do
			git init -q -b trunk $name; mkdir $name/directory; echo $name > $name/directory/file; git -C $name add .
			git -C $name -c user.name=a -c user.email=a@example.com commit -qm $name
		done
		git -C source branch release; git clone -q --bare source bare; git -C source remote add origin ../other
		git -C source remote set-url --add origin ../mirror`)
	const script = `show() { echo $(tine cat $1 .git/HEAD) $(tine cat $1 directory/file); }
		{ GIT_DIR=$PWD/other/.git tine import --git source $prefix-head
		tine import --git bare $prefix-named --rev release; show $prefix-named >named
		tine import --git source $prefix-named --rev $(git -C source rev-parse HEAD)
		tine import --git source $prefix-commit --rev $(git -C source rev-parse HEAD); } &> /dev/null
		show $prefix-head; cat named; show $prefix-named; show $prefix-commit`
	expected := "ref: refs/heads/trunk source\nref: refs/heads/release source\n" +
		"ref: refs/heads/release source\nref: refs/heads/trunk source\n"
	for prefix, caller := range map[string]host{"local": h, "remote": remote} {
		require.Equal(t, expected, caller.runScript(work, "prefix="+prefix+"; "+script), prefix)
		origin := caller.runScript(work, "tine cat "+prefix+"-head .git/config | git config -f - remote.origin.url")
		require.Equal(t, work+"/other\n", origin, prefix)
		heads := caller.runScript(work, "name="+prefix+`-ref; git -C source config remote.team/alice.url ../other
			for ref in pull/17/merge team/alice/w; do git -C source update-ref refs/remotes/$ref HEAD
				tine import --git source $name-${ref%%/*} --rev $ref &>/dev/null; tine cat $name-${ref%%/*} .git/HEAD
			done`)
		require.Equal(t, "ref: refs/heads/trunk\nref: refs/heads/w\n", heads, prefix)
		for _, path := range []string{"/source/directory", "/bare/objects"} {
			caller.requireError("not_found", "top of a worktree", "import", "--git", work+path, "rejected")
		}
	}
}
