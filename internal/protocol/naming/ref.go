// Package naming parses and forms the names that hosts, clients and servers share: refs, mount ids and request ids.
package naming

import (
	"cmp"
	"crypto/sha256"
	"encoding/hex"
	"strconv"
	"strings"

	"github.com/nuvola-labs/tine/api/controlv1"
	"github.com/nuvola-labs/tine/internal/base/errcode"
	"github.com/nuvola-labs/tine/internal/base/lazyregexp"
	"github.com/nuvola-labs/tine/internal/protocol/limits"
)

const refForms = "NAME, NAME@SEQUENCE, NAME@start, NAME@git:COMMIT or sha256:HEX"

var commitPrefixPattern = lazyregexp.New(`^[0-9A-Fa-f]{4,64}$`)

// Ref names a checkpoint: by Digest alone, or by Name with at most one of Sequence, IsStart and GitCommit.
type Ref struct {
	Name     string
	Sequence *uint64
	// IsStart selects the first checkpoint, whatever its sequence is.
	IsStart bool
	// GitCommit is a prefix of a commit id, in lowercase.
	GitCommit string
	Digest    []byte
}

// ParseRef parses NAME, NAME@SEQUENCE, NAME@start, NAME@git:COMMIT or sha256:HEX.
func ParseRef(text string) (Ref, error) {
	if text == "" {
		return Ref{}, errcode.InvalidArgument.Errorf("ref is empty: expected %s", refForms)
	}
	if digits, isDigest := strings.CutPrefix(text, "sha256:"); isDigest {
		digest, err := hex.DecodeString(digits)
		if err != nil || len(digest) != sha256.Size {
			return Ref{}, errcode.InvalidArgument.Errorf(
				"ref %.200q: expected 64 hexadecimal digits after sha256:", text,
			)
		}
		return Ref{Digest: digest}, nil
	}
	name, version, hasVersion := strings.Cut(text, "@")
	if err := limits.CheckName(name); err != nil || !hasVersion {
		return Ref{Name: name}, err
	}
	if commit, isCommit := strings.CutPrefix(version, "git:"); isCommit {
		if !commitPrefixPattern.MatchString(commit) {
			return Ref{}, errcode.InvalidArgument.Errorf(
				"ref %.200q: expected 4 to 64 hexadecimal digits after git:", text,
			)
		}
		return Ref{Name: name, GitCommit: strings.ToLower(commit)}, nil
	}
	if version == "start" {
		return Ref{Name: name, IsStart: true}, nil
	}
	sequence, err := strconv.ParseUint(version, 10, 64)
	if err != nil {
		return Ref{}, errcode.InvalidArgument.Errorf("ref %.200q: expected %s", text, refForms)
	}
	return Ref{Name: name, Sequence: &sequence}, nil
}

func (r Ref) String() string {
	switch {
	case r.Digest != nil:
		return "sha256:" + hex.EncodeToString(r.Digest)
	case r.GitCommit != "":
		return r.Name + "@git:" + r.GitCommit
	case r.IsStart:
		return r.Name + "@start"
	case r.Sequence != nil:
		return r.Name + "@" + strconv.FormatUint(*r.Sequence, 10)
	default:
		return r.Name
	}
}

// FormatRef returns the NAME@SEQUENCE of checkpoint.
func FormatRef(checkpoint *controlv1.Checkpoint) string {
	return Ref{Name: checkpoint.GetWorkspace(), Sequence: new(checkpoint.GetSequence())}.String()
}

// GetCommit returns the commit that checkpoint was imported from or advanced to, or "".
func GetCommit(checkpoint *controlv1.Checkpoint) string {
	return cmp.Or(checkpoint.GetGitCommit(), checkpoint.GetCheckoutCommit())
}

// DerivedFromLabel marks a workspace that a host has computed from another, which it names.
const DerivedFromLabel = "tine/derived-from"

// GetAuthorName returns the name after which the forks of a digest with that author are named.
func GetAuthorName(author *controlv1.SnapshotAuthor) string {
	return cmp.Or(author.GetWorkspace(), "snapshot")
}
