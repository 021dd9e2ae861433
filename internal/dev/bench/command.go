package bench

import (
	"bytes"
	"context"
	"fmt"
	"io"
	"os"
	"os/exec"
	"syscall"
	"time"
)

// maxErrorOutputLength bounds the part of a failed command's output that its error quotes.
const maxErrorOutputLength = 2000

// runCommand runs a program in directory and returns its standard output. The end of ctx kills its process group.
// The user's git configuration does not apply, so that figures are comparable between machines.
func runCommand(
	ctx context.Context, directory string, input io.Reader, program string, arguments ...string,
) ([]byte, error) {
	var output, errorOutput bytes.Buffer
	command := exec.CommandContext(ctx, program, arguments...)
	command.Dir = directory
	command.Stdin = input
	command.Stdout = &output
	command.Stderr = &errorOutput
	command.Env = append(command.Environ(), "GIT_CONFIG_NOSYSTEM=1", "GIT_CONFIG_GLOBAL="+os.DevNull)
	command.SysProcAttr = &syscall.SysProcAttr{Setpgid: true}
	command.Cancel = func() error { return syscall.Kill(-command.Process.Pid, syscall.SIGKILL) }
	command.WaitDelay = time.Second
	if err := command.Run(); err != nil {
		text := bytes.TrimSpace(append(output.Bytes(), errorOutput.Bytes()...))
		return nil, fmt.Errorf("%s %q: %w: %s", program, arguments, err, text[max(len(text)-maxErrorOutputLength, 0):])
	}
	return output.Bytes(), nil
}
