package gitrepo

import (
	"io/fs"
	"maps"
	"path"
	"slices"
	"strings"

	"github.com/nuvola-labs/tine/internal/base/errcode"
	"github.com/nuvola-labs/tine/internal/git/gitconfig"
)

// maxConfigFileCount bounds the configuration files of a checkout, which can include each other.
const maxConfigFileCount = 32

// knownExtensions change nothing that an advance reads or writes.
var knownExtensions = []string{
	"noop", "noop-v1", "objectformat", "partialclone", "preciousobjects", "relativeworktrees", "worktreeconfig",
}

// checkConfig sets a.config.
func (a *advance) checkConfig() error {
	reader := configReader{advance: a}
	for _, filePath := range []string{".git/config", ".git/config.worktree"} {
		if err := reader.readFile(filePath); err != nil {
			return err
		}
	}
	own := reader.variables
	a.config = slices.Concat(listVariables(a.Settings.Defaults), own, listVariables(a.Settings.Overrides))
	patterns, err := a.checkout.findEntry(a.ctx, "info/sparse-checkout")
	if err != nil {
		return err
	}
	// Without patterns, git ignores core.sparseCheckout.
	isOverridden := map[string]bool{"core.sparsecheckout": patterns == nil}
	for _, variable := range slices.Backward(a.config) {
		switch {
		case isOverridden[variable.Key] || isSupportedSetting(variable):
		case slices.Contains(own, variable):
			return newUnsupportedStateError(variable.Key + "=" + variable.Value)
		default:
			return errcode.FailedPrecondition.Errorf("an advance does not support %.300q of your git configuration; "+
				"override that in the repository with `git config`, or move the checkout with git",
				variable.Key+"="+variable.Value)
		}
		isOverridden[variable.Key] = true
	}
	return nil
}

func listVariables(values map[string]string) (variables gitconfig.File) {
	for _, key := range slices.Sorted(maps.Keys(values)) {
		variables = append(variables, gitconfig.Variable{Key: key, Value: values[key]})
	}
	return variables
}

// configReader collects the variables of a checkout's configuration.
type configReader struct {
	*advance
	budget    gitconfig.Budget
	fileCount int
	variables gitconfig.File
}

// readFile adds the variables of the checkout's file at filePath, and of those that it includes from the checkout.
// Only the caller can resolve another include.
func (r *configReader) readFile(filePath string) error {
	if r.fileCount++; r.fileCount > maxConfigFileCount {
		return errcode.LimitExceeded.Errorf("the repository includes over %d configuration files", maxConfigFileCount)
	}
	text, err := r.checkout.readLimitedFile(r.ctx, filePath, gitconfig.MaxFileSize)
	if err != nil {
		return err
	}
	return r.budget.VisitVariables(text, func(variable gitconfig.Variable) error {
		r.variables = append(r.variables, variable)
		includedPath := path.Join(path.Dir(filePath), variable.Value)
		if variable.Key != "include.path" || path.IsAbs(variable.Value) || strings.HasPrefix(variable.Value, "~") ||
			!fs.ValidPath(includedPath) {
			return nil
		}
		return r.readFile(includedPath)
	})
}

func isSupportedSetting(variable gitconfig.Variable) bool {
	value := strings.ToLower(variable.Value)
	switch variable.Key {
	case "core.repositoryformatversion":
		return value == "0" || value == "1"
	case "extensions.refstorage":
		return value == "files"
	case "core.bare", "core.sparsecheckout":
		return gitconfig.IsFalse(value)
	case "core.autocrlf":
		return gitconfig.IsFalse(value) || value == "input"
	case "core.eol":
		return value != "crlf"
	case "core.symlinks":
		return !gitconfig.IsFalse(value)
	case "core.worktree", "core.attributesfile", "attr.tree":
		return false
	}
	extension, isExtension := strings.CutPrefix(variable.Key, "extensions.")
	return !isExtension || slices.Contains(knownExtensions, extension)
}
