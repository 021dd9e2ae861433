package exclude

import "strings"

// StagingPrefix and 32 hexadecimal digits name the directory in which a restore prepares its files.
const StagingPrefix = ".tine-restore-"

// IsStagingName reports whether name is that of a restore's directory.
func IsStagingName(name string) bool { return hasHexadecimalSuffix(name, StagingPrefix, 32) }

// RepositoryLockName is the symlink with which a restore keeps git out of a repository. Its target is a staging name.
const RepositoryLockName = "commondir"

// IsRepositoryLock reports whether a symlink is a restore's lock, which no checkpoint may have.
func IsRepositoryLock(name, target string) bool {
	return name == RepositoryLockName && IsStagingName(target)
}

// isTemporaryName also matches the incomplete files that a restore of release 0.1.0 may have left in a layer.
func isTemporaryName(name string) bool {
	return IsStagingName(name) || hasHexadecimalSuffix(name, ".tine-draft-", 24)
}

func hasHexadecimalSuffix(name, prefix string, digitCount int) bool {
	suffix, hasPrefix := strings.CutPrefix(name, prefix)
	return hasPrefix && len(suffix) == digitCount && strings.Trim(suffix, "0123456789abcdef") == ""
}
