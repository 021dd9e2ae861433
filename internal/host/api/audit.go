package api

import (
	"context"
	"path"

	"connectrpc.com/connect"
	"google.golang.org/protobuf/proto"

	"github.com/nuvola-labs/tine/internal/linux/caller"
	"github.com/nuvola-labs/tine/internal/protocol/access"
	"github.com/nuvola-labs/tine/internal/protocol/audit"
)

func describeCaller(ctx context.Context) audit.Caller {
	grant := access.GetGrant(ctx)
	described := audit.Caller{TokenID: grant.GetTokenId(), TokenName: grant.GetTokenName()}
	described.Address, _ = ctx.Value(gatewayKey{}).(string)
	if peer, isLocal := ctx.Value(connectionKey{}).(caller.Peer); isLocal {
		described.UID = &peer.Identity.UID
		described.PID = peer.ProcessID
	}
	return described
}

// recordAudit logs a call if it is a change or was denied. request and response may be nil.
func (i *interceptor) recordAudit(ctx context.Context, spec connect.Spec, request, response any, err error) {
	record := audit.Call{Method: path.Base(spec.Procedure), Caller: describeCaller(ctx), Err: err}
	record.Caller.ControlSocket = i.jobWorkspace
	record.Request, _ = request.(proto.Message)
	record.Response, _ = response.(proto.Message)
	i.service.Audit.RecordIfAudited(record)
}
