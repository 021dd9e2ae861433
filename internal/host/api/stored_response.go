package api

import (
	"bytes"
	"context"
	"errors"
	"fmt"

	"google.golang.org/protobuf/encoding/protowire"
	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/reflect/protoreflect"
	"google.golang.org/protobuf/reflect/protoregistry"

	"github.com/nuvola-labs/tine/api/controlv1"
	"github.com/nuvola-labs/tine/api/tinev1"
	"github.com/nuvola-labs/tine/internal/base/errcode"
	"github.com/nuvola-labs/tine/internal/host/call"
)

// generationField is an extra field of a stored response, with the catalog's generation at the time of its call.
// Release 0.2.0 wrote none, so its responses may be of any generation.
const (
	generationField protowire.Number = 2047
	firstGeneration uint64           = 1
)

func (s *Service) getCatalogGeneration() uint64 {
	return s.Catalog.Control.GetCatalogVersion().Generation
}

func encodeResponse(response proto.Message, generation uint64) ([]byte, error) {
	prefix := protowire.AppendTag(nil, generationField, protowire.VarintType)
	prefix = protowire.AppendVarint(prefix, max(generation, firstGeneration))
	return proto.MarshalOptions{}.MarshalAppend(prefix, response)
}

// checkStoredResponse fails if a restore or recovery of the catalog may have undone the call whose response, of the
// type name, is stored.
func (s *Service) checkStoredResponse(
	ctx context.Context, c *call.Call, name protoreflect.FullName, stored []byte,
) error {
	generation := firstGeneration
	rest, hasGeneration := bytes.CutPrefix(stored, protowire.AppendTag(nil, generationField, 0))
	if hasGeneration {
		generation, _ = protowire.ConsumeVarint(rest) // Unmarshal reports a malformed number.
	}
	messageType, err := protoregistry.GlobalTypes.FindMessageByName(name)
	if err != nil {
		return err
	}
	response := messageType.New().Interface()
	err = proto.Unmarshal(stored, response)
	if err != nil || generation >= s.getCatalogGeneration() {
		return err
	}
	err = s.checkCallSurvived(ctx, c, response)
	// A call that came after the last restore may have left no trace either: it changed nothing, or was trimmed since.
	if !hasGeneration && err != nil {
		return errcode.OutcomeUnknown.Errorf("an earlier release ran request %q, and a restore or recovery of the "+
			"catalog may have lost its result; check `tine log`, and use a new request id", c.RequestID)
	}
	return err
}

// checkCallSurvived returns nil if the present catalog has what response acknowledges.
func (s *Service) checkCallSurvived(ctx context.Context, c *call.Call, response proto.Message) error {
	var saved *tinev1.Checkpoint
	switch response := response.(type) {
	case *tinev1.ExportResponse:
		return nil
	case *tinev1.DeleteResponse, *tinev1.UpdateWorkspaceResponse:
		saved = &tinev1.Checkpoint{}
	case interface{ GetMount() *tinev1.Mount }:
		saved = response.GetMount().GetCheckpoint()
	case interface{ GetCheckpoint() *tinev1.Checkpoint }:
		saved = response.GetCheckpoint()
	}
	if saved == nil {
		return nil
	}
	var err error = errcode.NotFound
	if saved.GetWorkspace() != "" {
		var found *controlv1.Checkpoint
		found, err = s.Catalog.Resolve(ctx, c, fmt.Sprint(saved.GetWorkspace(), "@", saved.GetSequence()))
		// The catalog may have an earlier workspace of that name.
		if err == nil && fmt.Sprintf("sha256:%x", found.GetDigest()) != saved.GetDigest() {
			err = errcode.NotFound
		} else if err == nil {
			err = s.confirmIntact(ctx, c, found)
		}
	}
	if errors.Is(err, errcode.NotFound) {
		lookup := &controlv1.LookupRequestRequest{RequestId: c.RequestID}
		_, err = call.Control(ctx, c, s.Catalog.Control.LookupRequest, lookup)
	}
	isLost := errors.Is(err, errcode.NotFound) || errors.Is(err, errCheckpointLost)
	switch _, isUnmount := response.(*tinev1.UnmountResponse); {
	case err == nil:
		return nil
	case isLost && isUnmount:
		return errcode.NotFound.Errorf("request %q has unmounted %s@%d, which a restore or recovery of the catalog "+
			"has lost since", c.RequestID, saved.GetWorkspace(), saved.GetSequence())
	case isLost:
		return errcode.FailedPrecondition.Errorf("request %q succeeded before a restore or recovery of the catalog, "+
			"which has lost its result; rescue its mount, if any, and use a new request id", c.RequestID)
	default:
		return errcode.OutcomeUnknown.Errorf("find request %q in the restored catalog: %s", c.RequestID, err.Error())
	}
}

var errCheckpointLost = errors.New("the checkpoint has lost packs")

// confirmIntact returns errCheckpointLost if checkpoint is corrupt, and another error until an audit has decided.
func (s *Service) confirmIntact(ctx context.Context, c *call.Call, checkpoint *controlv1.Checkpoint) error {
	if checkpoint.GetCorrupt() {
		return errCheckpointLost
	}
	request := &controlv1.ConfirmCheckpointRequest{Id: &controlv1.CheckpointID{
		WorkspaceId: checkpoint.GetWorkspaceId(), Sequence: checkpoint.GetSequence(), Epoch: checkpoint.GetEpoch(),
	}}
	response, err := call.Control(ctx, c, s.Catalog.Control.ConfirmCheckpoint, request)
	if err == nil && !response.GetIsIntact() {
		return errCheckpointLost
	}
	return err
}
