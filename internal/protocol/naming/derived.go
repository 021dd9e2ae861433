package naming

import (
	"fmt"
	"strings"

	"github.com/nuvola-labs/tine/internal/base/lazyregexp"
	"github.com/nuvola-labs/tine/internal/protocol/limits"
)

// DetachedDigitCount digits of a commit are in the name of its workspace, so a ref needs as many to find it.
const DetachedDigitCount = 12

const detachedInfix = ".git."

var derivedSuffixPattern = lazyregexp.New(`\.(git\.[0-9a-f]{12}|advance\.[0-9a-f]{16})$`)

// FormatDetachedSuffix returns what follows the trunk's name in that of a detached import of commit.
func FormatDetachedSuffix(commit string) string { return detachedInfix + commit[:DetachedDigitCount] }

// FormatAdvanceSuffix returns what follows the checkout's name in that of an advance with the key digest.
func FormatAdvanceSuffix(digest []byte) string { return fmt.Sprintf(".advance.%x", digest[:8]) }

// ParseDerivedName reports whether name has one of those suffixes. trunk is the workspace to which all of its content
// belongs, or "" if the name does not tell: an advance also has its target's, and a long name has been truncated.
func ParseDerivedName(name string) (trunk string, isDerived bool) {
	if !strings.Contains(name, ".") { // This spares a listing the expression for most names.
		return "", false
	}
	match := derivedSuffixPattern.FindStringSubmatch(name)
	if match != nil && strings.HasPrefix(match[0], detachedInfix) && len(name) < limits.MaxNameLength {
		trunk = strings.TrimSuffix(name, match[0])
	}
	return trunk, match != nil
}
