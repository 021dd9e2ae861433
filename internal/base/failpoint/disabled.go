//go:build !failpoint

// Package failpoint injects crashes, pauses and deliberate bugs into builds with the failpoint tag.
// In every other build its functions are empty.
package failpoint

// Enabled reports whether the deliberate bug called name is switched on.
func Enabled(string) bool { return false }

// Reach marks a step at which a test may crash or pause the process.
func Reach(string) {}

// Pause does nothing without the failpoint tag.
func Pause(string) {}
