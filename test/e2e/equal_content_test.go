package e2e

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/nuvola-labs/tine/internal/dev/devcluster"
)

func TestEqualContentIsUploadedOnce(t *testing.T) {
	t.Parallel()
	first, second := startHosts(t, devcluster.Options{ServerCount: 1})
	local := first.newDirectory()
	first.runScript(local, `mkdir -p assets/deep packages/p{1..20}; `+printSeededMiB(30)+` > assets/deep/large
		head -c 100K /dev/urandom > assets/medium; cp assets/deep/large assets/twin
		for package in packages/*; do head -c 200K /dev/urandom | split -b 4K - $package/; done`)
	require.Less(t, first.runTine("import", local, "main").UploadedBytes, uint64(36<<20), "34.1 MiB are distinct")
	mount := second.runTine("fork", "main", "--max-bytes", "1GiB")
	for _, step := range []struct {
		script   string
		maxBytes uint64
	}{
		{"cp assets/deep/large copy", 10_000},
		{"cp assets/medium packages/p1/medium", 10_000},
		{"mv assets/twin renamed", 10_000},
		{"mv copy appended; echo more >> appended", 400_000},
		{"for index in {1..150}; do ln renamed packages/link$index; done", 20_000},
		{"cp -r packages/p{2..20} assets", 300_000},
		{"seq 3000000 | gzip -1 > new; cp new assets/new; ln new packages/new", 7_500_000},
		{"head -c 20K new > small; for p in packages/p*; do ln small $p; echo $p > $p/x; done", 150_000},
	} {
		first.runScript(local, step.script)
		second.runScript(mount.Path, step.script)
		require.Less(t, second.runTine("checkpoint", mount.Workspace).UploadedBytes, step.maxBytes, step.script)
	}
	requireEqualContents(t, local, first.runTine("fork", mount.Workspace).Path)

	first.runTine("import", local, "main")
	first.runScript(local, "mv new assets/deep/moved; mv packages/p1 first-package")
	require.Less(t, first.runTine("import", local, "main").UploadedBytes, uint64(200_000))
	requireEqualTrees(t, local, second.runTine("fork", "main").Path)
}
