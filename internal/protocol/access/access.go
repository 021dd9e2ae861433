// Package access interprets the grant of a token, and carries it from a gateway through a host to the servers.
//
// Three parts enforce a grant, each where it has the facts:
//
//   - The gateway checks every name in a request against the patterns.
//   - A host checks the workspace of a mount that an id selects, and acts as the grant's uid.
//   - The catalog counts mounts and workspaces, and applies the patterns where it chooses the workspace itself: for a
//     digest, a listing, a selection and an event.
//
// A nil grant stands for a caller that has no token, to which none of this applies.
package access

import (
	"context"
	"encoding/base64"
	"net/http"
	"path"
	"slices"
	"strings"

	"google.golang.org/protobuf/proto"

	"github.com/nuvola-labs/tine/api/controlv1"
	"github.com/nuvola-labs/tine/internal/base/errcode"
	"github.com/nuvola-labs/tine/internal/base/lazyregexp"
	"github.com/nuvola-labs/tine/internal/protocol/naming"
)

// Header holds a controlv1.Grant in base64. Only connections with mutual TLS may carry it.
const Header = "Tine-Grant"

// TokenIDLength is the length of every token's id.
const TokenIDLength = 26

// Mode is a kind of access to a workspace.
type Mode string

// Write implies Read.
const (
	Read  Mode = "read"
	Write Mode = "write"
)

// ListPatterns returns the patterns of which a name must match one for mode.
func ListPatterns(grant *controlv1.Grant, mode Mode) []string {
	if mode == Write {
		return grant.GetWritePatterns()
	}
	return slices.Concat(grant.GetReadPatterns(), grant.GetWritePatterns())
}

// IsAllowed reports whether grant gives mode to the workspace name.
//
// A pattern that matches the name of a derived workspace says nothing of the right to its content, and every team's
// forks trust that content. So no token writes one, and a token reads one only if it may read all of its sources.
func IsAllowed(grant *controlv1.Grant, mode Mode, name string) bool {
	if grant == nil {
		return true
	}
	if trunk, isDerived := naming.ParseDerivedName(name); trunk != "" {
		return mode == Read && IsAllowed(grant, Read, trunk)
	} else if isDerived {
		return mode == Read && slices.Contains(ListPatterns(grant, Read), "*")
	}
	if MatchAny(grant.GetWritePatterns(), name) {
		return true
	}
	return mode == Read && MatchAny(grant.GetReadPatterns(), name)
}

// MatchAny reports whether name matches one of patterns.
func MatchAny(patterns []string, name string) bool {
	return slices.ContainsFunc(patterns, func(pattern string) bool {
		isMatch, _ := path.Match(pattern, name) // A malformed pattern matches nothing.
		return isMatch
	})
}

// Check is IsAllowed with an error, which does not depend on whether the workspace exists.
func Check(grant *controlv1.Grant, mode Mode, name string) error {
	if IsAllowed(grant, mode, name) {
		return nil
	}
	if _, isDerived := naming.ParseDerivedName(name); isDerived {
		return errcode.PermissionDenied.Errorf("the token may not %s workspace %.200q: hosts reserve such a name for "+
			"a detached import or an advance, and no pattern matches it", mode, name)
	}
	return errcode.PermissionDenied.Errorf("the token may not %s workspace %.200q; its patterns for that are %q",
		mode, name, ListPatterns(grant, mode))
}

var patternCharacters = lazyregexp.New(`^[A-Za-z0-9._*?\[\]^-]+$`)

// CheckPattern rejects a pattern of names that is malformed, or that would silently match nothing, such as a list.
func CheckPattern(pattern string, maxLength int) error {
	_, err := path.Match(pattern, "")
	if err != nil || len(pattern) > maxLength || !patternCharacters.MatchString(pattern) {
		return errcode.InvalidArgument.Errorf("pattern %.200q: expected one workspace name of at most %d bytes, in "+
			"which *, ?, [a-z] and [^a-z] match as in a shell; give more patterns separately", pattern, maxLength)
	}
	return nil
}

// GetLiteralPrefix returns the text with which every match of pattern starts.
func GetLiteralPrefix(pattern string) string {
	if index := strings.IndexAny(pattern, `*?[\`); index >= 0 {
		return pattern[:index]
	}
	return pattern
}

// ScopeRequestID returns the id under which hosts and servers record a token's request. Token ids have one length and
// no slash, so no two tokens share a result. It is a suffix because the catalog reads the time in a leading UUIDv7.
func ScopeRequestID(grant *controlv1.Grant, requestID string) string {
	return requestID + "/" + grant.GetTokenId()
}

// ParseTokenID returns the token id in a result of ScopeRequestID, and "" for a request id that cannot be one.
func ParseTokenID(requestID string) string {
	index := strings.LastIndexByte(requestID, '/')
	if index < 0 || len(requestID)-index-1 != TokenIDLength {
		return ""
	}
	return requestID[index+1:]
}

// WriteHeader adds grant to header, unless grant is nil.
func WriteHeader(header http.Header, grant *controlv1.Grant) error {
	if grant == nil {
		return nil
	}
	encoded, err := proto.Marshal(grant)
	header.Set(Header, base64.RawStdEncoding.EncodeToString(encoded))
	return err
}

// ReadHeader returns the grant in header, or nil if there is none.
func ReadHeader(header http.Header) (*controlv1.Grant, error) {
	text := header.Get(Header)
	if text == "" {
		return nil, nil
	}
	grant := &controlv1.Grant{}
	encoded, err := base64.RawStdEncoding.DecodeString(text)
	if err == nil {
		err = proto.Unmarshal(encoded, grant)
	}
	if err != nil {
		return nil, errcode.InvalidArgument.Errorf("header %s is malformed: %w", Header, err)
	}
	return grant, nil
}

type contextKey struct{}

// WithGrant returns a context whose calls act for the token of grant, which must not change afterwards.
func WithGrant(ctx context.Context, grant *controlv1.Grant) context.Context {
	return context.WithValue(ctx, contextKey{}, grant)
}

// GetGrant returns the grant of WithGrant, or nil.
func GetGrant(ctx context.Context) *controlv1.Grant {
	grant, _ := ctx.Value(contextKey{}).(*controlv1.Grant)
	return grant
}

// NewRevocationError returns the rejection of a call whose token has been revoked.
func NewRevocationError(tokenID string) error {
	return errcode.PermissionDenied.Errorf("token %s has been revoked", tokenID)
}
