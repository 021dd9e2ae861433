package git_test

import "testing"

// largeIndexScript pushes enough long names for an index of more than 1 MiB, whose refresh a restore defers.
const largeIndexScript = `
	(cd author; mkdir many; seq -f many/%0240g 4000 | xargs touch
		git add -A; git commit -q -m many; git push -q)
	identify_index() { stat -c '%i %z' job/.git/index; }
`

func TestRestoreLeavesALargeIndexToTheFirstGitThatNeedsIt(t *testing.T) {
	t.Parallel()
	runWithCluster(t, func(f fixture) {
		f.run(largeIndexScript + `
			tine fork main job --name job; original=$(identify_index); test $(stat -c %s job/.git/index) -gt 1048576
			for round in 1 2; do echo edit | tee -a job/d1/f1 job/d2/f1 job/d3/f1; tine restore job job@0; done
			git -C job log -1; expect "$original" "$(identify_index)"
			expect '' "$(tine diff job@0 job --json | jq -r '.changes[]?.path')"
			tine fork job later; expect '' "$(git -C later diff-files --name-only)"

			# These edits follow the restore, and keep the size. git trusts stat data that is older than its index.
			echo 2.x >job/d2/f1; echo 3.x >job/d3/f1; touch -d 2001-01-01 job/d3/f1
			expect "$(printf 'd2/f1\nd3/f1')" "$(git -C job diff-files --name-only)"
			expect "$(printf ' M d2/f1\n M d3/f1')" "$(git -C job status --porcelain)"

			git -C job checkout -q .
			check_status() {
				tine checkpoint job; echo edit | tee -a job/d1/f1 job/d2/f1; tine restore job job
				git -C job "$@"; expect '' "$(git -C job diff-files --name-only)"
			}
			check_status status; check_status status
			# Only an index of an earlier second is left to git's own refresh.
			for arguments in 'status' '--no-optional-locks status' 'status -- d1'; do
				while [ $(($(date +%s) - $(stat -c %Z job/.git/index))) -lt 2 ]; do sleep 0.1; done
				check_status $arguments
			done`)
	})
}
