package e2e

import (
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"path/filepath"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/nuvola-labs/tine/internal/dev/devcluster"
	"github.com/nuvola-labs/tine/internal/dev/minio"
	"github.com/nuvola-labs/tine/internal/store"
	"github.com/nuvola-labs/tine/internal/store/backend"
	"github.com/nuvola-labs/tine/internal/store/storetest"
)

// storeProxy is an HTTP proxy whose target can change while its clients keep their connections.
type storeProxy struct {
	url    string
	target atomic.Value
	// rejectsPuts makes the store read-only.
	rejectsPuts atomic.Bool
	// intercept, if set, reports whether it has served a request in place of the store.
	intercept atomic.Pointer[func(http.ResponseWriter, *http.Request) bool]
	// putGate holds each PUT back while it is locked.
	putGate sync.RWMutex
}

func startStoreProxy(t *testing.T) *storeProxy {
	proxy := &storeProxy{}
	forwarder := &httputil.ReverseProxy{
		Rewrite: func(request *httputil.ProxyRequest) {
			request.Out.URL.Scheme = "http"
			request.Out.URL.Host, _ = proxy.target.Load().(string)
		},
		ErrorHandler: func(writer http.ResponseWriter, _ *http.Request, _ error) {
			writer.WriteHeader(http.StatusBadGateway)
		},
	}
	server := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		if intercept := proxy.intercept.Load(); intercept != nil && (*intercept)(writer, request) {
			return
		}
		if request.Method == http.MethodPut && proxy.rejectsPuts.Load() {
			writer.WriteHeader(http.StatusServiceUnavailable)
			return
		}
		if request.Method == http.MethodPut {
			proxy.putGate.RLock()
			defer proxy.putGate.RUnlock()
		}
		forwarder.ServeHTTP(writer, request)
	}))
	t.Cleanup(server.Close)
	proxy.url = server.URL
	return proxy
}

// twoBuckets is a cluster on MinIO, and a second MinIO with the same bucket name and credentials.
type twoBuckets struct {
	first, second              host
	hostProxy, serverProxy     *storeProxy
	rightAddress, wrongAddress string
	right, wrong               store.Store
}

func startTwoBuckets(t *testing.T, serverArguments ...string) *twoBuckets {
	b := &twoBuckets{hostProxy: startStoreProxy(t), serverProxy: startStoreProxy(t)}
	b.first, b.second = startHosts(t, devcluster.Options{
		ServerCount: 1, Store: devcluster.StoreMinIO,
		HostArguments:   []string{"--store-endpoints", b.hostProxy.url},
		ServerArguments: append(serverArguments, "--store-endpoints", b.serverProxy.url),
		CustomizeNode: func(node *devcluster.Node) {
			if node.Role == devcluster.RoleStore {
				b.rightAddress = node.ListenAddress
				b.setTarget(b.rightAddress, b.hostProxy, b.serverProxy)
			}
		},
	})
	config, err := b.first.cluster.GetStoreConfig()
	require.NoError(t, err)
	b.right, err = backend.Open(config)
	require.NoError(t, err)

	nodes := storetest.NewNodes(t, 1)
	addresses, err := nodes.ReserveAddresses(1)
	require.NoError(t, err)
	b.wrongAddress = addresses[0]
	other, err := minio.Open(filepath.Dir(config.CredentialsFile),
		[]minio.Node{{Address: b.wrongAddress, DataDirectory: nodes.DataDirectories[0]}})
	require.NoError(t, err)
	nodes.StartAll(other, nil)
	b.wrong, err = backend.Open(other.GetStoreConfig())
	require.NoError(t, err)
	return b
}

func (*twoBuckets) setTarget(address string, proxies ...*storeProxy) {
	for _, proxy := range proxies {
		proxy.target.Store(address)
	}
}

func TestBucketThatIsReplacedUnderARunningHostGetsNoCheckpoint(t *testing.T) {
	t.Parallel()
	for _, test := range []struct {
		name                  string
		isCopy, isServerMoved bool
		size, expectedText    string
	}{
		{name: "hosts", size: "1K", expectedText: "is not this cluster's"},
		{name: "all nodes", isServerMoved: true, size: "1K", expectedText: "no marker"},
		{name: "all nodes, large pack", isServerMoved: true, size: "5M", expectedText: "no marker"},
		{name: "hosts to a copy, large pack", isCopy: true, size: "5M", expectedText: "is not in the store"},
	} {
		t.Run(test.name, func(t *testing.T) {
			t.Parallel()
			b := startTwoBuckets(t, noStaging)
			b.first.importScript("main", "echo base > file")
			expected := b.first.runScript(b.first.runTine("fork", "main", "--name", "job").Path,
				"head -c "+test.size+" /dev/urandom > file; sha256sum file")
			if test.isCopy {
				storetest.CopyObjects(t, b.right, b.wrong)
			}
			b.setTarget(b.wrongAddress, b.hostProxy)
			if test.isServerMoved {
				b.setTarget(b.wrongAddress, b.serverProxy)
			}
			b.first.requireError("failed_precondition", test.expectedText, "unmount", "job", "--checkpoint")

			b.setTarget(b.rightAddress, b.hostProxy, b.serverProxy)
			b.first.runTine("unmount", "job", "--checkpoint")
			b.second.waitForHealth(b.second.node, "200", "")
			b.second.runTine("verify", "job")
			require.Equal(t, expected, b.second.runScript(b.second.runTine("mount", "job").Path, "sha256sum file"))
		})
	}
}

func TestNoCheckpointOfABusyClusterIsAcknowledgedIntoACopyOfTheBucket(t *testing.T) {
	t.Parallel()
	b := startTwoBuckets(t, noStaging)
	b.first.importScript("main", "echo base > file")
	b.first.runScript(b.first.runTine("fork", "main", "--name", "job").Path, "echo saved > file")
	storetest.CopyObjects(t, b.right, b.wrong)
	b.setTarget(b.wrongAddress, b.hostProxy)
	b.first.requireError("failed_precondition", "is not in the store", "unmount", "job", "--checkpoint")

	b.setTarget(b.rightAddress, b.hostProxy)
	b.first.runTine("unmount", "job", "--checkpoint")
	require.NoError(t, b.first.cluster.Kill(t.Context(), b.first.node.Name))
	b.second.runTine("verify", "job")
	require.Equal(t, "saved\n", b.second.runScript(b.second.runTine("mount", "job").Path, "cat file"))
}

// With the default settings the servers acknowledge first. They must not drop the pack for a PUT to the wrong bucket.
func TestStagedCheckpointSurvivesAPutToAReplacedBucket(t *testing.T) {
	t.Parallel()
	b := startTwoBuckets(t)
	b.first.importScript("main", "echo base > file")
	b.first.runScript(b.first.runTine("fork", "main", "--name", "job").Path,
		"echo saved > file; head -c 400K /dev/urandom > large") // A smaller pack has no PUT.
	storetest.CopyObjects(t, b.right, b.wrong)
	b.setTarget(b.wrongAddress, b.hostProxy)
	b.serverProxy.rejectsPuts.Store(true)
	func() {
		b.hostProxy.putGate.Lock()
		defer b.hostProxy.putGate.Unlock()
		require.True(t, b.first.runTine("checkpoint", "job").Staged)
	}()
	server := b.first
	server.node = b.first.cluster.ListNodes(devcluster.RoleServer)[0]
	b.first.waitUntil("the leader's test of the reported PUT", func() bool {
		return server.sumMetric(`tine_server_pack_confirmations_total{result="missing"}`) > 0
	})
	require.NoError(t, b.first.cluster.Kill(t.Context(), b.first.node.Name))

	b.setTarget(b.rightAddress, b.hostProxy)
	b.serverProxy.rejectsPuts.Store(false)
	b.second.waitForHealth(b.second.node, "200", "")
	require.Equal(t, "saved\n", b.second.runScript(b.second.runTine("mount", "job", "--force").Path, "cat file"))
	b.second.waitUntil("the flush", func() bool { return !b.second.runTine("status", "job").Staged })
	require.Zero(t, b.second.runTine("verify", "job").StagedPackCount)
}
