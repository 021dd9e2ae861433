package git_test

import (
	"testing"
)

func TestForkWithoutACopyOfAWorktreeKeepsTheParentsFiles(t *testing.T) {
	t.Parallel()
	runWithCluster(t, func(f fixture) {
		f.run(`tine fork main parent --name parent
			for path in deleted renamed ../outside; do git -C parent worktree add -q $path; done
			tine checkpoint parent; tine fork parent child --name child
			rm -r child/deleted; mv child/renamed child/other
			tine checkpoint child; tine fork child grandchild --name grandchild
			for fork in child grandchild; do
				git -C $fork worktree repair
				for name in deleted renamed outside; do git -C $fork worktree remove --force $name || true; done
			done
			for path in parent/deleted parent/renamed outside; do
				expect $PWD/parent/.git "$(git -C $path rev-parse --path-format=absolute --git-common-dir)"
			done`)
	})
}

func TestWorktreeOutsideTheMountStaysWithItsWorkspace(t *testing.T) {
	t.Parallel()
	runWithCluster(t, func(f fixture) {
		f.run(`tine fork main job --name job; git -C job worktree add -q ../outside; git -C job worktree prune
			tine unmount job --checkpoint; tine mount job later
			for round in 1 2; do git -C later worktree repair; git -C later worktree prune; done
			expect $PWD/later/.git "$(git -C outside rev-parse --path-format=absolute --git-common-dir)"`)
	})
}
