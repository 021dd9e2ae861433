package git_test

import "testing"

func TestImportNeverTakesAnEnclosingRepository(t *testing.T) {
	t.Parallel()
	newImportedFixture(t).runCommits(`
		ln -s author/d1 inner; ln -s author top; cp -a author a:b; git -C author worktree add -q ../linked
		for source in inner a:b/d1 origin.git/refs; do
			expect_error not_found 'top of a worktree' import --git $source other; done
		for source in top a:b linked author/.git origin.git; do tine import --git $source other; done`)
}

func TestFollowerFollowsAShallowRemote(t *testing.T) {
	t.Parallel()
	runWithCluster(t, func(f fixture) {
		f.runCommits(`
			git clone -q --bare "file://$PWD/origin.git" remote; tine follow --once --mirror early remote early
			push :; push :; head=$(push :); git -C remote fetch -q --depth 1 origin +main:main
			for name in early late; do
				tine follow --once --mirror $name remote $name; expect $head $(get_commit $name); done`)
	})
}

func TestFollowerRemovesTheDraftOfPackedRefs(t *testing.T) {
	t.Parallel()
	newImportedFixture(t).runCommits(`
		follow() { tine follow --once --mirror mirror --also 'refs/pull/*/head' origin.git followed; }
		git -C origin.git update-ref refs/pull/1/head main; follow; git -C mirror pack-refs --all
		git -C origin.git update-ref -d refs/pull/1/head; touch mirror/packed-refs.new
		head=$(push :); follow; expect $head $(get_commit followed)`)
}
