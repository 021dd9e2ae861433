package git_test

import (
	"fmt"
	"math/rand/v2"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/nuvola-labs/tine/internal/dev/devcluster"
	"github.com/nuvola-labs/tine/internal/dev/stall"
	"github.com/nuvola-labs/tine/internal/git/gittest"
)

// commitFunctions precede the scripts that use runCommits.
const commitFunctions = `
	# push runs a script in the author's clone, pushes the result, and prints its commit.
	push() { (cd author; eval "$1"; git add -A; git commit -q --allow-empty -m change; git push -q 2>/dev/null
		git rev-parse HEAD); }
	# expect_error runs tine with the arguments after an error's code and a part of its message.
	expect_error() {
		code=$1; part=$2; shift 2; reply=$(tine --json "$@" || true)
		expect "$code" "$(printf %s "$reply" | jq -r .error.code)"
		printf %s "$reply" | jq -r .error.message | grep -qF -- "$part" || expect "$part" "$reply"
	}
	wait_until() { for _ in $(seq 1200); do if eval "$1"; then return; fi; sleep 0.05; done; expect "$1" timeout; }
	get_commit() { tine log "$1" --json | jq -r '.checkpoints[0].git_commit'; }
	list_workspaces() { tine list --json | jq -r '[.workspaces[].name] | join(" ")'; }
`

func (f fixture) runCommits(script string) string {
	f.Helper()
	return f.run(commitFunctions + script)
}

func TestAdvanceChangesOnlyTheFilesThatDiffer(t *testing.T) {
	t.Parallel()
	runWithCluster(t, func(f fixture) {
		f.runCommits(`
			tine fork main built --name built --owner 4242:4242 --exclude /cache/
			(cd built; as_user sh -ec 'echo 1 >d1/f1.o; echo 1 >d3/kept.o; mkdir cache deps; echo 1 >cache/a.o
				echo 1 >deps/a
				git config user.name Builder; git branch mine; git tag mark')
			list_unchanged() { (cd built; stat -c '%n %i %y' d1/f2 d1/f1.o d3/kept.o d5 d5/f5 cache/a.o deps/a); }
			unchanged=$(list_unchanged)
			second=$(push 'echo edit >>d1/f1; rm -r d2 d3; echo 1 >d2; rm d4/f1; mkdir -p d4/f1
				ln -s ../f2 d4/f1/link; chmod +x d4/f2')
			tine advance built main; expect $second "$(get_commit built)"
			expect "$unchanged" "$(list_unchanged)"
			expect '' "$(find built ! -user 4242)"
			tine fork built copy --owner 4242:4242
			for directory in built copy; do (cd $directory
				test d1/f1 -nt d1/f1.o
				expect 0 $(count_opened setpriv --reuid 4242 --regid 4242 --clear-groups git -c core.fsmonitor=false \
					diff-files --quiet -- d5 d1/f2)
				as_user git diff-index --quiet HEAD
				expect "$(printf '## main...origin/main\n?? deps/')" "$(as_user git status --porcelain --branch)"
				expect "$second Builder" "$(as_user git rev-parse HEAD) $(as_user git config user.name)"
				expect $(as_user git rev-parse HEAD^) $(as_user git rev-parse mine); as_user git show -s mark
				as_user git fsck --no-dangling
				diff -r -x .git -x '*.o' -x cache -x deps -x d3 . ../author); done

			echo 2 >built/d1/f1.o; saved=$(tine checkpoint built --json | jq .sequence)
				expect $second "$(get_commit built)"
			expect $saved "$(tine advance built main --json | jq .sequence)"
			tine fork built@git:$second latest; expect 2 "$(cat latest/d1/f1.o)"; test $(count_examined latest) -lt 15
			(cd built; as_user git commit -q --allow-empty -m local); tine checkpoint built
				expect null "$(get_commit built)"
			tine restore built built@$saved; expect $second "$(get_commit built)"
			expect '' "$(tine list --selector tine/derived-from=built --json | jq -r '.workspaces[].name')"
			tine gc; tine verify built`)
	})
}

func TestAdvanceLosesNoLocalChange(t *testing.T) {
	t.Parallel()
	for name, test := range map[string]struct{ script, message string }{
		"edit":                 {"echo mine >>d1/f1", `"d1/f1" is modified`},
		"edit of another file": {"echo mine >>d9/f1", `"d9/f1" is modified`},
		"edit with equal size and mtime": {
			"cp -p d1/f1 ../old; echo 9.9 >d1/f1; touch -r ../old d1/f1", `"d1/f1" is modified`,
		},
		"edit of a removed file": {"echo mine >>d2/f1", `"d2/f1" is modified`},
		"mode":                   {"chmod +x d1/f1", `"d1/f1" is modified`},
		"deletion":               {"rm d9/f1", `"d9/f1" is deleted`},
		"staged edit":            {"echo mine >>d1/f1; git add d1", `".git/index" has staged changes`},
		"staged file":            {"echo mine >staged; git add staged", `".git/index" has staged changes`},
		"commit":                 {"git commit -q --allow-empty -m mine", `"HEAD" has moved`},
		"commit on the branch": {
			"git commit -q --allow-empty -m mine; git switch -q --detach HEAD^", `"refs/heads/main" has other commits`,
		},
		"untracked file":      {"echo mine >added", `"added" is untracked`},
		"untracked directory": {"mkdir added; echo mine >added/a", `"added" has untracked files`},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			f := newFixture(t, gittest.Shell{})
			f.run(setupScript)
			f.runCommits(`
				second=$(push 'echo edit >>d1/f1; rm d2/f1; echo 1 >added')
				tine fork main@1 job --name job; (cd job; ` + test.script + `); cp -a job expected
				expect_error failed_precondition '` + test.message + `' advance job main
				diff -r -x .git job expected; before=$(tine checkpoint job --quiet)
				tine advance job main --force; tine fork "$before" before; diff -r -x .git before expected
				tine fork "$before" advanced --advance main
				for directory in job advanced; do
					diff -r -x .git $directory author
					expect $second "$(git -C $directory status --porcelain; git -C $directory rev-parse HEAD)"
				done`)
		})
	}
}

func TestAdvanceAcceptsWhatGitTakesAsClean(t *testing.T) {
	t.Parallel()
	runWithCluster(t, func(f fixture) {
		f.runCommits(`
			tine fork main job --name job
			(cd job; touch d1/f1 d2/f1; git rm -q --cached d2/f1; git add d2; echo draft >>d3/f1; git stash -q
				ln d1/f1 link.o; git pack-refs --all; git update-index --index-version 4)
			for edit in 'echo "d1/* eol=crlf" >.gitattributes' 'echo 1 >>d1/f1' 'echo 2 >>d1/f1' 'rm .gitattributes'; do
				push "$edit"; tine advance job main; expect '' "$(git -C job status --porcelain)"
				rm -rf clone; git clone -q origin.git clone; diff -r -x .git -x link.o job clone
			done
			expect 1.1 "$(cat job/link.o)"; git -C job stash pop -q; expect draft "$(tail -n 1 job/d3/f1)"`)
	})
}

func TestAdvanceNamesBadInput(t *testing.T) {
	t.Parallel()
	f := newFixture(t, gittest.Shell{})
	f.run(setupScript)
	f.runCommits(`
		mkdir plain; echo 1 >plain/file; tine import plain plain; tine fork plain other --name other
		tine fork main job --name job --exclude /d1/ --control-socket job.sock; second=$(push 'echo edit >>d1/f1')
		expect_error failed_precondition 'is no import from git' advance job plain
		expect_error failed_precondition 'is no import from git' fork main --advance plain
		expect_error failed_precondition 'not a checkout' advance other main
		expect_error failed_precondition 'not a checkout' fork plain --advance main
		expect_error failed_precondition '"d1/f1" would change, but the workspace excludes it' advance job main --force
		tine fork main@1 bare --name bare --exclude .git
			expect_error failed_precondition '".git/HEAD" would' advance bare main
		expect_error not_found missing advance job missing
		expect_error not_found missing advance missing main
		expect_error not_found 'no checkpoint of git commit abcdef' advance job main@git:abcdef`)
	var failure string
	stall.RepeatIfLate(t, func() bool {
		failure = f.run(`{ tine --json advance job main@git:abcdef --wait --timeout 1s || true; } |
			jq -r '.error | .code + ": " + .message'`)
		return strings.Contains(failure, "no progress for")
	})
	require.Regexp(t, "^not_found: .*did not appear", failure)
	f.runCommits(`
		expect_error invalid_argument hexadecimal fork main --advance main@git:HEAD
		expect_error permission_denied 'this socket' advance job main --socket job.sock
		git -C job update-index --split-index; expect_error failed_precondition split advance job main
		expect_error invalid_argument 'need --git' import plain main --detached
		expect_error invalid_argument 'do not apply' import --git author main --detached --force
		expect_error not_found missing import --git author missing --detached
		expect_error not_found 'does not name a commit' import --git author main --detached --rev missing
		expect_error failed_precondition 'no import from git' import --git author plain --detached
		expect 'bare job main other plain' "$(list_workspaces)"`)
}

func TestAdvanceOverHTTPIsIdempotent(t *testing.T) {
	t.Parallel()
	f := newFixture(t, gittest.Shell{})
	f.run(setupScript)
	f.runCommits(`
		call() { curl -sf --unix-socket $TINE_SOCKET --json "$2" http://tine/tine.v1.HostService/$1; }
		advance() { call Advance '{"request_id": "a", "mount": "built", "ref": "main"}' |
			jq -r .checkpoint.git_commit; }
		fork() { call Fork '{"request_id": "f", "ref": "built", "advance_to": "main", "name": "job"}' |
			jq -r .mount.path; }
		tine fork main built --name built; second=$(push 'echo 2 >d1/f1'); expect $second "$(advance)"
		push 'echo 3 >d1/f1'; expect $second "$(advance)"; expect 2 "$(cat built/d1/f1)"
		expect 3 "$(cat "$(fork)/d1/f1")"; tine unmount job
		push 'echo 4 >d1/f1'; tine advance built main; expect 3 "$(cat "$(fork)/d1/f1")"

		git -C author commit -q --allow-empty -m proposal; proposal=$(git -C author rev-parse HEAD)
		call Import '{"name": "main", "path": "'$PWD'/author", "git": true, "detached": true}'
		tine fork main@git:$proposal`)
}

func TestAdvanceIsAllOrNothing(t *testing.T) {
	t.Parallel()
	f := newFixture(t, gittest.Shell{})
	f.run(setupScript)
	f.runCommits(`
		tine fork main job --name job; echo 1 >job/d1/f1.o; push 'echo 1 >d1/f1; echo 1 >d9/f1'; cp -a job expected
		expect_error unsaved_changes 'open for writing' advance job main 3>>job/d9/f1
		diff -r -x tine-changes job expected`)
	directory := f.cluster.ListNodes(devcluster.RoleHost)[0].Directory
	for _, step := range []string{"restore-after-intent", "restore-after-swap", "restore-before-checkpoint"} {
		// The temporary workspace is deleted by then, so the collection checks that the mount's pin keeps its data.
		f.runCommits(fmt.Sprintf(`
			step=%s/%s; commit=$(push "echo $step >d1/f1; echo $step >d9/f1"); touch $step.pause
			tine advance job main --request-id $commit & caller=$!
			wait_until "test -e $step.reached"; kill $caller; wait $caller || true; on_host1 tine gc
			kill -9 $(tine host status --json | jq .worker_pid); rm $step.pause
			tine checkpoint job; expect $commit "$(get_commit job)"
			expect "$(tine checkpoint job --quiet)" \
					job@$(tine advance job main --request-id $commit --json | jq .sequence)
			diff -r -x .git -x f1.o job author; expect '!! d1/f1.o' "$(git -C job status --porcelain --ignored)"
			tine gc; tine verify job`, directory, step))
	}
}

func TestPythonSeesEveryAdvance(t *testing.T) {
	t.Parallel()
	f := newFixture(t, gittest.Shell{})
	f.run(setupScript)
	f.runCommits(`
		commits=$(for value in 1 2 3 4; do push "echo 'print($value)' >module.py"; done); expected=0
		tine fork main@1 built --name built
		for commit in $commits; do
			expected=$((expected + 1))
			expect $expected "$(tine run built --advance main@git:$commit --name next -- python3 -c 'import module')"
			tine restore built next; tine delete next; test -d built/__pycache__
		done`)
}

// TestRandomAdvancesEqualACheckout moves one mount, and forks of it, in any order through a history that swaps files,
// symlinks, directories and submodules. A plain clone that git moves is the reference.
func TestRandomAdvancesEqualACheckout(t *testing.T) {
	t.Parallel()
	const commitCount = 12
	runWithCluster(t, func(f fixture) {
		random := rand.New(rand.NewPCG(1, 2))
		paths := []string{"a", "a/a", "a/b", "a/b/c", "a.b", "b", "b/a", "d1/f1", "d2", "d2/f2"}
		edits := []string{
			"echo $n >$p", "echo $n >$p", "echo $n >$p; chmod +x $p", "ln -s target$n $p", ":",
			"mkdir $p; git rm -rq --cached --ignore-unmatch $p; " +
				"git update-index --add --cacheinfo 160000,$(git rev-parse HEAD),$p",
		}
		script := []string{`edit() {
			p=$1; n=$2; parent=$p
			while parent=$(dirname $parent); [ $parent != . ]; do
				if git ls-files -s $parent | grep -q "	$parent$"; then git rm -qf --cached $parent; fi
				if [ -L $parent ] || [ -f $parent ]; then rm $parent; fi
			done
			git rm -rqf --cached --ignore-unmatch $p; rm -rf $p; mkdir -p $(dirname $p); eval "$3"; git add -A; }`}
		for index := range commitCount {
			var steps []string
			for range 4 {
				steps = append(steps, fmt.Sprintf("edit %s %d '%s'",
					paths[random.IntN(len(paths))], index, edits[random.IntN(len(edits))]))
			}
			script = append(
				script, fmt.Sprintf("edit_%[1]d() { %[2]s; }; push edit_%[1]d", index, strings.Join(steps, "; ")),
			)
		}
		commits := strings.Fields(f.runCommits(strings.Join(script, "\n")))
		require.Len(f, commits, commitCount)
		f.run("tine fork main@1 job --name job; git clone -q origin.git clone")
		for step := range 2 * commitCount {
			commit := commits[step%commitCount]
			if step >= commitCount {
				commit = commits[random.IntN(commitCount)]
			}
			f.runCommits(fmt.Sprintf(`
				describe() { (cd $1; `+strings.ReplaceAll(listFiles, "%", "%%")+`
					find . -name .git -prune -o -type d -print | sort
					git status --porcelain --ignored; git rev-parse HEAD; git fsck --no-dangling 2>&1); }
				for directory in job clone; do echo %[1]d >$directory/d3/output%[1]d.o
					echo 1 >$directory/d4/note%[1]d; done
				tine checkpoint job; git -C clone checkout -q %[2]s
				on_host1 tine fork $(tine checkpoint job --quiet) fork%[1]d --advance main@git:%[2]s
				tine advance job main@git:%[2]s
				for directory in job fork%[1]d; do expect "$(describe clone)" "$(describe $directory)"; done`,
				step, commit))
			if step == commitCount-1 {
				f.runCommits(
					`tine fork main trunk; expect "$(ls trunk/.git/objects/pack)" "$(ls job/.git/objects/pack)"`,
				)
			}
		}
	})
}
