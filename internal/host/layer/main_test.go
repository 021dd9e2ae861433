package layer

import (
	"errors"
	"fmt"
	"os"
	"os/exec"
	"syscall"
	"testing"
)

const (
	namespaceVariable = "TINE_LAYER_TEST_NAMESPACE"
	childVariable     = "TINE_LAYER_TEST_CHILD"
)

// childPrograms are what the test binary runs instead of tests when childVariable names one.
var childPrograms = map[string]func(arguments []string) error{}

// TestMain runs the tests in a private mount namespace. Its end removes every mount, and with them every volume and
// loop device, even after a panic. No other process can inherit a mount and keep it busy, either.
func TestMain(m *testing.M) {
	if name := os.Getenv(childVariable); name != "" {
		if err := childPrograms[name](os.Args[1:]); err != nil {
			fmt.Fprintln(os.Stderr, name+":", err)
			os.Exit(1)
		}
		return
	}
	if os.Getenv(namespaceVariable) != "" {
		syscall.Umask(0o022)
		os.Exit(m.Run())
	}
	command := exec.Command("/proc/self/exe", os.Args[1:]...)
	command.Env = append(os.Environ(), namespaceVariable+"=1")
	command.Stdout = os.Stdout
	command.Stderr = os.Stderr
	command.SysProcAttr = &syscall.SysProcAttr{Unshareflags: syscall.CLONE_NEWNS, Pdeathsig: syscall.SIGKILL}
	var exitErr *exec.ExitError
	if err := command.Run(); errors.As(err, &exitErr) {
		os.Exit(exitErr.ExitCode())
	} else if err != nil {
		fmt.Fprintln(os.Stderr, "these tests need root, to create a mount namespace:", err)
		os.Exit(1)
	}
}
