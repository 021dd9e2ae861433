package traffic

import (
	"context"
	"errors"

	"github.com/nuvola-labs/tine/api/tinev1"
	"github.com/nuvola-labs/tine/client"
	"github.com/nuvola-labs/tine/test/fault/history"
)

// socketlessAgent has no control sockets, because only a mount without one reuses the objects of other workspaces.
const socketlessAgent = 3

func (r *recorder) getControlSocketPath(mountID string) string {
	return r.getMountPath(mountID) + ".sock"
}

// sendToControlSocket makes one try of o. While the daemon's own socket calls the mount writable, a control socket that
// does not reply leaves the outcome unknown. So an agent whose socket never returns does not finish.
//
// A control socket has request ids of its own, so on the daemon's socket a mutating call would be another request. It
// goes there only once the daemon has replied that it does not serve the mount.
func (r *recorder) sendToControlSocket(ctx context.Context, o *history.Operation) *history.Result {
	job := client.New(client.Config{Socket: r.getControlSocketPath(o.MountID), Timeout: callTimeout})
	defer job.Close()
	result := r.sendCall(ctx, job, o)
	if result.Code != client.Unavailable || o.Kind == history.ForeignLog {
		return result
	}
	status, err := r.client.GetStatus(ctx, &tinev1.GetStatusRequest{Mount: r.getMountPath(o.MountID)})
	if isMutatingCall(o.Kind) {
		if errors.Is(err, client.NotFound) || errors.Is(err, client.FailedPrecondition) {
			return r.sendCall(ctx, r.client, o)
		}
		return result
	}
	// After an error the mount is not known to be writable.
	if status.GetMount().GetState() != "writable" {
		return r.sendCall(ctx, r.client, o)
	}
	result.Code = client.OutcomeUnknown
	return result
}
