package scenario

import (
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"

	"github.com/nuvola-labs/tine/internal/dev/devcluster/devclustertest"
)

const (
	binariesVariable = "TINE_TEST_FAULT_BINARIES"
	modulePath       = "github.com/nuvola-labs/tine"
	// A run that dies while one of its disks is frozen would leave processes that cannot be killed.
	initScript = `ip link set lo up && "$@"
		status=$?
		findmnt -rn -t ext4 -o TARGET | grep -E '/fault[0-9]+/cluster/' | xargs -r -n 1 fsfreeze --unfreeze 2>/dev/null
		exit $status`
)

// EnterSandbox returns only in a process with private network, mount and PID namespaces, so that no rule, mount or
// process outlives it. Any other process builds tine and tine-fault from the present module, runs itself there,
// and exits.
func EnterSandbox() {
	if os.Getenv(binariesVariable) != "" {
		return
	}
	err := runInSandbox()
	if exit, hasExited := errors.AsType[*exec.ExitError](err); hasExited {
		os.Exit(max(exit.ExitCode(), 1))
	} else if err != nil {
		fmt.Fprintln(os.Stderr, "enter the fault suite's namespaces, which needs root:", err)
		os.Exit(1)
	}
	os.Exit(0)
}

func runInSandbox() error {
	directory, err := os.MkdirTemp("", "tine-fault-binaries")
	if err != nil {
		return err
	}
	defer func() { _ = os.RemoveAll(directory) }() // The status is that of the run.
	err = devclustertest.BuildPrograms(directory, modulePath+"/cmd/tine", modulePath+"/test/fault/cmd/tine-fault")
	if err != nil {
		return err
	}
	executable, err := os.Executable()
	if err != nil {
		return err
	}
	// The shell is the namespace's init process, and reaps the workers of killed hosts.
	arguments := []string{
		"--mount", "--propagation", "private", "--net", "--pid", "--kill-child", "--mount-proc",
		"bash", "-c", initScript, "init", executable,
	}
	command := exec.Command("unshare", append(arguments, os.Args[1:]...)...)
	command.Env = append(os.Environ(), binariesVariable+"="+directory, "PATH="+os.Getenv("PATH")+":/usr/sbin:/sbin")
	command.Stdout = os.Stdout
	command.Stderr = os.Stderr
	return command.Run()
}

// GetBinary returns the path of a program that EnterSandbox built.
func GetBinary(name string) string { return filepath.Join(os.Getenv(binariesVariable), name) }
