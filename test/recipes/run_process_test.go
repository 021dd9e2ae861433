package recipes_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/nuvola-labs/tine/internal/dev/devcluster"
)

func TestRunEndsOnlyTheDescendantsOfItsCommand(t *testing.T) {
	t.Parallel()
	f := newSmallFixture(t)
	require.Equal(t, "1000", f.runScript(`mkfifo count; exec 3<>count
		tine run main --rm -- sh -c 'setsid sleep 600 >/dev/null & echo $! >$0; seq 1000' $PWD/pid > >(wc -l >&3)
		test ! -e /proc/$(cat pid); timeout 60 head -1 <&3`))
}

func TestRunSparesADaemonOfAnInheritedProcess(t *testing.T) {
	t.Parallel()
	require.Equal(t, "alive", newSmallFixture(t).runScript(`mkfifo spawned
		tine run main --rm -- sh -c 'echo start; cat $0' $PWD/spawned > >(
			read -r; sh -c 'setsid sleep 600 >/dev/null 2>&1 & echo $! >pid'
			wait_until grep -q sleep /proc/$(cat pid)/comm; : >spawned)
		if kill $(cat pid); then echo alive; fi`), "run has ended the daemon")
}

func TestRunSurvivesAClosedStderr(t *testing.T) {
	t.Parallel()
	f := newSmallFixture(t)
	require.Equal(t, "7", f.runScript(`mkfifo pipe; exec 3<>pipe 4>pipe 3<&-
		expect_status 7 tine run main --name job --result-file result -- sh -c 'touch new; exit 7' 2>&4
		jq .exit_code result`))
}

func TestCommandPromptsOnTheTerminalWithStdinRedirected(t *testing.T) {
	t.Parallel()
	f := newSmallFixture(t)
	f.runScript(`timeout --signal KILL 60 python3 - <<-'END'
		import os, pty, sys
		pid, terminal = pty.fork()
		if pid == 0:
		    os.dup2(os.open(os.devnull, os.O_RDONLY), 0)
		    os.execvp("tine", ["tine", "run", "main", "--name", "job", "--", "sh", "-c", "head -1 /dev/tty >answer"])
		os.write(terminal, b"yes\n")
		sys.exit(os.waitstatus_to_exitcode(os.waitpid(pid, 0)[1]))
		END`)
	require.Equal(t, "yes", f.readSavedFile("job", "answer"))
}

func TestSignalEndsAStoppedCommand(t *testing.T) {
	t.Parallel()
	newSmallFixture(t).runScript(`tine run main --rm -- sh -c 'echo $$ >$0; kill -STOP $$' $PWD/pid &
		trap 'kill -KILL $! 2>/dev/null || true' EXIT
		wait_until test -s pid; wait_until grep -q stopped /proc/$(cat pid)/status
		kill $!; wait_until test ! -e /proc/$(cat pid); expect_status 143 wait $!`)
}

func TestRepeatedRunStartsItsCommandOnce(t *testing.T) {
	t.Parallel()
	f := newFixture(t, devcluster.Options{ServerCount: 1, HostCount: 2})
	require.Equal(t, "already_exists\nalready_exists\nalready_exists\nalready_exists\nchanged\nunchanged", f.runScript(`
		run_job() {
			tine run main --name $1 --request-id $1 --json "${@:2}" -- \
				sh -c 'echo $0 >>$1; test $0 = unchanged || echo ran >>file' $1 $PWD/log
		}
		for name in changed unchanged; do
			run_job $name >&2
			for socket in cluster/nodes/host[01]/tine.sock; do
				expect_status 125 run_job $name --socket $socket | jq -r .error.code
			done
		done; cat log`))
	require.Equal(t, "ran", f.readSavedFile("changed", "file"))
	require.Empty(t, f.listWorkspaces("--local"))

	// The fork of an earlier process has succeeded, but that never got as far as the command.
	require.Equal(t, "busy", f.runScript(`curl -sf --unix-socket $TINE_SOCKET http://tine/tine.v1.HostService/Fork \
		--json '{"request_id": "id", "ref": "main", "name": "resumed", "workspace_options": {},
			"mount_options": {"inherit_job_path": true, "hold_job_path": true}}' >&2
		tine run main --name resumed --request-id id -- sh -c 'cd /; tine unmount resumed --json | jq -r .error.code'`))
}

func TestCommandLookupSkipsWhatTheOwnerCannotExecute(t *testing.T) {
	t.Parallel()
	newSmallFixture(t).runScript(`mkdir -m 700 private; mkdir -m 750 group; mkdir public
		for directory in private group public; do cp /bin/false $directory/id; done; chmod 700 public/id
		cp /bin/true private/private-command; export PATH=$PWD/private:$PWD/group:$PWD/public:$PATH
		for options in --no-namespace '--at checkout --no-isolation' '--at checkout'; do
			run="setpriv --groups 0 tine run main --rm --owner 1234:1234 $options --"
			test $($run id -u) = 1234; expect_status 127 $run private-command
		done`)
}
