package catalog

import (
	"testing"

	"github.com/cockroachdb/pebble/v2"
	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"

	"github.com/nuvola-labs/tine/api/controlv1"
	"github.com/nuvola-labs/tine/internal/base/errcode"
	"github.com/nuvola-labs/tine/internal/protocol/naming"
	"github.com/nuvola-labs/tine/internal/server/catalog/catalogv1"
)

// recoverWithUncertain recovers the catalog from a log that ends with operations, and returns their descriptions.
func (h *testHost) recoverWithUncertain(operations ...proto.Message) (descriptions []string) {
	h.index += 1 << 40
	for _, operation := range operations {
		command := wrapOperation(operation)
		command.Caller = h.name
		encoded, err := EncodeCommand(command)
		require.NoError(h.t, err)
		h.index++
		batch := h.database.NewIndexedBatch()
		description, err := ResolveUncertain(encoded, func(resolved []byte) (any, error) {
			return h.applyEncoded(batch, resolved), nil
		})
		require.NoError(h.t, err)
		require.NoError(h.t, batch.Commit(pebble.NoSync))
		if description != "" {
			descriptions = append(descriptions, description)
		}
	}
	h.requireApplied("", &catalogv1.Fence{})
	return descriptions
}

func TestUncertainCheckpointIsKeptBesideTheHead(t *testing.T) {
	f := newFixture(t)
	mount := f.mountNew("job")
	f.requireApplied("", &controlv1.SetOptionsRequest{Name: "job", KeepLast: new(uint64(1))})
	formerHead := mount.workspace.GetHead()
	request := mount.startAttempt()
	descriptions := mount.recoverWithUncertain(request, request)

	head, err := f.resolve("job")
	require.NoError(t, err)
	require.Equal(t, formerHead.GetDigest(), head.GetDigest())
	ref := naming.Ref{Name: "job", Sequence: new(head.GetSequence() - 1)}.String()
	require.Len(t, descriptions, 1, "a repeated try was kept again")
	require.Contains(t, descriptions[0], ref)
	kept, err := f.resolve(ref)
	require.NoError(t, err)
	require.Equal(t, request.GetDigest(), kept.GetDigest())
	_, err = f.resolve(naming.FormatRef(formerHead))
	require.NoError(t, err, "the former head was trimmed")
	_, err = f.resolve("job@2")
	require.ErrorIs(t, err, errcode.NotFound, "the lost history may have given this ref to another checkpoint")
	_, err = f.newReader().LookupRequest(&controlv1.LookupRequestRequest{RequestId: request.GetRequestId()})
	require.ErrorIs(t, err, errcode.NotFound, "the call looks accepted")

	f.requireApplied("", &controlv1.SetOptionsRequest{Name: "job", SetLabels: map[string]string{"a": "b"}})
	_, err = f.resolve(ref)
	require.NoError(t, err, "keep_last has trimmed the uncertain checkpoint")
}

func TestUncertainFirstCheckpointStaysTheHead(t *testing.T) {
	f := newFixture(t)
	mount := f.newHost("host").startImport("new")
	request := mount.startAttempt()
	descriptions := mount.recoverWithUncertain(request)
	head, err := f.resolve("new@start")
	require.NoError(t, err)
	require.Equal(t, request.GetDigest(), head.GetDigest())
	require.Greater(t, head.GetSequence(), uint64(1))
	require.Contains(t, descriptions[0], naming.FormatRef(head))
}

func TestUncertainCommandsDestroyNothing(t *testing.T) {
	f := newFixture(t)
	host := f.newHost("host")
	mount := host.createWorkspace("job")
	mount.publish(mount.startAttempt())
	mount.release()
	descriptions := host.recoverWithUncertain(
		&controlv1.SetOptionsRequest{RequestId: "set", Name: "job", KeepLast: new(uint64(1))},
		&controlv1.DeleteWorkspaceRequest{RequestId: "delete", Name: "job"},
		&catalogv1.Lapse{HostId: host.name, Session: host.session},
	)
	require.Equal(t, []string{
		`a change to the options of workspace "job" was not applied`, `the deletion of workspace "job" was not applied`,
	}, descriptions)
	_, err := f.resolve("job@1")
	require.NoError(t, err)
}
