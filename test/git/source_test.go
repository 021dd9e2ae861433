package git_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/nuvola-labs/tine/internal/dev/knownbug"
)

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

func TestFollowerReplacesAMirrorThatLacksObjects(t *testing.T) {
	t.Parallel()
	runWithCluster(t, func(f fixture) {
		f.runCommits(`
			follow() { tine follow --once --mirror mirror origin.git $1; expect $head $(get_commit $1); }
			remove_object() { rm mirror/objects/$(git -C author rev-parse $1 | sed 's|..|&/|'); }
			head=$(push :); follow followed
			head=$(push 'echo 1 >new'); follow followed
			remove_object 'HEAD^{tree}'; head=$(push 'echo 2 >new'); follow followed
			head=$(push 'echo 3 >new'); follow followed
			remove_object HEAD:new; follow other
			git -C mirror fsck --no-dangling`)
	})
}

func TestFollowerSavesItsImportedRefsInANewMirror(t *testing.T) {
	t.Parallel()
	newImportedFixture(t).runCommits(`
		options="origin.git followed --mirror mirror --also refs/pull/*/head"; set -f
		tine follow $options --interval 20ms >log 2>&1 & follower=$!
		trap 'kill $follower' EXIT
		wait_until 'test -e mirror/tine-imported-1'; mv mirror removed; wait_until 'test -e mirror/tine-imported-1'
		trap - EXIT; kill $follower; wait $follower || true
		old=$(GIT_COMMITTER_DATE=2020-01-01T00:00:00Z git -C origin.git commit-tree -p main -m old 'main^{tree}')
		git -C origin.git update-ref refs/pull/1/head $old
		tine follow $options --once; tine fork followed@git:$old job`)
}

func TestFollowerKeepsTheHistoryThatItsRemoteDrops(t *testing.T) {
	t.Parallel()
	runWithCluster(t, func(f fixture) {
		f.runCommits(`
			follow() { tine follow --once --mirror mirror remote followed; }
			push :; push :; push :; git clone -q --bare --depth 3 "file://$PWD/origin.git" remote; follow
			inner=$(push :)
			for _ in 1 2 3; do push :; git -C remote fetch -q --depth 3 origin +main:main; follow; done
			tine fork followed job; expect 7 $(git -C job rev-list --count HEAD); git -C job fsck --no-dangling
			tine fork followed@git:$inner inner`)
	})
}

func TestFollowerDeepensWithItsRemote(t *testing.T) {
	t.Parallel()
	if knownbug.ExpectFailure(t, "follower-stays-shallow", "the fork is still shallow") {
		return
	}
	isShallow := newImportedFixture(t).runCommits(`
		{ push :; git clone -q --bare --depth 1 "file://$PWD/origin.git" remote
			tine follow --once --mirror mirror remote followed
			push :; git -C remote fetch -q --unshallow origin +main:main
			tine follow --once --mirror mirror remote followed; tine fork followed job; } >&2
		git -C job rev-parse --is-shallow-repository`)
	require.Equal(t, "false", isShallow, "the fork is still shallow")
}

func TestFollowerIgnoresAGlobalOrigin(t *testing.T) {
	t.Parallel()
	newImportedFixture(t).runCommits(`
		git clone -q --bare origin.git other.git; head=$(push :)
		git config --file global remote.origin.url "$PWD/other.git"
		GIT_CONFIG_GLOBAL=$PWD/global tine follow --once --mirror mirror origin.git followed
		expect $head $(get_commit followed)`)
}
