package e2e

import (
	"bytes"
	"io"
	"net/http"
	"net/http/httputil"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/nuvola-labs/tine/internal/dev/devcluster"
)

// corruptReads makes the proxy flip one bit in each 64 bytes of every object that it returns.
func (p *storeProxy) corruptReads() {
	forwarder := &httputil.ReverseProxy{
		Rewrite: func(request *httputil.ProxyRequest) {
			request.Out.URL.Scheme = "http"
			request.Out.URL.Host, _ = p.target.Load().(string)
		},
		ModifyResponse: func(response *http.Response) error {
			defer response.Body.Close()
			body, err := io.ReadAll(response.Body)
			for offset := 0; offset < len(body) && response.StatusCode < 300; offset += 64 {
				body[offset] ^= 1
			}
			response.Body = io.NopCloser(bytes.NewReader(body))
			return err
		},
	}
	p.intercept.Store(new(func(writer http.ResponseWriter, request *http.Request) bool {
		isObjectRead := request.Method == http.MethodGet && request.URL.RawQuery == ""
		if isObjectRead {
			forwarder.ServeHTTP(writer, request)
		}
		return isObjectRead
	}))
}

// startHostsWithEndpoints starts a cluster that reaches one MinIO through count proxies.
func startHostsWithEndpoints(
	t *testing.T, count int, serverArguments ...string,
) (first, second host, proxies []*storeProxy) {
	var urls []string
	for range count {
		proxies = append(proxies, startStoreProxy(t))
		urls = append(urls, proxies[len(proxies)-1].url)
	}
	arguments := []string{"--store-endpoints", strings.Join(urls, ",")}
	first, second = startHosts(t, devcluster.Options{
		ServerCount: 1, Store: devcluster.StoreMinIO,
		HostArguments: arguments, ServerArguments: append(serverArguments, arguments...),
		CustomizeNode: func(node *devcluster.Node) {
			if node.Role == devcluster.RoleStore {
				for _, proxy := range proxies {
					proxy.target.Store(node.ListenAddress)
				}
			}
		},
	})
	return first, second, proxies
}

func TestCorruptingEndpointCausesNoErrorAndIsReported(t *testing.T) {
	t.Parallel()
	first, second, proxies := startHostsWithEndpoints(t, 2, noStaging)
	first.importScript("main", "for n in $(seq 100); do head -c 200000 /dev/urandom > file$n; done")
	proxies[0].corruptReads()

	require.Zero(t, second.runTine("verify", "main").ErrorCount)
	path := first.runTine("fork", "main", "--name", "job").Path
	for range 20 {
		first.runScript(path, "head -c 100000 /dev/urandom > $(mktemp -p .)")
		first.runTine("checkpoint", "job")
	}
	first.runTine("unmount", "job")
	const metric = `tine_store_corrupt_replies_total{endpoint="`
	require.NotZero(t, hostGroup{first, second}.sumMetric(metric+proxies[0].url))
	require.Zero(t, hostGroup{first, second}.sumMetric(metric+proxies[1].url))
}
