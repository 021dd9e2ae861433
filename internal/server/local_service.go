package server

import (
	"cmp"
	"context"
	"net/http"
	"slices"
	"sync/atomic"
	"time"

	"connectrpc.com/connect"

	"github.com/nuvola-labs/tine/api/controlv1/controlv1connect"
	"github.com/nuvola-labs/tine/internal/base/errcode"
	"github.com/nuvola-labs/tine/internal/protocol/pki"
)

// removedNamesValidity is how much longer than its replica a server may accept a removed host in a local service.
// A view of the catalog for each staged pack would take a tenth of a follower's CPU time.
const removedNamesValidity = 50 * time.Millisecond

// removedNames is an immutable copy of the catalog's list, which is sorted.
type removedNames struct {
	names  []string
	readAt time.Time
}

// authorizeLocalService guards the handler of a service that every server serves from its own disk.
func (s *server) authorizeLocalService(path string, handler http.Handler) (string, http.Handler) {
	var removed atomic.Pointer[removedNames]
	removed.Store(&removedNames{})
	return path, http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		ctx := request.Context()
		err := cmp.Or(s.checkNotRemoved(ctx, &removed), checkRole(ctx, path), checkBundleCaller(ctx, request.URL.Path))
		if err != nil {
			_ = connect.NewErrorWriter().Write(writer, request, errcode.ToConnect(err)) // The caller may be gone.
			return
		}
		handler.ServeHTTP(writer, request)
	})
}

// checkNotRemoved rejects a removed host. It refreshes cache if that is stale or lists the host.
func (s *server) checkNotRemoved(ctx context.Context, cache *atomic.Pointer[removedNames]) error {
	cached := cache.Load()
	_, isListed := slices.BinarySearch(cached.names, getHostName(ctx))
	if !isListed && time.Since(cached.readAt) < removedNamesValidity {
		return nil
	}
	readAt := time.Now()
	list, err := readLocal(ctx, s, s.peerLists.getList)
	if err == nil {
		cache.Store(&removedNames{names: list.removedNames, readAt: readAt})
	}
	return err
}

// checkBundleCaller rejects a write of a bundle by any caller but a server, since only the leader knows an unused key.
func checkBundleCaller(ctx context.Context, procedure string) error {
	if procedure == controlv1connect.StagingServiceWriteBundleProcedure && getIdentity(ctx).Role != pki.RoleServer {
		return errcode.PermissionDenied.Errorf("only a server's certificate may call %s", procedure)
	}
	return nil
}
