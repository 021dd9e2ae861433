package git_test

import (
	"testing"

	"github.com/nuvola-labs/tine/internal/git/gittest"
)

func TestDetachedImportKeepsItsCommitForItsTTL(t *testing.T) {
	t.Parallel()
	for name, script := range map[string]string{
		"repeated": `
			git -C author commit -q --allow-empty -m proposal
			describe() { tine list --selector tine/derived-from --json | jq -r ".workspaces[].$1"; }
			tine import --git author --detached --ttl 1h main; short=$(describe ttl_seconds)
			tine import --git author --detached --ttl 3h main; long=$(describe ttl_seconds)
			test "$short" != "$long"
			tine import --git author --detached --ttl 2h main
			expect "$long" "$(describe ttl_seconds)"`,
		"in the trunk": `
			tine set main --keep-last 1 --exclude /cache/; parent=$(get_commit main); commit=$(push 'echo 1 >d1/f1')
			tine fork main@git:$commit --wait --no-mount; tine import --git author --detached main
			tine import --git author --rev $parent --force main; tine gc
			tine fork main@git:$commit job; expect 1 $(cat job/d1/f1)
			expect '[]' "$(tine list --selector tine/derived-from --json | jq -c '.workspaces[].exclude')"`,
		"in the branch of a follower": `
			follow() { tine follow --once author followed --also refs/heads/proposal --mirror mirror; }
			follow; tine set followed --keep-last 1
			git -C author commit -q --allow-empty -m proposal; follow; git -C author branch proposal; follow
			git -C author reset -q --hard HEAD^; follow
			tine fork followed@git:$(git -C author rev-parse proposal) --no-mount`,
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			f := newFixture(t, gittest.Shell{})
			f.run(setupScript)
			f.runCommits(script)
		})
	}
}

func TestDetachedImportOfADeletedTrunkIsNoCommitOfTheNextOne(t *testing.T) {
	t.Parallel()
	f := newFixture(t, gittest.Shell{})
	f.run(setupScript)
	f.runCommits(`
		follow() { tine follow --once author followed --also refs/heads/proposal --mirror mirror; }
		commit=$(GIT_COMMITTER_DATE=$(date -R) git -C author commit-tree -p HEAD -m proposal HEAD^{tree})
		git -C author branch proposal $commit; follow; tine fork followed@git:$commit --no-mount
		git init -q -b main other; git -C other commit -q --allow-empty -m other
		tine delete followed; tine import --git other followed
		expect_error not_found 'no checkpoint of git commit' fork followed@git:$commit --no-mount
		tine delete followed; follow; tine fork followed@git:$commit --no-mount`)
}
