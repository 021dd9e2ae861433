package gitmount

import (
	"bytes"
	"fmt"
	"io"
	"os"
	"slices"
	"strconv"

	"github.com/nuvola-labs/tine/internal/base/lazyregexp"
)

// Before 2.43, git compares a tree with the worktree (check_removed in diff-lib.c) by an uninitialized struct stat for
// each entry that the fsmonitor has declared unchanged. In about one run of 16 that looks like a directory, and every
// file is reported as deleted. Those commands get trivialReply. They then call lstat, as in any clone.
const (
	firstFixedMinorVersion = 43
	maxExecutableSize      = 64 << 20
)

var (
	// treeDiffCommands make that comparison without refreshing the index first, unlike stash, checkout and describe.
	treeDiffCommands = []string{"diff", "diff-index", "submodule--helper"}
	// formatOption matches options of `git diff` that name no revision.
	formatOption = lazyregexp.New(`^(-[pszwbM]|-U\d+|--(binary|check|exit-code|patch|quiet|raw|summary|` +
		`name-(only|status)|(num|short)stat|no-(color|ext-diff|prefix|renames|textconv)|` +
		`(color|diff-filter|ignore-submodules|stat|unified)(=.*)?))$`)
	// userAgent is a string constant in git's executable.
	userAgent = lazyregexp.New(`^git/(\d+)\.(\d+)\.`)
)

// mayDiffTree reports whether a command line may compare a tree with the worktree. If in doubt, it says so.
func mayDiffTree(arguments []string) bool {
	if !isGit(arguments) {
		return true
	}
	subcommand, following := parseSubcommand(arguments)
	if subcommand != "diff" {
		return slices.Contains(treeDiffCommands, subcommand)
	}
	// With no revision, `git diff` compares the index with the worktree.
	for _, word := range following {
		if word == "--" {
			break
		} else if !formatOption.MatchString(word) {
			return true
		}
	}
	return false
}

// hasTreeDiffBug reports whether the process may be a git that gives a wrong result if its hook succeeds.
func hasTreeDiffBug(processID int, arguments []string) bool {
	if !mayDiffTree(arguments) {
		return false
	}
	// The daemon never runs a job's git, and `git --version` in the hook could be another one than the hook's parent.
	executable, err := os.Open(fmt.Sprintf("/proc/%d/exe", processID))
	if err != nil {
		return true
	}
	defer closeFile(executable)
	return !isFixedRelease(io.LimitReader(executable, maxExecutableSize))
}

// isFixedRelease reports whether executable holds the user agent of git 2.43 or later.
func isFixedRelease(executable io.Reader) bool {
	const overlap = 32
	buffer := make([]byte, 256<<10)
	for {
		length, err := io.ReadFull(executable, buffer[overlap:])
		for rest := buffer[:overlap+length]; len(rest) > 0; rest = rest[1:] {
			start := bytes.Index(rest, []byte("git/"))
			if start < 0 {
				break
			}
			rest = rest[start:]
			if match := userAgent.FindSubmatch(rest[:min(len(rest), overlap)]); match != nil {
				major, _ := strconv.Atoi(string(match[1]))
				minor, _ := strconv.Atoi(string(match[2]))
				return major > 2 || (major == 2 && minor >= firstFixedMinorVersion)
			}
		}
		if err != nil {
			return false
		}
		copy(buffer, buffer[len(buffer)-overlap:])
	}
}
