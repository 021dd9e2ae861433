package exclude

import "strings"

// A restore names its temporary files with one of these prefixes and TemporarySuffixLength hexadecimal digits.
const (
	DraftPrefix           = ".tine-draft-"
	SwapPrefix            = ".tine-swap-"
	TemporarySuffixLength = 24
)

// IsTemporaryName reports whether name is that of a restore's temporary file, which is excluded whatever the patterns are.
func IsTemporaryName(name string) bool {
	suffix, hasPrefix := strings.CutPrefix(name, DraftPrefix)
	if !hasPrefix {
		suffix, hasPrefix = strings.CutPrefix(name, SwapPrefix)
	}
	return hasPrefix && len(suffix) == TemporarySuffixLength && strings.Trim(suffix, "0123456789abcdef") == ""
}
