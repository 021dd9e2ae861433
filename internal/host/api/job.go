package api

import (
	"context"
	"errors"
	"net"
	"net/http"
	"path/filepath"
	"strings"

	"golang.org/x/net/netutil"

	"github.com/nuvola-labs/tine/api/tinev1"
	"github.com/nuvola-labs/tine/internal/base/errcode"
	"github.com/nuvola-labs/tine/internal/host/call"
	"github.com/nuvola-labs/tine/internal/host/mount"
	"github.com/nuvola-labs/tine/internal/linux/caller"
)

// ServeJob serves the API for one workspace on listener, until stop is called.
func (s *Service) ServeJob(scope mount.Scope, listener net.Listener) (stop func()) {
	mux := http.NewServeMux()
	authorize := func(ctx context.Context, message any) (caller.Identity, error) {
		return scope.Owner, s.restrictToMount(ctx, scope, message)
	}
	mux.Handle(s.newAPIHandler(interceptor{requests: s.JobRequests, authorize: authorize, jobWorkspace: scope.Name}))
	server := newJobServer(mux)
	go func() {
		_ = s.servers.serve(server,
			netutil.LimitListener(listener, maxJobConnectionCount)) // It ends by Close or Shutdown.
	}()
	return func() { _ = server.Close() }
}

// restrictToMount rewrites a job's request so that it names scope and nothing else, or rejects it.
func (s *Service) restrictToMount(ctx context.Context, scope mount.Scope, message any) error {
	if scope.DigestRef != "" {
		return restrictToSnapshot(scope, message)
	}
	// Request ids are global, so each job gets its own range of them.
	idSuffix := "/" + scope.MountID
	switch request := message.(type) {
	case *tinev1.GetProgressRequest:
		request.RequestId += idSuffix
		return nil
	case *tinev1.GetStatusRequest:
		return restrictSelector(scope, &request.Mount)
	case *tinev1.CreateCheckpointRequest:
		request.RequestId += idSuffix
		return restrictSelector(scope, &request.Mount)
	case *tinev1.RestoreRequest:
		request.RequestId += idSuffix
		// A restore needs the lease, which proves that the name is still this workspace's. A check of the catalog here
		// would hide the outcome of an earlier try.
		return errors.Join(restrictSelector(scope, &request.Mount), restrictRefNames(scope, &request.Ref))
	case *tinev1.ListCheckpointsRequest:
		return s.restrictRefs(ctx, scope, &request.Name)
	case *tinev1.DiffRequest:
		return s.restrictComparison(ctx, scope, &request.OldRef, &request.NewRef)
	case *tinev1.StreamPatchRequest:
		return s.restrictComparison(ctx, scope, &request.OldRef, &request.NewRef)
	case *tinev1.ListDirectoryRequest:
		return s.restrictRefs(ctx, scope, &request.Ref)
	case *tinev1.StreamFileRequest:
		return s.restrictRefs(ctx, scope, &request.Ref)
	case *tinev1.FindSearchCandidatesRequest:
		if request.GetMount() == scope.MountID { // `tine rg` knows only the id, from the overlay that it searches.
			return nil
		}
		return restrictSelector(scope, &request.Mount)
	default:
		return errcode.PermissionDenied.Errorf(
			"this socket allows only status, checkpoint, log, diff, ls, cat, rg and restore of workspace %q",
			scope.Name)
	}
}

// restrictToSnapshot is restrictToMount for a mount by digest. The workspace that retains the snapshot may be another
// job's, so no request reaches its history, and no reply describes it.
func restrictToSnapshot(scope mount.Scope, message any) error {
	var ref *string
	switch request := message.(type) {
	case *tinev1.GetProgressRequest:
		request.RequestId += "/" + scope.MountID
		return nil
	case *tinev1.FindSearchCandidatesRequest:
		request.Mount = scope.MountID
		return nil
	case *tinev1.ListDirectoryRequest:
		ref = &request.Ref
	case *tinev1.StreamFileRequest:
		ref = &request.Ref
	}
	if ref == nil || (*ref != "" && *ref != scope.DigestRef) {
		return errcode.PermissionDenied.Errorf(
			"this socket belongs to a mount by digest, and allows only ls, cat and rg of %s", scope.DigestRef)
	}
	*ref = scope.DigestRef
	return nil
}

func newForeignError(scope mount.Scope, name string) error {
	return errcode.PermissionDenied.Errorf("this socket reaches only workspace %q, not %q", scope.Name, name)
}

// restrictSelector accepts any path, since a container sees the mount at a path of its own. It selects by
// scope.MountID, because a later mount may have the same name and path.
func restrictSelector(scope mount.Scope, selector *string) error {
	if *selector != "" && *selector != scope.Name && !filepath.IsAbs(*selector) {
		return newForeignError(scope, *selector)
	}
	*selector = scope.MountID
	return nil
}

func (s *Service) restrictComparison(ctx context.Context, scope mount.Scope, oldRef, newRef *string) error {
	if *oldRef == "" {
		return s.restrictRefs(ctx, scope, newRef)
	}
	return s.restrictRefs(ctx, scope, oldRef, newRef)
}

// restrictRefNames accepts the forms that start with the workspace's name, which may be left out. A digest could name
// anything.
func restrictRefNames(scope mount.Scope, refs ...*string) error {
	for _, ref := range refs {
		if name, _, _ := strings.Cut(*ref, "@"); name == "" {
			*ref = scope.Name + *ref
		} else if name != scope.Name {
			return newForeignError(scope, *ref)
		}
	}
	return nil
}

func (s *Service) restrictRefs(ctx context.Context, scope mount.Scope, refs ...*string) error {
	if err := restrictRefNames(scope, refs...); err != nil {
		return err
	}
	// Once the lease is lost, the workspace may be deleted and its name given to another.
	head, err := s.Catalog.Resolve(ctx, call.New(scope.Owner), scope.Name)
	if err == nil && head.GetWorkspaceId() != scope.WorkspaceID {
		return errcode.NotFound.Errorf("workspace %q has been deleted", scope.Name)
	}
	return err
}
