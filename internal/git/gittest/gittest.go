// Package gittest runs real git for tests.
package gittest

import (
	"bytes"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"
)

// NewestGitVariable names the environment variable that holds the path of the newest git release.
const NewestGitVariable = "TINE_TEST_NEWEST_GIT"

// Shell runs commands with one git release first on PATH, and with no user or system configuration.
type Shell struct {
	// Git is the program's path. The default is the one on PATH.
	Git string
	// Credential is the user, if it is not the test's.
	Credential  *syscall.Credential
	Environment []string
}

// RunWithEachGit runs test in parallel subtests, for the system's git and the newest release.
func RunWithEachGit(t *testing.T, test func(t *testing.T, shell Shell)) {
	newest := os.Getenv(NewestGitVariable)
	require.NotEmpty(t, newest, "set %s to the path of the newest git, as `make test` does", NewestGitVariable)
	for name, git := range map[string]string{"system": "", "newest": newest} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			test(t, Shell{Git: git})
		})
	}
}

// NewCommand returns a command that runs script in directory, and stops at its first failure.
func (s Shell) NewCommand(directory, script string) *exec.Cmd {
	path := os.Getenv("PATH")
	if s.Git != "" {
		path = filepath.Dir(s.Git) + ":" + path
	}
	command := exec.Command("sh", "-ec", script)
	command.Dir = directory
	command.SysProcAttr = &syscall.SysProcAttr{Credential: s.Credential}
	command.Env = append([]string{
		"PATH=" + path, "HOME=/nonexistent", "LC_ALL=C", "GIT_CONFIG_NOSYSTEM=1", "GIT_EDITOR=true",
		"GIT_AUTHOR_NAME=A", "GIT_AUTHOR_EMAIL=a@example.com", "GIT_AUTHOR_DATE=1700000000 +0000",
		"GIT_COMMITTER_NAME=A", "GIT_COMMITTER_EMAIL=a@example.com", "GIT_COMMITTER_DATE=1700000000 +0000",
	}, s.Environment...)
	return command
}

// Run fails the test unless script succeeds, and returns its standard output without the final newline.
func (s Shell) Run(t testing.TB, directory, script string) string {
	t.Helper()
	var errorOutput bytes.Buffer
	command := s.NewCommand(directory, script)
	command.Stderr = &errorOutput
	output, err := command.Output()
	require.NoError(t, err, "script:\n%s\noutput:\n%s%s", script, output, &errorOutput)
	return strings.TrimSuffix(string(output), "\n")
}

// CreateDirectory returns a temporary directory that other users can reach.
func CreateDirectory(t testing.TB) string {
	directory, err := os.MkdirTemp("", "tine-gittest-")
	require.NoError(t, err)
	t.Cleanup(func() { require.NoError(t, os.RemoveAll(directory)) })
	require.NoError(t, os.Chmod(directory, 0o755))
	return directory
}
