package s3_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/nuvola-labs/tine/internal/dev/minio"
	"github.com/nuvola-labs/tine/internal/store/storetest"
)

func TestConformanceWithMinIO(t *testing.T) {
	t.Parallel()
	nodes := storetest.NewNodes(t, 1)
	addresses, err := nodes.ReserveAddresses(1)
	require.NoError(t, err)
	cluster,
		err := minio.Open(t.TempDir(), []minio.Node{{Address: addresses[0], DataDirectory: nodes.DataDirectories[0]}})
	require.NoError(t, err)
	nodes.StartAll(cluster, nil)
	runConformanceSuite(t, cluster.GetStoreConfig(), storetest.ListsUploadsOnlyByKey)
}
