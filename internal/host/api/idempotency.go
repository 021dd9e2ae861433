package api

import (
	"cmp"
	"context"
	"crypto/sha256"
	"encoding/binary"
	"slices"
	"strings"

	"connectrpc.com/connect"
	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/reflect/protoreflect"
	"google.golang.org/protobuf/types/dynamicpb"

	"github.com/nuvola-labs/tine/api/tinev1"
	"github.com/nuvola-labs/tine/internal/base/errcode"
	"github.com/nuvola-labs/tine/internal/host/call"
	"github.com/nuvola-labs/tine/internal/host/requestlog"
	"github.com/nuvola-labs/tine/internal/linux/caller"
	"github.com/nuvola-labs/tine/internal/protocol/naming"
)

const (
	requestIDField protoreflect.Name = "request_id"
	selectorField  protoreflect.Name = "mount"
	messageField   protoreflect.Name = "message"
)

// unboundFields are left out of a fingerprint, as are the request id and the fields that a Binding has apart.
// The names are full ones, because a field of the same name may change the effect of another call.
var unboundFields = []protoreflect.FullName{
	// A rejected unmount, which may have saved under its request id, advises this option.
	"tine.v1.UnmountRequest.discard_excluded",
	// Another process can repeat a call, in another environment.
	"tine.v1.ForkRequest.owner_pid", "tine.v1.ForkRequest.git_settings", "tine.v1.AdvanceRequest.git_settings",
	// This is only the start of the content, which no import binds.
	"tine.v1.UploadRequest.data",
}

// runOnce returns the response of an earlier call with c's request id, or else calls run and records its response.
func (i *interceptor) runOnce(
	ctx context.Context, c *call.Call, request connect.AnyRequest, run func() (connect.AnyResponse, error),
) (connect.AnyResponse, error) {
	if restore, isRestore := request.Any().(*tinev1.RestoreRequest); isRestore && strings.HasPrefix(restore.Ref, "@") {
		// The caller could not expand the ref, since the mount is gone.
		target, err := i.requests.FindTarget(c.RequestID)
		if err != nil {
			return nil, err
		}
		restore.Ref = target.Workspace + restore.Ref
	}
	if err := beginRequest(i.requests, c, request.Any().(proto.Message)); err != nil {
		return nil, err
	}
	if stored, isDone := c.Request.GetResponse(); isDone {
		response := dynamicpb.NewMessage(request.Spec().Schema.(protoreflect.MethodDescriptor).Output())
		if err := i.service.checkStoredResponse(ctx, c, response.Descriptor().FullName(), stored); err != nil {
			return nil, err
		}
		return connect.NewResponse(response), proto.UnmarshalOptions{DiscardUnknown: true}.Unmarshal(stored, response)
	}
	if _, isFork := request.Any().(*tinev1.ForkRequest); isFork && c.Request.IsRepeated() {
		if err := i.checkStartedRun(ctx, c); err != nil {
			return nil, err
		}
	}
	generation := i.service.getCatalogGeneration()
	c.MayHaveCommitted = c.Request.IsRepeated()
	response, err := run()
	if err != nil {
		forgetIfRejected(c, err)
		return nil, err
	}
	// A stored path would be wrong once the mount is gone. So a repeated fork or mount describes its mount anew,
	// or mounts its workspace again.
	mounted, hasMount := response.Any().(interface{ GetMount() *tinev1.Mount })
	if hasMount && mounted.GetMount().GetPath() != "" {
		return response, nil
	}
	encoded, err := encodeResponse(response.Any().(proto.Message), cmp.Or(generation, i.service.getCatalogGeneration()))
	if err == nil {
		err = c.Request.Finish(encoded)
	}
	if err != nil {
		i.service.Logger.Warn("cannot record the response of a call", "request_id", c.RequestID, "error", err)
	}
	// The call may have committed in a catalog that was replaced before it ended. A repetition tells what remains.
	if generation != 0 && generation < i.service.getCatalogGeneration() {
		if err := i.service.checkCallSurvived(ctx, c, response.Any().(proto.Message)); err != nil {
			return nil, errcode.OutcomeUnknown.Errorf(
				"the catalog was restored or recovered during the call; repeat it with the same request id: %s",
				err.Error())
		}
	}
	return response, nil
}

// beginRequest binds the request id of c to request, and sets c.Request.
func beginRequest(requests *requestlog.Log, c *call.Call, request proto.Message) error {
	binding, err := newBinding(request, c.Identity)
	if err == nil {
		c.Request, err = requests.Begin(c.RequestID, binding)
	}
	return err
}

// forgetIfRejected frees the request id of c if the call, which has failed with err, certainly had no effect.
func forgetIfRejected(c *call.Call, err error) {
	if !c.MayHaveCommitted && errcode.Classify(err) != errcode.OutcomeUnknown {
		c.Request.Forget()
	}
}

// checkStartedRun fails if a restore of the catalog has lost a fork in which `tine run` had started its command.
// The repetition would create the workspace again, and then not run the command.
func (i *interceptor) checkStartedRun(ctx context.Context, c *call.Call) error {
	isClaimed, err := i.requests.HasSucceeded(naming.GetRunClaimID(c.RequestID))
	if !isClaimed {
		return err
	}
	// The generation proves nothing here, since this call may be the first to reach a restored catalog.
	return i.service.checkCallSurvived(ctx, c, &tinev1.UpdateWorkspaceResponse{})
}

func newBinding(request proto.Message, identity caller.Identity) (requestlog.Binding, error) {
	binding := requestlog.Binding{UID: identity.UID}
	bound := proto.Clone(request).ProtoReflect()
	fields := bound.Descriptor().Fields()
	if field := fields.ByName(selectorField); field != nil {
		binding.Selector = bound.Get(field).String()
	}
	if field := fields.ByName(messageField); field != nil {
		binding.MessageHash = requestlog.HashMessage(bound.Get(field).String())
	}
	separateFields := []protoreflect.Name{requestIDField, selectorField, messageField}
	for field := range bound.Range {
		if slices.Contains(separateFields, field.Name()) || slices.Contains(unboundFields, field.FullName()) {
			bound.Clear(field)
		}
	}
	kind := []byte(bound.Descriptor().Name() + " ")
	encoded, err := proto.MarshalOptions{Deterministic: true}.MarshalAppend(kind, bound.Interface())
	digest := sha256.Sum256(encoded)
	binding.Fingerprint = binary.BigEndian.Uint64(digest[:])
	return binding, err
}
