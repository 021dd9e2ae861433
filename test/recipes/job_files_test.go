package recipes_test

import (
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/nuvola-labs/tine/internal/base/errcode"
	"github.com/nuvola-labs/tine/internal/dev/devcluster"
	"github.com/nuvola-labs/tine/internal/host/job/resources"
)

// The same script runs on the host and in a job, and must leave the same files.
func TestChangesOfAJobInTemporaryDirectoriesAreWrittenBack(t *testing.T) {
	t.Parallel()
	newStandInFixture(t).runAsEachUser("appended", "", `
		cat >changes <<-'END'
		cd $1; echo new >new; echo appended >>kept/log; rm removed kept/removed; rm -r tree
		rm -r replaced; mkdir replaced; echo new >replaced/second
		rm file; mkdir file; rm -r directory; echo new >directory; rm linked; echo new >linked
		chmod 700 kept; ln -s new link; ln -sf new relinked; mv renamed kept; mkdir -p made/deep
		truncate -s 1T made/sparse; echo end >>made/sparse; touch -d 2001-01-01 made/deep/old; chmod 555 made/deep
		END
		for root in control $TMPDIR; do mkdir -p $root; (cd $root; mkdir -p kept tree/deep replaced directory renamed
			touch kept/{log,removed,same} removed tree/deep/file replaced/first file directory/file linked renamed/file
			ln linked other-name; ln tree/deep/file tree; ln -s file relinked); done
		bash -e changes control; exec 3<$TMPDIR/kept/log
		tine run main --rm --at checkout --result-file result -- bash -e $PWD/changes $TMPDIR
		list() { (cd $1; find . -mindepth 1 -printf '%p %M %U %l\n' -type f -printf '%p %s %n\n' | sort); }
		diff <(list control) <(list $TMPDIR); test $(date -r $TMPDIR/made/deep/old +%Y) = 2001
		test $(du -m $TMPDIR/made/sparse | cut -f1) = 1; jq -e '.discarded_paths // .conflict_paths | not' result >&2
		cat <&3`)
}

func TestHiddenChangesInTheHomeOfAJobAreNamedAndDiscarded(t *testing.T) {
	t.Parallel()
	newStandInFixture(t).runAsEachUser(
		"settings\nlinked/entry chosen/entry home/.cache/tool home/.settings\n"+
			"home/.settings home/.shared/entry home/.variable/entry home/output home/visible/entry", "", `
		mkdir -p home/{.cache,.shared,.variable,visible} linked chosen; ln -s ../linked home/.linked
		echo settings >home/.settings
		TINE_SHARE=/missing:$HOME/.variable start_job job$UID 'cd; cat .settings; rm .settings; mkdir .cache/tool
			touch output {.cache/tool,.shared,.variable,.linked,visible,../chosen}/entry' \
			main --rm --at checkout --share home/.shared --private chosen 2>notices
		finish_job job$UID; grep -q 'discarded .*/.cache/tool' notices
		jq -r '.discarded_paths | sort_by(contains("/home/"), contains("chosen"))[]' job$UID.json |
			sed "s|$PWD/||" | xargs
		find home linked chosen -type f | sort | xargs`)
}

func TestFileThatTheHostChangesDuringAJobIsNotOverwritten(t *testing.T) {
	t.Parallel()
	newStandInFixture(t).runAsEachUser("host\njob\nhost\nhost", "", `
		mkdir tmp/directory; touch tmp/{both,removed}
		tine run main --rm --at checkout --result-file result -- bash -ec 'cd $TMPDIR
			echo job >>both; rm -r removed directory; mkdir directory; echo same >equal
			touch $SCRATCH/changed; until [ -e $SCRATCH/continue ] || ((SECONDS > 120)); do sleep 0.05; done' &
		wait_until test -e changed
		echo host | tee tmp/{both,removed,directory/later} >/dev/null; echo same >tmp/equal
		touch continue; wait $!
		test $(jq -r '.discarded_paths[]' result) = $TMPDIR/removed
		cat tmp/both $(jq -r '.conflict_paths[]' result) tmp/{removed,directory/later}`)
}

func TestDaemonOfAJobDoesNotReplaceTheStateOfTheHostsDaemon(t *testing.T) {
	t.Parallel()
	newStandInFixture(t).runAsEachUser("host\njob\ntmp/state/log", "", `
		mkdir tmp/{state,results}; echo host >tmp/state/log
		tine run main --rm --at checkout --result-file result -- bash -c 'cd $TMPDIR
			exec 3>state/log 4>results/log; echo job >&3; echo job >&4; cd /; sleep 600 &'
		cat tmp/{state,results}/log; jq -r '.discarded_paths[]' result | sed "s|$PWD/||"`)
}

func TestWriteBackLeavesAWorkspaceThatWasMountedMeanwhile(t *testing.T) {
	t.Parallel()
	newSmallFixture(t).runScript(jobFunctions + `mkdir -p tmp/later; export TMPDIR=$PWD/tmp
		start_job job 'echo job >$TMPDIR/later/file' main --rm --at checkout
		tine fork main tmp/later --name later; finish_job job
		test "$(tine status later --json | jq -c .changes)" = '[]'
		test $(cat $(jq -r '.conflict_paths[]' job.json)/file) = job`)
}

func TestWriteBackHasOnlyTheRightsOfTheOwner(t *testing.T) {
	t.Parallel()
	newSmallFixture(t).runScript(jobFunctions + `install -d -m 1777 tmp; install -d -o 4242 tmp/own
		export TMPDIR=$PWD/tmp
		tine run main --rm --at checkout --owner 4242:4242 -- bash -c 'touch $TMPDIR/{own/file,output}; echo done
			until [ -e $SCRATCH/continue ] || ((SECONDS > 120)); do sleep 0.05; done' >written 2>errors &
		wait_until test -s written; chown 0 tmp/own; touch continue; expect_status 125 wait $!
		test $(stat -c %u tmp/output) = 4242; test ! -e tmp/own/file; grep 'own/file" are lost' errors`)
}

func TestMountsBelowAPrivateDirectoryStayShared(t *testing.T) {
	t.Parallel()
	const setup = `for path in tmp/{plain,unbindable} home/visible/unbindable; do
			mkdir -p $path; mount -t tmpfs -o mode=1777 test $path; echo host >$path/file
			case $path in *unbindable) mount --make-unbindable $path; esac
		done`
	newStandInFixture(t).runAsEachUser("host\nhost\nhost", setup, `
		tine run main --rm --at checkout -- bash -c 'cat $TMPDIR/{plain,unbindable}/file ~/visible/unbindable/file'`)
}

func TestWriteBackKeepsADirectoryThatTheHostHasMovedIntoPlace(t *testing.T) {
	t.Parallel()
	newSmallFixture(t).runScript(jobFunctions + `mkdir -p tmp/staged/deep; touch tmp/staged/{old,deep/old}
		TMPDIR=$PWD/tmp tine run main --rm --at checkout -- bash -ec 'mkdir -p $TMPDIR/out/deep; touch $SCRATCH/made
			until [ -e $SCRATCH/continue ] || ((SECONDS > 120)); do sleep 0.05; done' &
		wait_until test -e made; mv tmp/staged tmp/out; touch continue; wait $!
		ls tmp/out/{old,deep/old}`)
}

func TestJobDoesNotReplaceFilesThatADaemonOfTheHostWritesTo(t *testing.T) {
	t.Parallel()
	newStandInFixture(t).runAsEachUser("host\njob\ntmp/state/log", "", `
		mkdir tmp/{state,results}; { echo host; exec sleep 600; } >tmp/state/log & wait_until test -s tmp/state/log
		exec 3>tmp/results/log
		tine run main --rm --at checkout --result-file result -- bash -c 'echo job | tee $TMPDIR/*/log' >&2 3>&-
		cat tmp/{state,results}/log; jq -r '.discarded_paths[]' result | sed "s|$PWD/||"`)
}

func TestDaemonNamesAndRetainsThePrivateFilesOfAKilledRun(t *testing.T) {
	t.Parallel()
	newSmallFixture(t).runScript(jobFunctions + `mkdir tmp; node=cluster/nodes/host0
		is_retained() { [[ $(ls $node/data/job-files | cut -d- -f1) = retained ]]; }
		TMPDIR=$PWD/tmp start_job job 'touch $TMPDIR/unsaved $SCRATCH/written; sleep 600' main --rm --at checkout
		touch job.continue; wait_until test -e written
		TMPDIR=$PWD/tmp tine run main --rm --at checkout -- touch $PWD/tmp/saved
		tine host upgrade; find $node/data/job-files -name unsaved | grep -q .
		kill -KILL $!; wait || true; tine host upgrade; wait_until is_retained
		ls $node/data/job-files/retained-*/*/unsaved
		test "$(grep -o 'names=.*' $node/log)" = 'names=[unsaved]'`)
}

func TestOnlyItsRunnerGetsTheForkOfAJob(t *testing.T) {
	t.Parallel()
	f := newSmallFixture(t)
	mountID := f.runScript(`tine fork main --json | jq -r .mount_id`)
	socket := f.ListNodes(devcluster.RoleHost)[0].Socket
	_, err := resources.Fetch(socket, resources.Request{MountID: mountID})
	require.ErrorIs(t, err, errcode.PermissionDenied)
	_, err = resources.Fetch(socket, resources.Request{MountID: "missing"})
	require.ErrorIs(t, err, errcode.NotFound)
}

func TestUnusualPathsAreSharedOrRejected(t *testing.T) {
	t.Parallel()
	newSmallFixture(t).runScript(`mkdir -p home/$'caf\xe9'; export HOME=$PWD/home
		test $(tine run main --rm --at checkout -- bash -c 'stat -c %d:%i ~/caf*') = $(stat -c %d:%i home/caf*)
		for option in --private=/ --private=missing --share=missing --host-port=0 --publish=host:80; do
			expect_status 125 tine run main --rm --at checkout $option -- true 2>&1 | grep invalid_argument
		done`)
}

func TestFileThatAJobMovesToADiscardedPathIsKept(t *testing.T) {
	t.Parallel()
	newStandInFixture(t).runAsEachUser("notes\nlog\nnew", "", `
		mkdir tmp/deep; echo notes >home/notes; echo log >tmp/deep/log; echo old >tmp/appended
		tine run main --rm --at checkout --result-file result -- bash -ec 'mkdir ~/.saved; mv ~/notes ~/.saved
			gzip <$TMPDIR/deep/log >~/.saved/log.gz; echo new >$TMPDIR/deep/log; echo new >>$TMPDIR/appended' 2>notices
		grep -q 'overwritten are in .*-backup' notices; test ! -e home/notes
		find $(jq -r '.backup_paths[]' result) -type f | xargs cat; cat tmp/deep/log`)
}

func TestSharedFileThatAJobMovesToADiscardedPathIsRetained(t *testing.T) {
	t.Parallel()
	require.Equal(t, "tool", newSmallFixture(t).runScript(`mkdir -p home/{downloads,.bin}; export HOME=$PWD/home
		echo tool >home/downloads/tool
		tine run main --rm --at checkout -- mv ~/downloads/tool ~/.bin 2>notices
		tine host upgrade >&2
		cat cluster/nodes/host0/data/$(grep -o 'job-files/[^ ]*' notices)/*/.bin/tool`))
}

func TestRunThatIsKilledDuringTheWriteBackKeepsTheSourceOfAMove(t *testing.T) {
	t.Parallel()
	newSmallFixture(t).runScript(`mkdir tmp; echo content >tmp/first
		TMPDIR=$PWD/tmp "$(type -P tine)" run main --rm --at checkout -- bash -ec 'cd $TMPDIR; mv first third
			mkdir second; cd second; seq 5000 | xargs touch' &
		until [ ! -e tmp/first ] || ((SECONDS > 120)); do :; done
		kill -KILL $! || true; wait; grep -rq content tmp`)
}

func TestWriteBackDoesNotChangeADirectoryThatTheJobHasNotSeen(t *testing.T) {
	t.Parallel()
	newStandInFixture(t).runAsEachUser("next\nnext\njob\njob", "", `
		mkdir tmp/{current,next,busy}; echo old | tee tmp/{current,busy}/{written,removed} >/dev/null
		echo next | tee tmp/next/{written,removed} >/dev/null
		tine run main --rm --at checkout --result-file result -- bash -ec 'cd $TMPDIR
			echo job | tee {current,busy}/written >/dev/null; rm {current,busy}/removed
			touch $SCRATCH/changed; until [ -e $SCRATCH/continue ] || ((SECONDS > 120)); do sleep 0.05; done' &
		wait_until test -e changed; mv tmp/current tmp/previous; mv tmp/next tmp/current; touch tmp/busy/added continue
		wait $!; test $(jq -r '.discarded_paths[]' result) = $TMPDIR/current/removed; test ! -e tmp/busy/removed
		cat tmp/current/{written,removed} $(jq -r '.conflict_paths[]' result)/written tmp/busy/written`)
}

func TestChangedFileInADirectoryThatTheJobHasReplacedIsNamed(t *testing.T) {
	t.Parallel()
	newSmallFixture(t).runScript(jobFunctions + `mkdir -p tmp/out; touch tmp/out/log; export TMPDIR=$PWD/tmp
		tine run main --rm --at checkout --result-file result -- bash -ec 'rm -r $TMPDIR/out; mkdir $TMPDIR/out
			touch $SCRATCH/changed; until [ -e $SCRATCH/continue ] || ((SECONDS > 120)); do sleep 0.05; done' &
		wait_until test -e changed; echo host >>tmp/out/log; touch continue; wait $!
		test -s tmp/out/log; test "$(jq -r '.discarded_paths[]' result)" = $TMPDIR/out/log`)
}

func TestNestedJobOverwritesAFileOfTheHost(t *testing.T) {
	t.Parallel()
	require.Equal(t, "inner", newSmallFixture(t).runScript(`mkdir tmp; echo host >tmp/file; export TMPDIR=$PWD/tmp
		tine run main --rm --at checkout -- tine run main --rm --at $PWD/checkout -- sh -c 'echo inner >$TMPDIR/file'
		cat tmp/*`))
}

func TestWriteBackNeedsNoPermissionThatTheOwnerCanGrant(t *testing.T) {
	t.Parallel()
	newStandInFixture(t).runAsEachUser("555 output\n644 output/new\n300 closed\n0 closed/secret", "", `
		mkdir -p tmp/{output,modules/deep}; touch tmp/modules/deep/file; chmod -R a-w tmp/*
		tine run main --rm --at checkout -- bash -ec 'cd $TMPDIR; umask 22; chmod -R u+w *; rm -r modules
			touch output/new; chmod 555 output
			mkdir closed; touch closed/secret; chmod 0 closed/secret; chmod 300 closed'
		cd tmp; test ! -e modules; stat -c '%a %n' output output/new closed closed/secret`)
}

func TestExtendedAttributesAreWrittenBack(t *testing.T) {
	t.Parallel()
	f := newSmallFixture(t)
	root := f.runScript(`mkdir -p tmp/directory; touch tmp/source; echo $PWD/tmp`)
	for _, name := range []string{"directory", "source"} {
		require.NoError(t, unix.Setxattr(filepath.Join(root, name), "user.tag", []byte(name), 0))
	}
	f.runScript(`TMPDIR=$PWD/tmp tine run main --rm --at checkout -- bash -ec 'cd $TMPDIR
		mv source file; cp -a directory copy'`)
	for name, expected := range map[string]string{"file": "source", "copy": "directory"} {
		value := make([]byte, len(expected))
		_, err := unix.Getxattr(filepath.Join(root, name), "user.tag", value)
		require.NoError(t, err, name)
		require.Equal(t, expected, string(value))
	}
}

func TestMetadataOfADirectoryIsWrittenBackOrNamed(t *testing.T) {
	t.Parallel()
	newSmallFixture(t).runScript(jobFunctions + `mkdir -p tmp/{owned,dated,busy}; export TMPDIR=$PWD/tmp
		tine run main --rm --at checkout --result-file result -- bash -ec 'cd $TMPDIR
			chown 4242 owned; touch -d 2001-01-01 dated; chmod 700 busy .
			touch $SCRATCH/changed; until [ -e $SCRATCH/continue ] || ((SECONDS > 120)); do sleep 0.05; done' &
		wait_until test -e changed; touch tmp/busy/added continue; wait $!
		test $(stat -c %u tmp/owned) = 4242; test $(date -r tmp/dated +%Y) = 2001
		test "$(jq -r '.discarded_paths[]' result | xargs)" = "$TMPDIR $TMPDIR/busy"`)
}

func TestOwnerAndTimeOfASymlinkAreWrittenBack(t *testing.T) {
	t.Parallel()
	require.Equal(t, "4242 978307200\n4242 978307200", newSmallFixture(t).runScript(`mkdir tmp; ln -s target tmp/old
		TMPDIR=$PWD/tmp tine run main --rm --at checkout -- bash -ec 'cd $TMPDIR
			ln -s target new; chown -h 4242 old new; touch -h -d @978307200 old new'
		stat -c '%u %Y' tmp/{old,new}`))
}
