package gc_test

import (
	"context"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/nuvola-labs/tine/api/controlv1"
	"github.com/nuvola-labs/tine/internal/base/errcode"
	"github.com/nuvola-labs/tine/internal/format/pack"
	"github.com/nuvola-labs/tine/internal/store"
)

func TestUnreadableCandidateDelaysOnlyItsOwnRollBack(t *testing.T) {
	t.Parallel()
	f := newStagingFixture(t, 1)
	blocked := f.job // Its id is the lower one, so its roll-back comes first.
	other := blocked.fork("other")
	other.reader = blocked.reader
	expected := contents{"first": "file", "edited": "stored"}
	blocked.save(expected)
	unreadableID := f.getRootPack(blocked)
	for _, f.job = range []*writer{other, blocked} {
		f.saveStaged(0)
	}
	f.setInterceptor(func(_ context.Context, operation store.Operation, key string, proceed func() error) error {
		isPackWrite := operation == store.OperationPut && strings.HasPrefix(key, pack.GetKeyPrefix(f.cluster.ClusterID))
		if isPackWrite || strings.Contains(key, unreadableID.String()) {
			return errcode.PermissionDenied
		}
		return proceed()
	})
	f.recoverInOutage()

	status := f.cluster.WaitForStatus(func(status *controlv1.GetClusterStatusResponse) bool {
		return len(status.GetStaging().GetRolledBackRefs()) > 0 && len(status.GetUnreadableCheckpoints()) > 0
	})
	require.Equal(t, []string{"job@1"}, status.GetUnreadableCheckpoints())
	require.Len(t, status.GetStaging().GetRolledBackRefs(), 1)
	_, err := f.host.Fork(t.Context(), &controlv1.ForkRequest{Ref: "other"})
	require.NoError(t, err)

	f.endOutage()
	status = f.waitForAudit()
	require.Len(t, status.GetStaging().GetRolledBackRefs(), 2)
	require.Empty(t, status.GetUnreadableCheckpoints())
	f.requireStoredHead(expected)
}
