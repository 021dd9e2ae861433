//go:build !amd64

package pause

// RestartInterruptedCall does nothing where the result of a system call overwrites its first argument.
func RestartInterruptedCall(int) {}
