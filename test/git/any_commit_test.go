package git_test

import (
	"testing"

	"github.com/nuvola-labs/tine/internal/git/gittest"
)

func TestEveryCommitOfAPushCanBeForked(t *testing.T) {
	t.Parallel()
	runWithCluster(t, func(f fixture) {
		f.runCommits(`
			tine set main --exclude /cache/
			echo inner >author/d1/f1; git -C author commit -q -a -m inner; inner=$(git -C author rev-parse HEAD)
			install -d -o 4242 job; on_host1 as_user tine fork main@git:$inner job --name job --wait & waiting=$!
			head=$(push 'echo outer >d1/f1'); wait $waiting
			(cd job; expect "inner $inner" "$(cat d1/f1) $(as_user git status --porcelain; as_user git rev-parse HEAD)"
				expect $(as_user git rev-parse HEAD^) $(as_user git rev-parse origin/main)
					as_user git fsck --no-dangling
				if as_user git cat-file -e $head 2>/dev/null; then exit 1; fi)
			expect '["/cache/"]' "$(tine list --json | jq -c '.workspaces[] | select(.name == "job") | .exclude')"
			expect $head "$(get_commit main)"

			# Beyond the ancestors that an import lists, and before the first import.
			for index in $(seq 520); do
				printf 'commit refs/heads/main\ncommitter A <a@example.com> %d +0000\ndata 0\n' $((1700000000 + index))
				if [ $index = 1 ]; then echo "from $head"; fi
			done | git -C origin.git fast-import --quiet
			tine import --git origin.git late; tine fork late@git:$(echo $inner | cut -c 1-7) old
			expect "inner $inner" "$(cat old/d1/f1) $(git -C old status --porcelain; git -C old rev-parse HEAD)"
			git -C old fsck --no-dangling
			expect_error not_found 'no checkpoint of git commit' fork late@git:0123456789abcdef

			# The repository of a job is never a source.
			tine fork main mine --name mine; echo 1 >mine/file; tine checkpoint mine
			expect_error not_found 'no checkpoint of git commit' fork mine@git:$inner
			host=$(tine host status --json | jq -r .host_id)
			expect '' "$(grep "tine-import-$host-" /proc/self/mountinfo || true)"`)
	})
}

func TestPullRequestCostsItsDifferenceAndOneImport(t *testing.T) {
	t.Parallel()
	f := newFixture(t, gittest.Shell{})
	f.run(setupScript)
	f.runCommits(`
		for index in $(seq 7); do base=$(push 'head -c 200000 /dev/urandom >large'); done
		head=$(push 'head -c 200000 /dev/urandom >large')
		(cd author; git switch -q -c proposal $base; echo proposal >d1/f1; git commit -q -a -m proposal)
		proposal=$(git -C author rev-parse HEAD)
		for index in $(seq 20); do
			for socket in $TINE_SOCKET $SOCKET1
				do tine import --git author --detached main --socket $socket --json >>replies & done
		done; wait
		summary='"\(length) \(map(.digest) | unique | length) \(map(select(.uploaded_bytes > 0)) | length)"'
		expect '40 1 1' "$(jq -sr "$summary" replies)"
		test $(jq -s 'map(.uploaded_bytes) | add' replies) -lt 20000
		expect $head "$(get_commit main)"

		for index in $(seq 10); do
			for socket in $TINE_SOCKET $SOCKET1; do
				tine fork main --advance main@git:$proposal --no-mount --socket $socket --json >>forks &
			done
		done; wait
		expect '20 1' "$(jq -sr '"\(length) \(map(.forked_from | values) | unique | length)"' forks)"
		on_host1 tine fork main@git:$proposal job --name job
		expect d1/f1 "$(git -C job diff --name-only origin/main)"
		expect 2 "$(tine delete --selector tine/derived-from=main --json | jq .deleted_count)"; tine gc
		tine verify job`)
}

func TestFollowerCatchesUpAfterOutages(t *testing.T) {
	t.Parallel()
	runWithCluster(t, func(f fixture) {
		f.runCommits(`
			rm origin.git/hooks/post-receive; tine delete main
			start() { tine follow origin.git main --also 'refs/pull/*/head' --interval 20ms --mirror mirror >>log 2>&1 &
			follower=$!; }
			is_at() { [ "$(get_commit main)" = $1 ]; }
			propose() { (cd author; git push -q origin $(git commit-tree -p HEAD -m $1 HEAD^{tree}):refs/pull/$1/head)
				git -C origin.git rev-parse refs/pull/$1/head; }
			closed=$(propose 1); first=$(git -C author rev-parse HEAD)
			start; trap 'kill $follower' EXIT; wait_until "is_at $first && test -s mirror/tine-imported-1"
			expect_error busy 'another follower' follow origin.git main --mirror mirror
			tine fork main@git:$(propose 2) --wait --no-mount
			expect_error not_found 'no checkpoint of git commit' fork main@git:$closed

			mv origin.git offline.git; wait_until "grep -q 'trying again' log"
			git -C author commit -q --allow-empty -m offline; git -C author push -q ../offline.git
				mv offline.git origin.git
			wait_until "is_at $(git -C author rev-parse HEAD)"

			kill -9 $follower; wait $follower || true; touch mirror/refs/heads/main.lock mirror/config.lock
			missed=$(push 'echo 1 >d1/f1'); head=$(push 'echo 2 >d1/f1'); proposal=$(propose 3)
			start; wait_until "is_at $head"
			for commit in $missed $proposal; do tine fork main@git:$commit --wait --no-mount; done

			git -C author push -q --force origin $first:refs/heads/main; wait_until "is_at $first"
			kill -9 $(tine host status --json | jq .worker_pid); git -C author push -q; wait_until "is_at $head"
			tine fork main job
			expect "$PWD/origin.git main" "$(git -C job remote get-url origin) $(git -C job branch --show-current)"`)
	})
}

func TestFollowerKeepsItsBranchWhenAnotherRefIsDeleted(t *testing.T) {
	t.Parallel()
	f := newFixture(t, gittest.Shell{})
	f.run(setupScript)
	f.runCommits(`
		follow() { tine follow --once author followed --also refs/heads/release --mirror mirror; }
		branch() { git -C author branch $1 $(git -C author commit-tree -p HEAD -m $1 HEAD^{tree}); }
		follow; branch release; branch release-old; follow
		tine fork followed@git:$(git -C author rev-parse release) --no-mount
		expect_error not_found 'detached imports' export followed@git:$(git -C author rev-parse release) exported
		expect_error not_found 'no checkpoint' fork followed@git:$(git -C author rev-parse release-old)

		git -C author branch -qD release; git -C author commit -q --allow-empty -m later; follow
		expect $(git -C author rev-parse HEAD) $(get_commit followed)`)
}

func TestFollowerTakesItsArgumentsAsText(t *testing.T) {
	t.Parallel()
	f := newFixture(t, gittest.Shell{})
	f.run(setupScript)
	f.runCommits(`
		export XDG_CACHE_HOME=$PWD/cache
		cp -a origin.git './--upload-pack=touch ran; $(touch ran).git'; git -C author branch 'a;$(b)'
		tine follow --once -- '--upload-pack=touch ran; $(touch ran).git' odd
		tine follow --once author odd --branch 'a;$(b)'; test ! -e ran
		git init -q --object-format=sha256 -b main wide; git -C wide commit -q --allow-empty -m first
		tine follow --once "file://$PWD/wide" wide; expect $(git -C wide rev-parse HEAD) $(get_commit wide)

		expect_error invalid_argument 'starts with a dash' follow --once -- --upload-pack=a:b other
		expect_error invalid_argument 'not a valid branch name' \
			follow --once origin.git other --branch 'main:refs/heads/x'
		expect_error invalid_argument 'ref pattern' follow --once origin.git other --also '--all'
		expect_error invalid_argument 'ref pattern' follow --once origin.git other --also 'refs/*/*'
		expect_error invalid_argument 'workspace name' follow --once origin.git 'a b'
		expect_error invalid_argument minimum follow origin.git other --interval 0s
		expect_error not_found 'no refs/heads/master' follow --once origin.git other --branch master
		expect_error unavailable missing.git follow --once missing.git other
		expect_error failed_precondition 'no follower wrote' follow --once origin.git other --mirror origin.git
		GIT_SSH_COMMAND='exec sleep 600 #' expect_error unavailable 'no progress' \
			follow --once localhost:a other --timeout 1s
		expect 'main odd wide' "$(list_workspaces)"`)
}
