package gc_test

import (
	"context"
	"fmt"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/nuvola-labs/tine/api/controlv1"
	"github.com/nuvola-labs/tine/internal/base/errcode"
	"github.com/nuvola-labs/tine/internal/server/servertest"
	"github.com/nuvola-labs/tine/internal/store"
)

func TestAuditPassesAnUnreadablePack(t *testing.T) {
	t.Parallel()
	for _, failure := range []errcode.Code{errcode.Unavailable, errcode.PermissionDenied} {
		t.Run(fmt.Sprint(failure), func(t *testing.T) {
			f, objects := newMemoryFixture(t, servertest.Options{})
			unreadable := f.importContents("unreadable", generateContents(1, 20, 500))
			unreadableID := f.getRootPack(unreadable)
			for range 300 { // They fill more than a page of the audit.
				_, err := f.host.Fork(t.Context(), &controlv1.ForkRequest{Ref: "unreadable"})
				require.NoError(t, err)
			}
			lostID := f.getRootPack(f.importContents("lost", generateContents(2, 20, 500)))
			f.backUpCatalog()
			f.restoreCatalog()
			require.NoError(t, objects.Delete(t.Context(), []string{lostID.Key(f.cluster.ClusterID)}))
			f.setInterceptor(func(_ context.Context, _ store.Operation, key string, proceed func() error) error {
				if strings.Contains(key, unreadableID.String()) {
					return failure
				}
				return proceed()
			})
			f.cluster.Restart(0)
			status := f.cluster.WaitForStatus(func(status *controlv1.GetClusterStatusResponse) bool {
				return status.GetCorruptCheckpointCount() > 0
			})
			require.Equal(t, []string{"lost@1"}, status.GetCorruptCheckpoints())
			require.Contains(t, status.GetUnreadableCheckpoints(), "unreadable@1")
			require.True(t, status.GetAuditing())

			// The cursor has not passed the checkpoints without a result.
			require.NoError(t, objects.Delete(t.Context(), []string{unreadableID.Key(f.cluster.ClusterID)}))
			f.interceptor.Store(nil)
			require.Eventually(t, func() bool { // The last failure stands for a short time.
				_, err := f.host.Fork(t.Context(), &controlv1.ForkRequest{Ref: "unreadable"})
				return errcode.Classify(err) == errcode.Corrupt
			}, waitTimeout, pollInterval)
		})
	}
}
