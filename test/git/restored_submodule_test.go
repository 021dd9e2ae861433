package git_test

import "testing"

func TestRestoreOfPathsOmitsAGitFileWhoseRepositoryTheMountLacks(t *testing.T) {
	t.Parallel()
	newImportedFixture(t).run(`tine fork main first --name first; tine fork main second --name second
		git -C first -c protocol.file.allow=always submodule -q add $PWD/origin.git module
		git -C first worktree add -q linked -b linked; tine checkpoint first
		tine --json restore second first -- . | jq -r '.warnings[]' | grep 'was not restored'
		test -f second/module/d1/f1 -a ! -e second/module/.git -a ! -e second/linked/.git
		rm first/module/.git; tine restore first first -- module; git -C first/module status`)
}
