package gc_test

import (
	"context"
	"net/http"
	"strings"
	"testing"

	"connectrpc.com/connect"
	"github.com/stretchr/testify/require"

	"github.com/nuvola-labs/tine/api/controlv1"
	"github.com/nuvola-labs/tine/api/controlv1/controlv1connect"
	"github.com/nuvola-labs/tine/internal/base/errcode"
	"github.com/nuvola-labs/tine/internal/dev/knownbug"
	"github.com/nuvola-labs/tine/internal/format/pack"
	"github.com/nuvola-labs/tine/internal/protocol/control"
	"github.com/nuvola-labs/tine/internal/protocol/staging/packlog"
	"github.com/nuvola-labs/tine/internal/server"
	"github.com/nuvola-labs/tine/internal/server/servertest"
	"github.com/nuvola-labs/tine/internal/store"
)

// startOldHost starts a session of the host "old" with a protocol version that reads no bundles.
func (f *fixture) startOldHost() {
	transport := &http.Transport{TLSClientConfig: f.cluster.BuildClientConfig("old").TLS, ForceAttemptHTTP2: true}
	defer transport.CloseIdleConnections()
	address := f.cluster.Members[f.cluster.WaitForLeader()].Address
	client := controlv1connect.NewControlServiceClient(&http.Client{Transport: transport}, "https://"+address)
	request := connect.NewRequest(&controlv1.ReconcileRequest{HostId: "old", InstanceId: "old", RequestId: "first"})
	request.Header().Set(control.ProtocolVersionHeader, "4")
	var err error
	require.Eventually(f.t, func() bool {
		_, err = client.Reconcile(f.t.Context(), request)
		return err == nil || strings.Contains(err.Error(), "cannot read this cluster's bundles")
	}, waitTimeout, pollInterval)
	require.NoError(f.t, err)
}

func TestOldHostThatARestoredCatalogLacksCanReconcile(t *testing.T) {
	t.Parallel()
	if knownbug.ExpectFailure(t, "restore-rejects-unknown-old-host", "runs a release before 0.4.0") {
		return
	}
	f := newFixtureWithoutHost(t, servertest.Options{})
	_, err := f.cluster.NewClient(t, "host0").Backup(t.Context(), &controlv1.BackupRequest{})
	require.NoError(t, err)
	f.startOldHost()
	f.restoreCatalog()
	f.cluster.Restart(0)
	f.cluster.NewHost(t, "host0")
	f.startOldHost()
}

func TestPackThatWasStagedBeforeTheFirstBundleIsStored(t *testing.T) {
	t.Parallel()
	base := newFixtureWithoutHost(t, servertest.Options{Configure: func(_ int, config *server.Config) {
		config.StagingBytes = packlog.MinSizeBytes
	}})
	base.startOldHost()
	base.host = base.cluster.NewHost(t, "host0")
	f := wrapStagingFixture(base)
	f.setInterceptor(func(_ context.Context, operation store.Operation, key string, proceed func() error) error {
		if operation == store.OperationPut && (strings.Contains(key, "/packs/") || strings.Contains(key, "/bundles/")) {
			return errcode.Unavailable.Errorf("injected outage")
		}
		return proceed()
	})
	f.job.bundle = &pack.BundleID{Slot: 12345, Lane: 1} // A random nonce can have these bits.
	f.saveStaged(0)
	const maxWriteDelaySeconds = 3 // The bundler tries a queued pack before that age.
	f.cluster.WaitForStatus(func(status *controlv1.GetClusterStatusResponse) bool {
		return status.GetStaging().GetOldestSeconds() > maxWriteDelaySeconds
	})

	upgraded := &servertest.Host{Client: f.cluster.NewClient(t, "old"), ID: "old"}
	_, err := upgraded.StartSession(t.Context())
	require.NoError(t, err)
	f.endOutage()
	f.waitForFlush()
	f.requireStoredHead(f.job.expected)
}
