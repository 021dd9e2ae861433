package exclude

import "strings"

// A restore names its temporary files with one of these prefixes and TemporarySuffixLength hexadecimal digits.
const (
	DraftPrefix           = ".tine-draft-"
	SwapPrefix            = ".tine-swap-"
	TemporarySuffixLength = 24
)

// IsDraftName reports whether name is that of a file which a restore is writing. It is excluded whatever the patterns are.
func IsDraftName(name string) bool { return isTemporaryName(name, DraftPrefix) }

// IsSwapName reports whether name is that of a file which a restore is exchanging. It may hold a job's write, so no
// pattern excludes it from a mount's checkpoints.
func IsSwapName(name string) bool { return isTemporaryName(name, SwapPrefix) }

func isTemporaryName(name, prefix string) bool {
	suffix, hasPrefix := strings.CutPrefix(name, prefix)
	return hasPrefix && len(suffix) == TemporarySuffixLength && strings.Trim(suffix, "0123456789abcdef") == ""
}
