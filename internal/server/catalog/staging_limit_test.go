package catalog

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/nuvola-labs/tine/api/controlv1"
	"github.com/nuvola-labs/tine/internal/base/errcode"
	"github.com/nuvola-labs/tine/internal/server/catalog/catalogv1"
)

// registerServer registers the only server's staging file, and returns a receipt of it.
func (f *fixture) registerServer(capacityBytes uint64) *controlv1.Receipt {
	command := wrapOperation(&catalogv1.RegisterStaging{ServerName: "server", CapacityBytes: capacityBytes})
	command.ServerNames = []string{"server"}
	_, err := f.applyCommand(command)
	require.NoError(f.t, err)
	return &controlv1.Receipt{ServerName: "server", Incarnation: f.index}
}

func (m *testMount) publishWithReceipt(size uint64, receipt *controlv1.Receipt) (*controlv1.PackID, error) {
	request := m.startAttempt()
	request.Packs[0].Size = size
	request.Staging = &controlv1.Staging{Id: request.Packs[0].GetId(), Receipts: []*controlv1.Receipt{receipt}}
	command := wrapOperation(request)
	command.Caller = m.name
	command.ServerNames = []string{"server"}
	response, err := m.applyCommand(command)
	if err == nil {
		m.workspace.Head = response.(*controlv1.PublishResponse).GetCheckpoint()
	}
	return request.GetStaging().GetId(), err
}

func TestReceiptsDoNotLetStagedPacksExceedTheSmallestFile(t *testing.T) {
	for _, isVersion4 := range []bool{false, true} {
		f := newFixture(t)
		f.isVersion4 = isVersion4
		mount := f.mountNew("job")
		receipt := f.registerServer(1_000_000)
		for range 2 {
			_, err := mount.publishWithReceipt(400_000, receipt)
			require.NoError(t, err)
		}
		_, err := mount.publishWithReceipt(400_000, receipt)
		if isVersion4 {
			require.NoError(t, err, "a logged command keeps its effect")
			continue
		}
		require.ErrorIs(t, err, errcode.StaleReceipt)
		_, err = mount.publishWithReceipt(1000, receipt)
		require.NoError(t, err)
		mount.publish(mount.startAttempt())
	}
}
