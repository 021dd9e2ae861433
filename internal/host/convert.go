package host

import (
	"bytes"
	"cmp"
	"encoding/hex"
	"fmt"
	"strings"
	"unicode/utf8"

	"github.com/nuvola-labs/tine/api/controlv1"
	"github.com/nuvola-labs/tine/api/tinev1"
	"github.com/nuvola-labs/tine/internal/errcode"
	"github.com/nuvola-labs/tine/internal/exclude"
	"github.com/nuvola-labs/tine/internal/object"
	"github.com/nuvola-labs/tine/internal/snapshot"
	"github.com/nuvola-labs/tine/internal/tree"
)

// omitZero returns nil for the zero value, which leaves an optional field absent.
func omitZero[T comparable](value T) *T {
	if value == *new(T) {
		return nil
	}
	return &value
}

func convertCheckpoint(checkpoint *controlv1.Checkpoint) *tinev1.Checkpoint {
	if checkpoint == nil {
		return nil
	}
	return &tinev1.Checkpoint{
		Workspace: checkpoint.GetWorkspace(), Sequence: checkpoint.GetSequence(), Digest: object.DigestPrefix + hex.EncodeToString(checkpoint.GetDigest()),
		Epoch: checkpoint.GetEpoch(), CreatedAt: checkpoint.GetCreatedAt(), Message: checkpoint.GetMessage(),
		GitCommit: omitZero(checkpoint.GetGitCommit()), ForkedFrom: omitZero(checkpoint.GetForkedFrom()),
	}
}

func convertWorkspace(workspace *controlv1.Workspace) *tinev1.Workspace {
	options := workspace.GetOptions()
	return &tinev1.Workspace{
		Name: workspace.GetName(), Head: convertCheckpoint(workspace.GetHead()), CreatedAt: workspace.GetCreatedAt(),
		Holder: omitZero(workspace.GetHolder().GetHostName()), Labels: options.GetLabels(), KeepLast: omitZero(options.GetKeepLast()),
		Ttl: options.GetTtl(), Exclude: options.GetExcludePatterns(), Protected: options.GetProtect(),
	}
}

// convertOptions also checks the exclude patterns, which the control service stores without parsing.
func convertOptions(options *tinev1.WorkspaceOptions) (*controlv1.WorkspaceOptions, error) {
	_, err := exclude.Compile(options.GetExclude())
	return &controlv1.WorkspaceOptions{
		Labels: options.GetLabels(), KeepLast: options.GetKeepLast(), Ttl: options.GetTtl(), ExcludePatterns: options.GetExclude(),
	}, err
}

func convertChanges(changes []snapshot.PathChange) []*tinev1.Change {
	converted := make([]*tinev1.Change, len(changes))
	for index, change := range changes {
		converted[index] = &tinev1.Change{Path: cmp.Or(strings.ToValidUTF8(change.Path, "\uFFFD"), "."), Kind: string(change.Kind)}
		if !utf8.ValidString(change.Path) {
			converted[index].PathBytes = []byte(change.Path)
		}
	}
	return converted
}

func formatRef(checkpoint *controlv1.Checkpoint) string {
	return fmt.Sprintf("%s@%d", checkpoint.GetWorkspace(), checkpoint.GetSequence())
}

func getCheckpointID(checkpoint *controlv1.Checkpoint) *controlv1.CheckpointID {
	return &controlv1.CheckpointID{WorkspaceId: checkpoint.GetWorkspaceId(), Sequence: checkpoint.GetSequence(), Epoch: checkpoint.GetEpoch()}
}

// isSameCheckpoint compares the roots too, because a restored catalog may reuse a sequence.
func isSameCheckpoint(a, b *controlv1.Checkpoint) bool {
	return a.GetWorkspaceId() == b.GetWorkspaceId() && a.GetSequence() == b.GetSequence() && bytes.Equal(a.GetRoot(), b.GetRoot())
}

// decodeRoot returns the verified root of checkpoint, or nil if checkpoint is nil.
func decodeRoot(checkpoint *controlv1.Checkpoint) (*tree.Entry, error) {
	if checkpoint == nil {
		return nil, nil
	}
	root, err := tree.DecodeRoot(checkpoint.GetRoot())
	if err != nil {
		return nil, fmt.Errorf("checkpoint %s: %w", formatRef(checkpoint), err)
	}
	if digest := tree.HashRoot(root); !bytes.Equal(digest[:], checkpoint.GetDigest()) {
		return nil, errcode.Corrupt.Errorf("checkpoint %s: its root has digest %s, expected %x", formatRef(checkpoint), digest, checkpoint.GetDigest())
	}
	return &root, nil
}
