package git_test

import (
	"testing"

	"github.com/nuvola-labs/tine/internal/git/gittest"
)

func TestAdvancesOfABisectionReportNoLocalCommits(t *testing.T) {
	t.Parallel()
	f := newFixture(t, gittest.Shell{})
	f.run(setupScript)
	f.runCommits(`
		middle=$(push 'echo 1 >d1/f1'); push 'echo 2 >d1/f1'
		tine fork main job --name job
		unrelated=$(git -C author commit-tree -m unrelated HEAD^{tree})
		tine import --git author --rev $unrelated --detached main
		tine advance job main@git:$unrelated; tine advance job main@git:$middle

		git -C job commit -q --allow-empty -m local; git -C job checkout -q --detach $middle
		expect_error failed_precondition 'has other commits' advance job main`)
}

func TestImportAndAdvanceWriteTheReflog(t *testing.T) {
	t.Parallel()
	runWithCluster(t, func(f fixture) {
		f.runCommits(`
			tine fork main job --name job; first=$(git -C job rev-parse HEAD)
			expect $first "$(git -C job reflog --format=%H)"
			git -C job commit -q --allow-empty -m local; git -C job reset -q --hard $first; touch job/stamp.o
			second=$(push 'echo 1 >d1/f1'); tine advance job main
			test job/.git/logs/HEAD -nt job/stamp.o
			for ref in HEAD main; do
				expect "$second $first" "$(echo $(git -C job reflog -2 --format=%H $ref))"
			done
			git -C job fsck --no-progress --no-dangling`)
	})
}
