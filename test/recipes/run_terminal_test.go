package recipes_test

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/nuvola-labs/tine/internal/dev/knownbug"
)

// terminalFunctions gives a script run_in_terminal, which runs the shell script in its argument on a new terminal. Each
// further pair of arguments is a file to wait for, and the text to type then.
const terminalFunctions = `
run_in_terminal() {
	timeout --signal KILL 120 python3 -c '
import os, pty, sys, time
pid, terminal = pty.fork()
if pid == 0:
    os.execvp("bash", ["bash", "-ec", sys.argv[1]])
for path, text in zip(sys.argv[2::2], sys.argv[3::2]):
    while not os.path.exists(path):
        time.sleep(0.01)
    os.write(terminal, text.encode())
sys.exit(os.waitstatus_to_exitcode(os.waitpid(pid, 0)[1]))' "$@"
}
export -f wait_until expect_status
export SCRATCH=$PWD
`

// runWithAndWithoutChildren runs script twice. Its word TINE starts tine, the second time with an inherited child.
func runWithAndWithoutChildren(t *testing.T, script, expectedOutput string) {
	t.Helper()
	runVariants(t, script, expectedOutput,
		map[string]string{"no child": "tine run", "inherited child": "tine 9> >(cat) run"})
}

// runWithAndWithoutIsolation adds an isolated job to runWithAndWithoutChildren, for a script that passes no pid out.
func runWithAndWithoutIsolation(t *testing.T, script, expectedOutput string) {
	t.Helper()
	runWithAndWithoutChildren(t, script, expectedOutput)
	runVariants(t, script, expectedOutput, map[string]string{"isolated": "tine run --at workspace"})
}

// runVariants runs script with each of commands in place of the words "TINE run".
func runVariants(t *testing.T, script, expectedOutput string, commands map[string]string) {
	t.Helper()
	for name, command := range commands {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			output := newSmallFixture(t).runScript(terminalFunctions + strings.ReplaceAll(script, "TINE run", command))
			require.Equal(t, expectedOutput, output)
		})
	}
}

func TestBackgroundJobInATerminalHasItsOwnProcessGroup(t *testing.T) {
	t.Parallel()
	runWithAndWithoutIsolation(t, `run_in_terminal '
		TINE run main --rm -- sh -c "kill 0" &
		expect_status 143 wait $!; echo survived >result'; cat result`, "survived")
}

func TestSignalsReachAJobInATerminalWithStdinRedirected(t *testing.T) {
	t.Parallel()
	runWithAndWithoutChildren(t, `cat >job <<-'END'
		trap 'touch $SCRATCH/interrupted' INT
		sleep 600 & echo $! >$SCRATCH/child
		while :; do wait; done
		END
		run_in_terminal '
			env --default-signal=INT TINE run main --rm -- sh $SCRATCH/job &
			wait_until test -s child; kill -INT $!; wait_until test -e interrupted
			kill -KILL $!; wait_until test ! -e /proc/$(cat child)/cwd'`, "")
}

func TestTerminalReturnsToTheCallerAfterAPrompt(t *testing.T) {
	t.Parallel()
	runWithAndWithoutIsolation(t, `run_in_terminal '
		TINE run main --rm -- sh -c "head -1 /dev/tty >$SCRATCH/answers" </dev/null
		TINE run main --rm -- sh -c "head -1 >>$SCRATCH/answers"
		head -1 >>answers' . $'first\nsecond\nthird\n'; cat answers`, "first\nsecond\nthird")
}

// pagerScript writes a job that prompts, and then runs until its pager has read the terminal too.
const pagerScript = `cat >job <<-'END'
	read -r answer </dev/tty; echo $answer; until test -e $SCRATCH/answers; do sleep 0.01; done
	END
	echo 'read -r answer; : >prompted; read -r key </dev/tty; echo $answer $key >answers' >pager
	`

func TestJobOfATypedPipelineSignalsOnlyItsOwnProcesses(t *testing.T) {
	t.Parallel()
	runWithAndWithoutIsolation(t, `echo 'trap "kill 0" EXIT; echo output' >job
		run_in_terminal 'set -m +e; TINE run main --rm -- sh $SCRATCH/job </dev/null | sort >answers; :'
		cat answers`, "output")
}

func TestPagerOfAScriptReadsTheTerminalAfterAPrompt(t *testing.T) {
	t.Parallel()
	if knownbug.ExpectFailure(t, "prompt-stops-pager", `actual  : "149"`) {
		return
	}
	output := newSmallFixture(t).runScript(terminalFunctions + pagerScript + `run_in_terminal 'set -m +e
			sh -c "tine run main --rm -- sh $SCRATCH/job </dev/null | sh pager"
			echo $? >status; touch answers; fg; :' . $'yes\n' prompted $'q\n'
		cat status`)
	require.Equal(t, "0", output)
}

func TestSuspendedPromptReturnsToTheShell(t *testing.T) {
	t.Parallel()
	runWithAndWithoutIsolation(t, `cat >job <<-'END'
		read -r first </dev/tty; : >$SCRATCH/prompted
		read -r second </dev/tty; echo $first $second >$SCRATCH/answers
		END
		run_in_terminal 'set -m +e
			TINE run main --rm -- sh $SCRATCH/job </dev/null
			echo $? >suspended; fg' . $'first\n' prompted $'\x1a' suspended $'second\n'
		cat suspended answers`, "148\nfirst second")
}

func TestSignalToTheCallersGroupReachesTheCommandOnce(t *testing.T) {
	t.Parallel()
	runWithAndWithoutChildren(t, `cat >job <<-'END'
		trap 'echo USR1 >>$SCRATCH/signals' USR1; trap exit USR2
		echo $PPID >$SCRATCH/parent
		while :; do sleep 0.01 || :; done
		END
		run_in_terminal 'set -m
			TINE run main --rm -- sh $SCRATCH/job </dev/null &
			wait_until test -s parent; set +m; kill -STOP $!; wait_until grep -q stopped /proc/$!/status
			kill -USR1 -- -$!; grep -q "^ShdPnd:.*200$" /proc/$!/status
			test $(cat parent) = $! || test $(ps -o pgid= $(cat parent)) != $!
			kill -CONT $!; wait_until test -s signals; kill -USR2 $!; wait_until test ! -e /proc/$!/cwd'
		cat signals`, "USR1")
}

func TestSuspendedCommandContinuesInTheBackground(t *testing.T) {
	t.Parallel()
	runWithAndWithoutIsolation(t, `cat >job <<-'END'
		read -r answer </dev/tty; : >$SCRATCH/prompted
		until test -e $SCRATCH/suspended; do :; done; echo $answer >$SCRATCH/answer
		END
		run_in_terminal 'set -m +e
			TINE run main --rm -- sh $SCRATCH/job </dev/null
			echo $? >suspended; bg; wait %1' . $'yes\n' prompted $'\x1a'
		cat suspended answer`, "148\nyes")
}

func TestKeyboardInterruptsACommandThatLeavesTheForegroundGroup(t *testing.T) {
	t.Parallel()
	runWithAndWithoutIsolation(t, `cat >job <<-'END'
		trap ': >$SCRATCH/interrupted; exit' INT; : >$SCRATCH/started
		while :; do sleep 0.01; done
		END
		run_in_terminal 'set -m +e; trap : INT
			TINE run main --rm -- timeout 600 sh $SCRATCH/job; ls interrupted >result' started $'\x03'
		cat result`, "interrupted")
}

func TestInteractiveShellOfAnIsolatedJobReturnsTheTerminal(t *testing.T) {
	t.Parallel()
	// With -m, run leads its process group, as if it were typed.
	for shell, jobControl := range map[string]string{
		"bash --norc -i": "+m", "env dash -i": "-m", "dash -i": "+m", "dash": "+m",
	} {
		runVariants(t, `run_in_terminal 'set +e `+jobControl+`; TINE run main --rm -- `+shell+`
			echo $? >status; head -1 >>status' . $'sh -c ": >$SCRATCH/started; exec sleep 600"\n' \
				started $'\x03' . $'exit 7\n' status $'typed\n'
			cat status`, "7\ntyped", map[string]string{shell: "tine run --at workspace"})
	}
}

func TestTypedIsolatedJobIsSuspendedAndInterruptedFromTheKeyboard(t *testing.T) {
	t.Parallel()
	runVariants(t, `cat >job <<-'END'
		: >$SCRATCH/started; read -r line; echo $line >$SCRATCH/answer; exec sleep 600
		END
		run_in_terminal 'set -m +e; TINE run main --rm -- sh $SCRATCH/job
			echo $? >suspended; fg; echo $? >interrupted' started $'\x1a' suspended $'typed\n' answer $'\x03'
		cat suspended answer interrupted`, "148\ntyped\n130", map[string]string{"isolated": "tine run --at workspace"})
}

func TestMissingCommandIsReportedOnATerminalThatStopsBackgroundOutput(t *testing.T) {
	t.Parallel()
	runWithAndWithoutIsolation(t, `run_in_terminal 'set -m; stty tostop
		expect_status 127 TINE run main --rm -- missing-command </dev/null'`, "")
}
