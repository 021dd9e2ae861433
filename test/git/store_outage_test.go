package git_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/nuvola-labs/tine/internal/dev/devcluster"
	"github.com/nuvola-labs/tine/internal/dev/devcluster/devclustertest"
	"github.com/nuvola-labs/tine/internal/git/gittest"
)

func TestForkOfAnAncestorIsUnavailableInAStoreOutage(t *testing.T) {
	t.Parallel()
	cluster := devclustertest.Start(t, devcluster.Options{ServerCount: 1, Store: devcluster.StoreMinIO})
	hosts := cluster.ListNodes(devcluster.RoleHost)
	environment := []string{"TINE_SOCKET=" + hosts[0].Socket, "SOCKET1=" + hosts[1].Socket}
	f := fixture{t, cluster, gittest.Shell{Environment: environment}}
	// The first host caches everything but the pack of git.
	ancestor := f.run(`{ git init -q source; cd source; head -c 30M /dev/urandom >file; git add file
		for value in 1 2 3; do git commit -qam $value; echo $value >file; done
		on_host1 tine import --git . main; tine fork main ../job
		find ../job -type f ! -name '*.pack' -exec cat {} +; } >/dev/null; git rev-parse HEAD^`)
	stores := cluster.ListNodes(devcluster.RoleStore)
	for _, node := range append(stores, hosts[1]) {
		require.NoError(t, cluster.Kill(t.Context(), node.Name))
	}
	f.runCommits("expect_error unavailable store fork --no-mount --timeout 5m main@git:" + ancestor)
}
