package e2e

import (
	"io"
	"net/http"
	"net/http/httputil"
	"net/url"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestPackThatTheStoreOnlyAcknowledgesIsNotStored(t *testing.T) {
	t.Parallel()
	for name, serve := range map[string]func(*twoBuckets, http.ResponseWriter, *http.Request) bool{
		"empty 200": func(_ *twoBuckets, _ http.ResponseWriter, request *http.Request) bool {
			_, _ = io.Copy(io.Discard, request.Body)
			return true
		},
		"unreadable pack": func(_ *twoBuckets, writer http.ResponseWriter, request *http.Request) bool {
			if request.Method != http.MethodGet || !holdsPacks(request.URL.Path) {
				return false
			}
			writer.Header().Set("Content-Length", "1") // Garage sends the header of a corrupt object, and no body.
			writer.WriteHeader(http.StatusPartialContent)
			return true
		},
		"PUTs to another store": func(b *twoBuckets, writer http.ResponseWriter, request *http.Request) bool {
			if request.Method != http.MethodPut {
				return false
			}
			target := &url.URL{Scheme: "http", Host: b.wrongAddress}
			httputil.NewSingleHostReverseProxy(target).ServeHTTP(writer, request)
			return true
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			b := startTwoBuckets(t)
			b.first.importScript("main", "echo base > file")
			b.first.runScript(b.first.runTine("fork", "main", "--name", "small").Path, "echo saved > file")
			b.first.runScript(b.first.runTine("fork", "main", "--name", "large", "--no-staging").Path,
				"head -c 1500K /dev/urandom > file")
			b.hostProxy.rejectsPuts.Store(true)
			b.serverProxy.rejectsPuts.Store(true)
			require.True(t, b.first.runTine("checkpoint", "small").Staged)

			var flushPutCount atomic.Int64
			for _, proxy := range []*storeProxy{b.hostProxy, b.serverProxy} {
				proxy.intercept.Store(new(func(writer http.ResponseWriter, request *http.Request) bool {
					if proxy == b.serverProxy && request.Method == http.MethodPut && holdsPacks(request.URL.Path) {
						flushPutCount.Add(1)
					}
					return serve(b, writer, request)
				}))
				proxy.rejectsPuts.Store(false)
			}
			require.NotZero(t, b.first.tryTine("checkpoint", "large").exitStatus)
			isStaged := func() bool { return b.first.runTine("status", "small").Staged }
			b.first.waitUntil("three flush PUTs", func() bool { return flushPutCount.Load() >= 3 || !isStaged() })
			require.True(t, isStaged())

			b.hostProxy.intercept.Store(nil)
			b.serverProxy.intercept.Store(nil)
			b.first.runTine("checkpoint", "large")
			b.first.waitUntil("the flush", func() bool { return !isStaged() })
			require.Zero(t, b.second.runTine("verify", "--all").StagedPackCount)
		})
	}
}
