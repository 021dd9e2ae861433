package api

import (
	"testing"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"

	"github.com/nuvola-labs/tine/api/controlv1"
	"github.com/nuvola-labs/tine/api/tinev1"
	"github.com/nuvola-labs/tine/internal/base/errcode"
	"github.com/nuvola-labs/tine/internal/host/call"
	"github.com/nuvola-labs/tine/internal/host/checkpoint"
	"github.com/nuvola-labs/tine/internal/linux/caller"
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

// checkOldResponse checks a response without generationField, whose checkpoint the catalog of host lacks.
func checkOldResponse(t *testing.T, host *servertest.Host) error {
	response := &tinev1.CreateCheckpointResponse{Checkpoint: &tinev1.Checkpoint{Workspace: "job", Sequence: 1}}
	stored, err := proto.Marshal(response)
	require.NoError(t, err)
	c := call.New(caller.Identity{})
	c.RequestID = "old"
	service := &Service{Config: Config{Catalog: &checkpoint.Catalog{Control: host.Client}}}
	return service.checkStoredResponse(t.Context(), c, proto.MessageName(response), stored)
}

func TestResponseWithoutGenerationIsCheckedAfterARestore(t *testing.T) {
	t.Parallel()
	earlier, later := restoreCatalog(t)
	require.Equal(t, errcode.OutcomeUnknown, errcode.Classify(checkOldResponse(t, earlier)))
	require.Equal(t, errcode.OutcomeUnknown, errcode.Classify(checkOldResponse(t, later)))
}

func TestResponseWithoutGenerationIsReplayedIfTheCatalogHasItsCall(t *testing.T) {
	t.Parallel()
	_, host := restoreCatalog(t)
	_, err := host.SetCollection(t.Context(), &controlv1.SetCollectionRequest{RequestId: "old"})
	require.NoError(t, err)
	require.NoError(t, checkOldResponse(t, host))
}
