package api

import (
	"testing"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"

	"github.com/nuvola-labs/tine/api/controlv1"
	"github.com/nuvola-labs/tine/api/tinev1"
	"github.com/nuvola-labs/tine/internal/caller"
	"github.com/nuvola-labs/tine/internal/errcode"
	"github.com/nuvola-labs/tine/internal/host/call"
	"github.com/nuvola-labs/tine/internal/host/checkpoint"
	"github.com/nuvola-labs/tine/internal/knownbug"
	"github.com/nuvola-labs/tine/internal/server"
	"github.com/nuvola-labs/tine/internal/server/servertest"
)

// restoreCatalog returns a client from before a restore of the catalog, and one that has first connected after it.
func restoreCatalog(t *testing.T) (earlier, later *servertest.Host) {
	cluster := servertest.Start(t, servertest.Options{})
	earlier = cluster.NewHost(t, "host0")
	_, err := earlier.Backup(t.Context(), &controlv1.BackupRequest{})
	require.NoError(t, err)
	cluster.Stop(0)
	cluster.Directories[0] = t.TempDir()
	require.NoError(t, server.Restore(t.Context(), cluster.BuildConfig(0), "", cluster.Members))
	cluster.Restart(0)
	_, err = earlier.StartSession(t.Context())
	require.NoError(t, err)
	return earlier, cluster.NewHost(t, "host1")
}

// checkLostResponse checks a response without generationField, whose checkpoint the catalog of host lacks.
func checkLostResponse(t *testing.T, host *servertest.Host) error {
	response := &tinev1.CreateCheckpointResponse{Checkpoint: &tinev1.Checkpoint{Workspace: "job", Sequence: 1}}
	stored, err := proto.Marshal(response)
	require.NoError(t, err)
	c := call.New(caller.Identity{})
	c.RequestID = "lost"
	service := &Service{Config: Config{Catalog: &checkpoint.Catalog{Control: host.Client}}}
	return service.checkStoredResponse(t.Context(), c, proto.MessageName(response), stored)
}

func TestResponseWithoutGenerationIsCheckedAfterARestore(t *testing.T) {
	t.Parallel()
	earlier, _ := restoreCatalog(t)
	require.ErrorIs(t, checkLostResponse(t, earlier), errcode.FailedPrecondition)
}

func TestResponseWithoutGenerationIsCheckedAfterARestoreThatPrecededTheUpgrade(t *testing.T) {
	t.Parallel()
	if knownbug.ExpectFailure(t, "upgrade-reports-saved-calls-lost", "the lost response is replayed") {
		return
	}
	_, later := restoreCatalog(t)
	require.Error(t, checkLostResponse(t, later), "the lost response is replayed")
}
