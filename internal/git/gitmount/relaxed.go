package gitmount

import (
	"crypto/rand"
	"crypto/sha256"
	"fmt"
	"maps"
	"slices"
	"strings"

	"github.com/prometheus/procfs"

	"github.com/nuvola-labs/tine/internal/base/lazyregexp"
	"github.com/nuvola-labs/tine/internal/git/gitconfig"
)

// A git is relaxed if it has a setting under which a change goes unnoticed, such as core.fileMode=false. It records
// that result in the index, and no git looks at the file again unless the fsmonitor reports it. So its token carries
// a signature of those settings, and the changes since such a token are known only to a git with the same signature.
const signatureSeparator = "~"

var (
	// These match a variable through which `git -c` and its equivalents name such a setting, or another file.
	relaxedVariable = lazyregexp.New(
		`^GIT_CONFIG_(PARAMETERS|KEY_\d+)=(?is:.*core\.(filemode|symlinks|trustctime|checkstat|ignorecase))`)
	includeVariable = lazyregexp.New(`^GIT_CONFIG_(PARAMETERS|KEY_\d+)=(?is:.*include(if\..*)?\.path)`)
)

// computeSignature returns "" if the git that runs hook is not relaxed. If its settings are uncertain, the result is
// one that no other call returns.
func (a *attachment) computeSignature(hook procfs.Proc) string {
	config, err := a.readJobConfig(hook)
	if err != nil || slices.ContainsFunc(config.variables, includeVariable.MatchString) {
		return rand.Text()
	}
	relaxedKeys := map[string]bool{}
	isUncertain := false
	for _, setting := range config.settings {
		switch {
		case setting.isConditional:
			isUncertain = isUncertain || relaxedKeys[setting.Key] != isRelaxed(setting.Variable)
		case isRelaxed(setting.Variable):
			relaxedKeys[setting.Key] = true
		default:
			delete(relaxedKeys, setting.Key)
		}
	}
	if isUncertain {
		return rand.Text()
	}
	inputs := slices.Sorted(maps.Keys(relaxedKeys))
	if len(inputs) == 0 && !slices.ContainsFunc(config.variables, relaxedVariable.MatchString) {
		return ""
	}
	// GIT_EXEC_PATH stands for the build of git, which selects the system's file.
	for _, variable := range config.variables {
		if strings.HasPrefix(variable, "GIT_CONFIG_") || strings.HasPrefix(variable, "GIT_EXEC_PATH=") {
			inputs = append(inputs, variable)
		}
	}
	slices.Sort(inputs)
	return fmt.Sprintf("%.8x", sha256.Sum256([]byte(strings.Join(inputs, "\x00"))))
}

func isRelaxed(variable gitconfig.Variable) bool {
	switch variable.Key {
	case "core.filemode", "core.symlinks", "core.trustctime":
		return gitconfig.IsFalse(variable.Value)
	case "core.ignorecase":
		return !gitconfig.IsFalse(variable.Value)
	default:
		return variable.Key == "core.checkstat" && strings.EqualFold(variable.Value, "minimal")
	}
}

// addSignature precedes addSubmounts.
func addSignature(token, signature string) string {
	if signature == "" {
		return token
	}
	return token + signatureSeparator + signature
}

// parseToken is the inverse of addSignature and addSubmounts.
func parseToken(token string) (plainToken, signature string, submounts []string) {
	token, submounts = cutSubmounts(token)
	plainToken, signature, _ = strings.Cut(token, signatureSeparator)
	return plainToken, signature, submounts
}
