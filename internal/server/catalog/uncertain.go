package catalog

import (
	"fmt"
	"slices"

	"google.golang.org/protobuf/proto"

	"github.com/nuvola-labs/tine/api/controlv1"
	"github.com/nuvola-labs/tine/internal/protocol/contract"
	"github.com/nuvola-labs/tine/internal/protocol/naming"
	"github.com/nuvola-labs/tine/internal/server/catalog/catalogv1"
)

// A command is uncertain if a recovery finds it in a log, and cannot tell whether it has committed. Its caller may
// have got success, or an error which promises that it has no effect. So it must destroy nothing, and must not look
// accepted. A publication is kept beside the head, a revocation is applied, and any other command is left out, as if
// the server had not received it.

// ResolveUncertain passes to apply what a recovery executes in place of the encoded command, before its fence and at an
// index that the lost history cannot have reached. It returns a line for the operator, or "" if no caller is affected.
func ResolveUncertain(encoded []byte, apply func([]byte) (any, error)) (description string, err error) {
	command := &catalogv1.Command{}
	if err := proto.Unmarshal(encoded, command); err != nil {
		return "", err
	}
	if revocation := command.GetRevokeToken(); revocation != nil {
		_, err := apply(encoded)
		return fmt.Sprintf("the revocation of token %q was applied", revocation.GetTokenId()), err
	}
	if command.GetPublish() == nil {
		if call := describeCall(command); call != "" {
			return call + " was not applied", nil
		}
		return "", nil
	}
	command.IsUncertain = true
	if encoded, err = EncodeCommand(command); err != nil {
		return "", err
	}
	applied, err := apply(encoded)
	result, _ := applied.(Result)
	if kept, _ := result.Response.(*controlv1.Checkpoint); kept != nil {
		description = "a checkpoint is kept as " + naming.FormatRef(kept)
		if kept.PreviousSequence != nil {
			description += fmt.Sprintf(", and the head is a copy of checkpoint %d", kept.GetPreviousSequence())
		}
	}
	return description, err
}

func isUncertain(workspace *catalogv1.Workspace, sequence uint64) bool {
	return slices.Contains(workspace.GetUncertainSequences(), sequence)
}

// describeCall returns "" for a command whose effect no user would miss after a fence.
func describeCall(command *catalogv1.Command) string {
	switch operation := command.GetOperation().(type) {
	case *catalogv1.Command_Fork:
		if name := operation.Fork.GetName(); name != "" {
			return fmt.Sprintf("the fork %q of %q", name, operation.Fork.GetRef())
		}
		return fmt.Sprintf("a fork of %q", operation.Fork.GetRef())
	case *catalogv1.Command_DeleteWorkspace:
		return fmt.Sprintf("the deletion of workspace %q", operation.DeleteWorkspace.GetName())
	case *catalogv1.Command_DeleteMatching:
		return fmt.Sprintf("a deletion by the selector %q", operation.DeleteMatching.GetFilter().GetSelector())
	case *catalogv1.Command_Release:
		if operation.Release.GetDeleteWorkspace() {
			return fmt.Sprintf("the deletion of workspace id %d", operation.Release.GetDiscardedWorkspaceId())
		}
	case *catalogv1.Command_SetOptions:
		return fmt.Sprintf("a change to the options of workspace %q", operation.SetOptions.GetName())
	case *catalogv1.Command_SetRetention:
		return "a change to a retention policy"
	case *catalogv1.Command_RemoveHost:
		if host := operation.RemoveHost.GetHost(); host != "" {
			return fmt.Sprintf("the removal of host %q", host)
		}
		return "a removal of lapsed hosts"
	}
	return ""
}

// keepUncertain appends the checkpoint of request, and then a copy of the former head if there is one. It records no
// result for the request id. The lost history may have given the next sequence to another checkpoint, so the two get
// sequences from the command's index.
func (t *transaction) keepUncertain(request *controlv1.PublishRequest) (*controlv1.Checkpoint, error) {
	workspace := t.getWorkspace(request.GetWorkspaceId())
	if _, err := t.checkPublication(workspace, request); err != nil {
		return nil, err
	}
	sequence := t.index - 1
	var formerHead *controlv1.Checkpoint
	if workspace.HeadSequence == nil {
		workspace.StartSequence = sequence
		workspace.FirstRetained = sequence
	} else {
		formerHead = t.getCheckpoint(workspace, workspace.GetHeadSequence())
		gap := &catalogv1.SequenceGap{Previous: formerHead.GetSequence(), Next: sequence}
		workspace.Gaps = append(workspace.Gaps, gap)
	}
	workspace.HeadSequence = &sequence
	request.Message = "uncertain after a recovery of the catalog: " + request.GetMessage()
	request.Labels = nil
	kept, _ := t.putPublishedHead(workspace, request)
	if formerHead != nil {
		exemptSequence(workspace, sequence)
		workspace.UncertainSequences = append(workspace.UncertainSequences, sequence)
		workspace.HeadSequence = new(t.index)
		t.putHead(workspace, copyCheckpoint(formerHead, fmt.Sprintf(
			"rolled back to %s: a recovery of the catalog could not tell whether checkpoint %d was accepted",
			naming.FormatRef(formerHead), sequence)))
		if t.hasLossMark(contract.GetCheckpointID(formerHead)) {
			t.putLossMark(getHeadID(workspace))
		}
	}
	t.putWorkspace(workspace)
	return kept, nil
}
