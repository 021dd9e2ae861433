package checkpoint

import (
	"bytes"
	"fmt"

	"github.com/nuvola-labs/tine/api/controlv1"
	"github.com/nuvola-labs/tine/internal/base/errcode"
	"github.com/nuvola-labs/tine/internal/format/tree"
	"github.com/nuvola-labs/tine/internal/protocol/naming"
)

// FormatRef returns NAME@SEQUENCE.
func FormatRef(checkpoint *controlv1.Checkpoint) string {
	return naming.FormatRef(checkpoint)
}

func getCheckpointID(checkpoint *controlv1.Checkpoint) *controlv1.CheckpointID {
	return &controlv1.CheckpointID{
		WorkspaceId: checkpoint.GetWorkspaceId(),
		Sequence:    checkpoint.GetSequence(),
		Epoch:       checkpoint.GetEpoch(),
	}
}

// IsSame compares the roots too, because a catalog that release 0.1.0 restored may reuse a sequence.
func IsSame(a, b *controlv1.Checkpoint) bool {
	return a.GetWorkspaceId() == b.GetWorkspaceId() && a.GetSequence() == b.GetSequence() &&
		bytes.Equal(a.GetRoot(), b.GetRoot())
}

// DecodeRoot returns the verified root of checkpoint, or nil if checkpoint is nil.
func DecodeRoot(checkpoint *controlv1.Checkpoint) (*tree.Entry, error) {
	if checkpoint == nil {
		return nil, nil
	}
	root, err := tree.DecodeRoot(checkpoint.GetRoot())
	if err != nil {
		return nil, fmt.Errorf("checkpoint %s: %w", FormatRef(checkpoint), err)
	}
	if digest := tree.HashRoot(root); !bytes.Equal(digest[:], checkpoint.GetDigest()) {
		return nil, errcode.Corrupt.Errorf(
			"checkpoint %s: its root has digest %s, expected %x", FormatRef(checkpoint), digest, checkpoint.GetDigest(),
		)
	}
	return &root, nil
}
