package gitrepo

import (
	"net/url"
	"path/filepath"
	"slices"
	"strings"

	"github.com/nuvola-labs/tine/internal/base/lazyregexp"
)

// droppedOrigin is an address that removeCredentials rejects.
const droppedOrigin = "ext::"

var (
	// scpAddress matches [user@]host:path. An "@" in the path can be the end of a password.
	scpAddress    = lazyregexp.New(`^([^@:/\s]+@)?(\w[^@:/\s]*|\[([\w.-]+@)?[\w.:%-]+\]):[^@[:cntrl:]]*$`)
	helperAddress = lazyregexp.New(`(?s)^([A-Za-z0-9][A-Za-z0-9+.-]*)::(.*)$`)
	// relativePath has no colon before its first slash, as git requires of a path.
	relativePath = lazyregexp.New(`^[^:/@]+(/[^@]*)?$`)
)

// chooseOrigin returns the origin for an import of the repository at sourcePath, whose own origin is address.
// It returns "" if address may hold a secret. sourcePath is no substitute for it: a push would succeed, and not reach
// the server.
func chooseOrigin(address, sourcePath string) string {
	if address == "" || relativePath.MatchString(address) {
		return filepath.Join(sourcePath, address)
	}
	return removeCredentials(address)
}

// removeCredentials returns address without the parts that can hold a secret, or "" if its form is unknown.
func removeCredentials(address string) string {
	if match := helperAddress.FindStringSubmatch(address); match != nil {
		// The address of ext is a command line.
		if match[1] == "ext" || !strings.Contains(match[2], "://") || helperAddress.MatchString(match[2]) {
			return ""
		}
		if inner := removeCredentials(match[2]); inner != "" {
			return match[1] + "::" + inner
		}
		return ""
	}
	if !strings.Contains(address, "://") {
		if scpAddress.MatchString(address) || filepath.IsAbs(address) {
			return address
		}
		return ""
	}
	parsed, err := url.Parse(address)
	// An "@" in the path can be the end of a password that has a slash in it.
	if err != nil || slices.Contains([]string{"", "ext"}, parsed.Scheme) ||
		strings.Contains(parsed.Path+parsed.RawQuery+parsed.Fragment, "@") || parsed.Path == "" {
		return ""
	}
	cleaned := url.URL{Scheme: parsed.Scheme, Host: parsed.Host, Path: parsed.Path, RawPath: parsed.RawPath}
	// An SSH user is an account. An HTTP user is often a token.
	if slices.Contains([]string{"ssh", "git+ssh", "ssh+git"}, parsed.Scheme) && parsed.User != nil {
		cleaned.User = url.User(parsed.User.Username())
	}
	return cleaned.String()
}
