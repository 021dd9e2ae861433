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

func TestFollowerRecreatesARemovedMirror(t *testing.T) {
	t.Parallel()
	newImportedFixture(t).runCommits(`
		tine follow origin.git followed --interval 20ms --mirror mirror >log 2>&1 & follower=$!
		trap 'kill $follower' EXIT
		is_at() { [ "$(get_commit followed)" = $1 ]; }
		wait_until "is_at $(push :)"
		mv mirror removed; wait_until "is_at $(push :)"
		expect_error busy 'another follower' follow --once origin.git followed --mirror mirror`)
}

func TestFollowerDeepensWithItsRemote(t *testing.T) {
	t.Parallel()
	runWithCluster(t, func(f fixture) {
		f.runCommits(`
			expect_depth() {
				tine follow --once --mirror mirror remote followed; tine fork followed job$1
				expect $(git -C remote rev-parse main) $(get_commit followed)
				expect $1 $(git -C job$1 rev-list --count HEAD); git -C job$1 fsck --no-dangling; }
			fetch() { push :; git -C remote fetch -q "$@" origin +main:main; }
			push :; push :; push :; git clone -q --bare --depth 1 "file://$PWD/origin.git" remote; expect_depth 1
			fetch; expect_depth 2
			fetch --depth 4; expect_depth 4
			fetch --depth 3; expect_depth 3
			fetch --unshallow; expect_depth $(git -C author rev-list --count HEAD)`)
	})
}

func TestFollowerIgnoresAGlobalOrigin(t *testing.T) {
	t.Parallel()
	newImportedFixture(t).runCommits(`
		git clone -q --bare origin.git other.git; head=$(push :)
		git config --file global remote.origin.url "$PWD/other.git"
		GIT_CONFIG_GLOBAL=$PWD/global tine follow --once --mirror mirror origin.git followed
		expect $head $(get_commit followed)`)
}
