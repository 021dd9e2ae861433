package git_test

import (
	"testing"

	"github.com/stretchr/testify/require"
)

// git before 2.43 fails this in about one run of 16 if its fsmonitor hook succeeds.
func TestDiffAgainstATreeNeverReportsDeletions(t *testing.T) {
	t.Parallel()
	runWithCluster(t, func(f fixture) {
		f.requireAsInClone("300 M\td1/f1", `
			git config alias.changes 'diff --name-status'; echo edit >>d1/f1; git status >/dev/null
			for run in $(seq 100); do
				git diff --name-status HEAD; git diff-index --name-status HEAD; git -C d2 changes HEAD
			done | sort | uniq -c | sed 's/^ *//'`)
	})
}

func TestOnlyAnOldGitLosesTheMonitor(t *testing.T) {
	t.Parallel()
	runWithCluster(t, func(f fixture) {
		expected := "0 0 0"
		if f.shell.Git == "" {
			expected = "0 0 1"
		}
		require.Equal(f, expected, f.run(`tine fork main job >&2; cd job; expect 0 $(count_examined .)
			echo $(for command in status 'diff --stat' 'diff HEAD'; do
				GIT_TRACE2_PERF=1 git $command 2>&1 | grep -c query/trivial-response || true; done)`))
	})
}

func TestCommandsThatTrustStatData(t *testing.T) {
	t.Parallel()
	runWithCluster(t, func(f fixture) {
		f.requireAsInClone("d1\n20", `git sparse-checkout set d1; ls; git sparse-checkout disable
			git status --porcelain; ls | wc -l`)
		f.requireAsInClone("M  d2/f2", `git() { command git -c core.fsmonitor=false "$@"; }
			git diff-index HEAD; git diff-files
			printf -- '--- a/d2/f2\n+++ b/d2/f2\n@@ -1 +1 @@\n-2.2\n+patched\n' | git apply --3way 2>/dev/null
			git status --porcelain`)
	})
}

func TestStatDataIsValidInEveryMount(t *testing.T) {
	t.Parallel()
	runWithCluster(t, func(f fixture) {
		f.run(`
			# require_valid checks checkout $1 for the user that the other arguments select.
			# git may read $racy_count files.
			require_valid() (
				cd $1; shift
				expect '' "$("$@" git -c core.fsmonitor=false diff-index HEAD)"
				expect '' "$("$@" git diff-index HEAD; "$@" git fsck 2>&1)"
				test $(count_opened "$@" git -c core.fsmonitor=false --no-optional-locks status) -le $racy_count
			)
			user='setpriv --reuid 4242 --regid 4242 --clear-groups'
			git clone -q origin.git clone; racy_count=200; require_valid clone

			racy_count=0
			tine fork main root; require_valid root
			tine fork main first --name first --owner 4242:4242; require_valid first $user
			tine mount main read-only --read-only --owner 4242:4242; require_valid read-only $user

			racy_count=3
			(cd first; as_user sh -ec 'echo 1 >>d1/f1; echo 2 >d2/new; ln -s d1 link; git mv d3 moved
				git add -A; git commit -q -m second')
			tine checkpoint first
			(cd first; as_user sh -ec 'echo 3 >>d4/f1; git commit -q -a -m third'); tine checkpoint first
			on_host1 tine fork first second; require_valid second
			on_host1 tine mount first@1 old --read-only --owner 4242:4242; require_valid old $user

			racy_count=15
			tine restore first first@1; require_valid first $user
			tine restore first main; require_valid first $user
			tine fork main third --owner 4242:4242; tine restore ./third first@2; require_valid third $user
			tine checkpoint ./third; expect '[]' "$(tine status ./third --json | jq -c .changes)"
			echo edit >>author/d5/f1; git -C author commit -q -a -m upstream; git -C author push -q
			tine restore ./root main; require_valid root
			racy_count=0; tine fork main newest; require_valid newest`)
	})
}

// The index alone has 2.4 MB.
func TestCheckpointAndImportWithABaseUploadOnlyTheirChanges(t *testing.T) {
	t.Parallel()
	runWithCluster(t, func(f fixture) {
		f.run(`
			add_commit() {
				{ printf 'commit refs/heads/main\ncommitter A <a@example.com> 0 +0000\ndata 0\nfrom refs/heads/main^0\n'
				cat; } |
					git -C origin.git fast-import --quiet
			}
			seq -w 30000 | sed 's|.*|M 644 inline wide/&\ndata 6\n&|' | add_commit; tine import --git origin.git main
			tine fork main job --name job --owner 4242:4242
			(cd job; as_user sh -ec 'echo 1 >>d1/f1; git commit -q -a -m edit')
			test $(tine checkpoint job --json | jq .uploaded_bytes) -lt 300000

			add_commit </dev/null
			test $(tine import --git origin.git branch --base main --json | jq .uploaded_bytes) -lt 300000
			tine fork branch other
			expect "$(git -C origin.git log --format=%H)" "$(git -C other log --format=%H; git -C other fsck 2>&1)"
			tine verify branch`)
	})
}

func TestEditThatKeepsSizeAndModTimeIsSeen(t *testing.T) {
	t.Parallel()
	runWithCluster(t, func(f fixture) {
		const edit = `cp -p d1/f1 ../saved; echo 9.9 >d1/f1; touch -r ../saved d1/f1
			list_changes() { git --no-optional-locks status --porcelain
			git --no-optional-locks -c core.fsmonitor=false status --porcelain; }
		`
		// The edit follows the import within its second, if the machine is fast enough.
		require.Equal(f, " M d1/f1\n M d1/f1\n M d1/f1\n M d1/f1\n M d1/f1\n M d1/f1", f.run(`exec 3>&1 >/dev/null
			tine import --git author fresh; tine fork fresh first --name first; cd first; `+edit+`list_changes >&3
			tine checkpoint; on_host1 tine fork first ../second; cd ../second; list_changes >&3
			tine fork fresh ../third; cd ../third; tine restore first; list_changes >&3`))
		require.Equal(f, " M d1/f1\n M d1/f1", f.run(`git clone -q origin.git clone; cd clone
			until touch ../clock; [ $(stat -c %Z ../clock) != $(stat -c %Z d1/f1) ]; do sleep 0.05; done
			`+edit+`list_changes`))
	})
}

func TestExcludedEditIsNotTakenForSaved(t *testing.T) {
	t.Parallel()
	runWithCluster(t, func(f fixture) {
		require.Equal(f, " M d1/f1\n M d1/f1", f.run(`exec 3>&1 >/dev/null
			tine fork main first --name first --exclude /d1/; cd first
			cp -p d1/f1 ../saved; echo 9.9 >d1/f1; touch -r ../saved d1/f1; git commit -q -a -m edit; git status
			tine checkpoint; tine fork first ../second; cd ../second
			git --no-optional-locks status --porcelain >&3; git -c core.fsmonitor=false status --porcelain >&3`))
	})
}

func TestFilesHaveTheBytesOfACheckout(t *testing.T) {
	t.Parallel()
	runWithCluster(t, func(f fixture) {
		f.run(`
			# compare_after runs a script in the source, and compares the import of the result with a clone.
			compare_after() {
				(cd author; eval "$1"; git add -A; git commit -q -m next; git push -q)
				directory=$(mktemp -d -p .); git clone -q origin.git $directory/clone; tine fork main $directory/fork
				diff -r -x .git $directory/clone $directory/fork
				expect 0 $(count_examined $directory/fork)
				for checkout in clone fork; do
					(cd $directory/$checkout; git diff-files --quiet; git ls-files -z | xargs -0 touch; git add -A
					git diff --cached --quiet)
				done
			}
			compare_after '
				printf "[attr]windows text eol=crlf\n*.txt working-tree-encoding=UTF-16LE-BOM\n" >.gitattributes
				printf "*.bat windows\n*.c ident\n" >>.gitattributes
				printf "* text=auto eol=crlf\n" >d2/.gitattributes; echo "*.tmp" >d2/.gitignore
				printf "binary\0\n" >d2/binary
				printf "\377\376h\0i\0\n\0" >d1/wide.txt; printf "a\r\nb\r\n" >"d1/two words.bat"
				echo "\$Id\$" >d1/main.c; : >d1/empty.bat'
			expect 6 $(wc -c <$directory/fork/d2/f10)
			compare_after 'printf "c\r\n" >>"d1/two words.bat"'
			compare_after 'echo "f1 eol=crlf" >d3/.gitattributes; git rm -q d2/.gitattributes'
			compare_after 'echo "d4/* eol=crlf" >>.gitattributes'
			compare_after 'printf "hi\n" >d1/wide.txt; echo "* text=auto" >.gitattributes'
			tine fork main@1 oldest; tine fork main newest
			expect "$(stat -c %y oldest/d5 oldest/d3/f2)" "$(stat -c %y newest/d5 newest/d3/f2)"`)
	})
}

func TestUnappliedFilterIsNamed(t *testing.T) {
	t.Parallel()
	runWithCluster(t, func(f fixture) {
		f.run(`cd author
			printf 'd1/* filter=lfs\nd2/f1 filter=crypt\n*.none filter=unused\nd3/* -filter\n' >.gitattributes
			git add -A; git commit -q -m filters`)
		require.Equal(f, `["crypt","lfs"]`,
			f.run(`tine import --git author first --json 2>/dev/null | jq -c .unapplied_filters`))
		require.Contains(f, f.run(`tine import --git author second 2>&1`), "git filter lfs was not applied")
	})
}

func TestTreeCanBeCopiedAfterGitHasRun(t *testing.T) {
	t.Parallel()
	runWithCluster(t, func(f fixture) {
		f.requireAsInClone(" M d1/f1", `git status >/dev/null; find . ! -type f ! -type d
			/usr/bin/python3 -c 'import shutil; shutil.copytree(".", "../copy")'
			cd ../copy; git status --porcelain 2>&1; echo edit >>d1/f1; git status --porcelain 2>&1`)
	})
}

// libraryCommands print the changed paths in the current directory, and stage them.
var libraryCommands = map[string]string{
	"GitPython": `/usr/bin/python3 -c 'import git; index = git.Repo().index; assert len(index.entries) == 201
for change in index.diff(None): print(change.a_path); index.add([change.a_path])'`,
	"libgit2": `/usr/bin/python3 -c 'import pygit2; repository = pygit2.Repository(".")
for path in sorted(repository.status()): print(path); repository.index.add(path); repository.index.write()'`,
	"isomorphic-git": `NODE_PATH=$ROOT/.tools/git-libraries/node_modules \
		node $ROOT/test/git/testdata/isomorphic_git_status.js`,
	"go-git": `$ROOT/.tools/git-libraries/go-git-status`,
}

func TestLibrariesReadAndWriteTheIndex(t *testing.T) {
	t.Parallel()
	runWithCluster(t, func(f fixture) {
		for _, command := range libraryCommands {
			// The library reads the imported index, and then one that git wrote. git reads the library's.
			f.requireAsInClone("d1/f1\nd2/f2\nM  d2/f2\n M d3/f3\n?? d4/new", `
				echo edit >>d1/f1; `+command+`
				git commit -q -m first; git status --porcelain; echo edit >>d2/f2; `+command+`
				echo edit >>d3/f3; echo new >d4/new; git status --porcelain 2>&1`)
			require.Equal(f, "M  d1/f1", f.run(`exec 3>&1 >/dev/null
				directory=$(mktemp -d -p .); chmod 755 $directory; tine fork main $directory/first; cd $directory/first
				echo edit >>d1/f1; `+command+`
				tine fork $(tine checkpoint --quiet) ../second --owner 4242:4242; cd ../second
				as_user git status --porcelain >&3; as_user git fsck`), command)
		}
	})
}

func TestDirectoryImportReportsAlternatesOutsideIt(t *testing.T) {
	t.Parallel()
	runWithCluster(t, func(f fixture) {
		f.run(`count_warnings() { tine import $1 $1 --json |
				jq '.warnings | map(select(test("alternates"))) | length'; }
			git clone -q --shared origin.git shared; expect 1 $(count_warnings shared)
			alternates=.git/objects/info/alternates
			printf '# comment\n../../../origin.git/objects\n' >shared/$alternates; git -C shared fsck
			expect 1 $(count_warnings shared)
			git -C shared repack -qa; rm shared/$alternates; expect 0 $(count_warnings shared)

			git clone -q --shared shared shared/inner; echo ../../../.git/objects >shared/inner/$alternates
			expect 0 $(count_warnings shared)
			on_host1 tine fork shared job; mv shared moved; git -C job fsck; git -C job/inner fsck`)
	})
}

func TestDirectoryImportRejectsSharedGitState(t *testing.T) {
	t.Parallel()
	runWithCluster(t, func(f fixture) {
		for _, create := range []string{
			`git -C author worktree add -q --detach "$PWD/$1"`,
			`git clone -q origin.git $1; git -C $1 worktree add -q --detach nested`,
			`git clone -q --separate-git-dir $1.git origin.git $1`,
			`mkdir $1; echo 'gitdir: ../author/.git' >$1/.git`,
			`mkdir $1; ln -s "$PWD/author/.git" $1/.git`,
			`git clone -q origin.git $1; rm -r $1/.git/refs; ln -s ../../author/.git/refs $1/.git/refs`,
			`git clone -q origin.git $1; git -C $1 config core.worktree "$PWD/$1"`,
		} {
			message := f.run(`set -- $(mktemp -u -p .); ` + create + `; git -C $1 rev-parse HEAD >&2
				tine import $1 rejected --json | jq -r '.error | .code + ": " + .message'`)
			require.Regexp(f, "^failed_precondition: .*--git", message, create)
		}
		// A submodule's .git is a file too, but its repository is inside the directory.
		f.run(`git clone -q origin.git outer
			git -C outer -c protocol.file.allow=always submodule add -q ../origin.git inner
			tine import outer outer; tine fork outer first; tine fork outer second
			git -C first/inner commit -q --allow-empty -m moved
			expect 'first first' "$(echo $(git -C second/inner log --format=%s; git -C outer/inner log --format=%s))"
			git -C author worktree add -q --detach ../linked; tine import --git linked linked`)
	})
}
