package restorer

import (
	"fmt"

	"google.golang.org/protobuf/proto"

	"github.com/nuvola-labs/tine/api/controlv1"
	"github.com/nuvola-labs/tine/internal/base/errcode"
	"github.com/nuvola-labs/tine/internal/host/call"
	"github.com/nuvola-labs/tine/internal/host/checkpoint"
)

// ResolveRefOnce returns the checkpoint that ref meant to the first try of c that resolved it. The head of a workspace
// may have moved since, also by the save of that try.
func ResolveRefOnce(
	c *call.Call, ref string, resolve func(ref string) (*controlv1.Checkpoint, error),
) (*controlv1.Checkpoint, error) {
	if encoded := c.Request.GetResolution(); len(encoded) > 0 {
		earlier := &controlv1.Checkpoint{}
		if err := proto.Unmarshal(encoded, earlier); err != nil {
			return nil, err
		}
		target, err := resolve(checkpoint.FormatRef(earlier))
		if err == nil && !checkpoint.IsSame(target, earlier) {
			err = errcode.NotFound.Errorf("workspace %q has been deleted", earlier.GetWorkspace())
		}
		if err != nil {
			return nil, fmt.Errorf("an earlier try of this request id resolved %q to %s: %w",
				ref, checkpoint.FormatRef(earlier), err)
		}
		return target, nil
	}
	target, err := resolve(ref)
	if err != nil {
		return nil, err
	}
	encoded, err := proto.Marshal(&controlv1.Checkpoint{
		Workspace: target.GetWorkspace(), WorkspaceId: target.GetWorkspaceId(), Sequence: target.GetSequence(),
		Root: target.GetRoot(),
	})
	if err != nil {
		return nil, err
	}
	return target, c.Request.RecordResolution(encoded)
}
