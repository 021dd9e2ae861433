// Package namespacetest keeps the mounts of a test binary from those of the others, which run beside it.
package namespacetest

import (
	"errors"
	"fmt"
	"os"
	"os/exec"
	"runtime"
	"syscall"
	"testing"
)

const namespaceVariable = "TINE_TEST_MOUNT_NAMESPACE"

// RunInMountNamespace runs the tests in a child process with private mounts, and returns its exit status.
func RunInMountNamespace(m *testing.M) int {
	if os.Getenv(namespaceVariable) != "" {
		return m.Run()
	}
	runtime.LockOSThread() // Pdeathsig follows the thread.
	command := exec.Command(os.Args[0], os.Args[1:]...)
	command.Env = append(os.Environ(), namespaceVariable+"=1")
	command.Stdin = os.Stdin
	command.Stdout = os.Stdout
	command.Stderr = os.Stderr
	command.SysProcAttr = &syscall.SysProcAttr{Unshareflags: syscall.CLONE_NEWNS, Pdeathsig: syscall.SIGKILL}
	if err := command.Run(); err != nil {
		if exitError := new(exec.ExitError); !errors.As(err, &exitError) {
			fmt.Fprintf(os.Stderr, "these tests mount filesystems and need root: %v\n", err)
		}
		return 1
	}
	return 0
}
