package peer

import (
	"context"

	"github.com/nuvola-labs/tine/internal/base/errcode"
	"github.com/nuvola-labs/tine/internal/format/pack"
	"github.com/nuvola-labs/tine/internal/host/read/peer/transport"
)

// CallCoordinator passes payload to Config.HandleCall of the coordinator of workspace, and returns the result.
// It makes one attempt, and fails with errcode.Unavailable if that host does not reply.
func (n *Node) CallCoordinator(ctx context.Context, workspace uint64, payload []byte) ([]byte, error) {
	ranked := n.membership.Load().rankOwners(getCoordinatorKey(workspace), 1, (*owner).isDead)
	if len(ranked) == 0 || ranked[0].link == nil {
		return n.config.HandleCall(ctx, payload), nil
	}
	return n.bindCall(ranked[0])(ctx, payload)
}

func (n *Node) bindCall(o *owner) CallFunc {
	return func(ctx context.Context, payload []byte) ([]byte, error) {
		reply := n.callOwner(ctx, o, transport.Request{
			Kind: transport.KindCall, Extent: pack.Extent{Length: transport.MaxPayloadSize}, Payload: payload,
		})
		if reply.Status != transport.StatusOK {
			return nil, errcode.Unavailable.Errorf("call the peer at %s: status %d", o.Address, reply.Status)
		}
		return reply.Data, nil
	}
}
