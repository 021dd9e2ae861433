package e2e

import (
	"net/http"
	"strings"
	"sync"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/nuvola-labs/tine/internal/dev/devcluster"
)

const smallFilesScript = "head -c 150000 /dev/urandom | split -a 3 -b 500"

// deleteLargestPack needs the embedded store.
func (h host) deleteLargestPack() {
	h.runScript(h.getStoreDirectory(), `rm "$(ls -S */packs/*/* | sed -n 1p)"`)
}

func TestImportThatVerifyAdvisesIsIntact(t *testing.T) {
	t.Parallel()
	first, second := startHosts(t, devcluster.Options{ServerCount: 1})
	source := first.importScript("main", smallFilesScript)
	first.deleteLargestPack()
	first.requireError("corrupt", "import the content again", "verify", "main")
	first.runTine("import", source, "main")
	first.runScript(first.runTine("fork", "main", "--name", "job").Path, "mv xaaa renamed; cp xaab copied")
	first.runTine("checkpoint", "job")
	second.runTine("verify", "main")
	second.runTine("verify", "job")
}

func TestVerifySearchesForAMissingPackOnlyOnce(t *testing.T) {
	t.Parallel()
	h := startHost(t, devcluster.Options{ServerCount: 1})
	h.importScript("main", smallFilesScript)
	h.deleteLargestPack()
	require.EqualValues(t, 300, h.tryTine("verify", "main").ErrorCount)
	require.Less(t, h.sumMetric("tine_store_read_requests_total"), 300.0)
}

func TestVerifyAllSkipsAWorkspaceThatIsCollectedMeanwhile(t *testing.T) {
	t.Parallel()
	b := startTwoBuckets(t)
	b.first.importScript("job", smallFilesScript)
	var dataKey string
	for object, err := range b.right.List(t.Context(), "", "") {
		require.NoError(t, err)
		if strings.Contains(object.Key, "/packs/") && object.Size >= 150000 {
			dataKey = object.Key
		}
	}
	require.NotEmpty(t, dataKey)
	isReading := make(chan struct{})
	isCollected := make(chan struct{})
	reportRead := sync.OnceFunc(func() { close(isReading) })
	b.hostProxy.intercept.Store(new(func(_ http.ResponseWriter, request *http.Request) bool {
		if strings.HasSuffix(request.URL.Path, dataKey) {
			reportRead()
			select {
			case <-isCollected:
			case <-request.Context().Done():
			}
		}
		return false
	}))
	waitForVerify := b.first.startTine("verify", "--all")
	<-isReading
	b.first.runTine("delete", "job")
	b.first.runTine("gc")
	close(isCollected)
	require.Zero(t, waitForVerify().exitStatus)
	require.Less(t, b.first.sumMetric("tine_store_read_requests_total"), 300.0)
}

func TestVerifyAllNamesEachCheckpointThatSharesACorruptDirectory(t *testing.T) {
	t.Parallel()
	h := startHost(t, devcluster.Options{ServerCount: 1})
	h.importScript("intact", "echo intact > file")
	h.importScript("main", "mkdir -p shared/inner; head -c 200000 /dev/urandom > shared/inner/file")
	for _, name := range []string{"first", "second"} {
		h.runScript(h.runTine("fork", "main", "--name", name).Path, "echo "+name+" > file")
		h.runTine("checkpoint", name)
	}
	h.deleteLargestPack()
	report := h.runScript("", "tine verify --all --json || true")
	for _, ref := range []string{"main@1", "first@0", "first@1", "second@0", "second@1"} {
		require.Contains(t, report, ref+", path")
	}
	require.NotContains(t, report, "intact@")
}
