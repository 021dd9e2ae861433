//go:build failpoint

// Package failpoint injects crashes, pauses and deliberate bugs into builds with the failpoint tag.
//
// The environment variable TINE_FAILPOINT_DIR names a directory, and files in it control the process:
//
//	NAME        switches on the deliberate bug NAME
//	NAME.crash  kills the next process that reaches the step NAME, which removes the file first
//	NAME.pause  blocks the step NAME while the file exists, and creates NAME.reached
//	NAME.race   makes the step NAME run a data race, to show that tests notice one
package failpoint

import (
	"os"
	"path/filepath"
	"sync"
	"syscall"
	"time"
)

const pollInterval = 5 * time.Millisecond

func getControlPath(name string) string {
	directory := os.Getenv("TINE_FAILPOINT_DIR")
	if directory == "" {
		return ""
	}
	return filepath.Join(directory, name)
}

// Enabled reports whether the deliberate bug called name is switched on.
func Enabled(name string) bool {
	_, err := os.Stat(getControlPath(name))
	return err == nil
}

// Reach marks a step at which a test may crash or pause the process.
func Reach(name string) {
	Pause(name)
	if Enabled(name + ".race") {
		runDataRace()
	}
	if os.Remove(getControlPath(name+".crash")) == nil {
		_ = syscall.Kill(os.Getpid(), syscall.SIGKILL) // A process may always signal itself.
		select {}
	}
}

// Pause marks a point at which a test may only pause the process, because it is no step of an operation.
func Pause(name string) {
	if Enabled(name + ".pause") {
		_ = os.WriteFile(getControlPath(name+".reached"), nil, 0o600) // The test times out if this fails.
		for Enabled(name + ".pause") {
			time.Sleep(pollInterval)
		}
	}
}

func runDataRace() {
	var count int
	var group sync.WaitGroup
	group.Go(func() { count++ })
	count++
	group.Wait()
}
