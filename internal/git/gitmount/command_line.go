package gitmount

import (
	"path"
	"slices"
	"strings"
)

// optionsWithValue are the options of git itself that take the next argument as their value.
var optionsWithValue = []string{
	"-C", "-c", "--attr-source", "--config-env", "--git-dir", "--namespace", "--shallow-file", "--super-prefix",
	"--work-tree",
}

func isGit(arguments []string) bool {
	return len(arguments) > 0 && strings.HasPrefix(path.Base(arguments[0]), "git")
}

// parseSubcommand returns the subcommand in git's command line and the arguments after it, or "" for another program.
// An alias runs its subcommand in a new process.
func parseSubcommand(arguments []string) (name string, following []string) {
	if !isGit(arguments) {
		return "", nil
	}
	// A versioned name, such as git-2.39, is git itself.
	if name, isDashed := strings.CutPrefix(path.Base(arguments[0]), "git-"); isDashed && name >= "a" {
		return name, arguments[1:]
	}
	for index := 1; index < len(arguments); index++ {
		if slices.Contains(optionsWithValue, arguments[index]) {
			index++
		} else if !strings.HasPrefix(arguments[index], "-") {
			return arguments[index], arguments[index+1:]
		}
	}
	return "", nil
}
