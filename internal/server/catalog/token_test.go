package catalog

import (
	"crypto/rand"
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"

	"github.com/nuvola-labs/tine/api/controlv1"
	"github.com/nuvola-labs/tine/internal/base/errcode"
)

func (h *testHost) applyWithGrant(grant *controlv1.Grant, operation proto.Message) (any, error) {
	command := wrapOperation(operation)
	command.Caller = h.name
	command.Grant = grant
	return h.applyCommand(command)
}

func (h *testHost) forkWithGrant(grant *controlv1.Grant, ref, name string) (*testMount, error) {
	mount := h.newMount()
	response, err := h.applyWithGrant(grant, &controlv1.ForkRequest{
		RequestId: rand.Text(), Ref: ref, Name: name, Mount: mount.getIdentity(),
	})
	if err == nil {
		mount.workspace = response.(*controlv1.ForkResponse).GetWorkspace()
	}
	return mount, err
}

func TestTokenLimitsFollowMountsAndWorkspaces(t *testing.T) {
	f := newFixture(t)
	host := f.newHost("host0")
	host.createWorkspace("main").release()
	grant := &controlv1.Grant{TokenId: "a", MaxMountCount: new(uint64(1)), MaxWorkspaceCount: new(uint64(2))}
	first, err := host.forkWithGrant(grant, "main", "a-1")
	require.NoError(t, err)
	_, err = host.forkWithGrant(grant, "main", "a-2")
	require.ErrorContains(t, err, "limit of 1 mounts")
	_, err = host.applyWithGrant(grant, &controlv1.PinRequest{
		RequestId: rand.Text(), Mount: host.newMount().getIdentity(), Ref: "main", IsMount: true,
	})
	require.ErrorIs(t, err, errcode.LimitExceeded)

	f.requireApplied(host.name, &controlv1.ReleaseRequest{Mount: first.getIdentity(), KeepPins: true})
	_, err = host.forkWithGrant(grant, "main", "a-2")
	require.NoError(t, err)
	first.release()
	_, err = host.applyWithGrant(grant, &controlv1.AcquireRequest{
		RequestId: rand.Text(), Mount: host.newMount().getIdentity(), Name: "a-1",
	})
	require.ErrorIs(t, err, errcode.LimitExceeded, "the first mount was subtracted twice")

	host.reconcile()
	_, err = host.forkWithGrant(grant, "main", "a-3")
	require.ErrorContains(t, err, "limit of 2 workspaces")
	f.requireApplied("", &controlv1.DeleteWorkspaceRequest{Name: "a-1"})
	f.requireApplied("", &controlv1.DeleteWorkspaceRequest{Name: "a-2"})
	require.False(t, f.newReader().hasRow(newUsageKey("a")))
}

func TestGrantRestrictsDigestsListingsAndSelections(t *testing.T) {
	f := newFixture(t)
	host := f.newHost("host0")
	secret := host.createWorkspace("b-secret")
	secret.release()
	host.createWorkspace("main").release()
	for _, name := range []string{"a-1", "a-2", "a0", "c-x", "z"} {
		f.requireApplied("", &controlv1.ForkRequest{Ref: "main", Name: name})
	}
	grant := &controlv1.Grant{ReadPatterns: []string{"main", "*-x", "a-1"}, WritePatterns: []string{"a-*"}}
	_, err := host.forkWithGrant(grant, fmt.Sprintf("sha256:%x", secret.workspace.GetHead().GetDigest()), "a-3")
	require.ErrorIs(t, err, errcode.NotFound)

	for _, readPatterns := range [][]string{grant.GetReadPatterns(), {"main", "c-?", "a-1"}} {
		reader := f.newReader()
		reader.SetGrant(&controlv1.Grant{ReadPatterns: readPatterns, WritePatterns: grant.GetWritePatterns()})
		var names, pageTokens []string
		for request := (&controlv1.ListWorkspacesRequest{PageSize: 1}); len(names) == 0 || request.PageToken != ""; {
			page, err := reader.ListWorkspaces(request, f.now)
			require.NoError(t, err)
			names = append(names, page.GetWorkspaces()[0].GetName())
			request.PageToken = page.GetNextPageToken()
			pageTokens = append(pageTokens, request.PageToken)
		}
		require.Equal(t, []string{"a-1", "a-2", "c-x", "main"}, names)
		require.Equal(t, []string{"a-2", "c-x", "main", ""}, pageTokens)
	}

	response, err := host.applyWithGrant(grant, &controlv1.DeleteMatchingRequest{
		RequestId: rand.Text(), Filter: &controlv1.WorkspaceFilter{Selector: "!absent"},
	})
	require.NoError(t, err)
	requireEqualMessage(t, &controlv1.DeleteMatchingResponse{DeletedNames: []string{"a-1", "a-2"}},
		response.(proto.Message))
}

func TestRepeatedForkOfATokenKeepsAnExpiredHostsMount(t *testing.T) {
	f := newFixture(t)
	first := f.newHost("host0")
	second := f.newHost("host1")
	first.createWorkspace("main").release()
	grant := &controlv1.Grant{TokenId: "a"}
	mount, err := first.forkWithGrant(grant, "main", "job")
	require.NoError(t, err)
	first.lapse()
	request := &controlv1.AcquireRequest{
		RequestId: rand.Text(), Mount: second.newMount().getIdentity(), Name: "job",
		WorkspaceId: mount.workspace.GetId(),
	}
	_, err = second.applyWithGrant(grant, request)
	require.ErrorIs(t, err, errcode.LeaseHeld)
	request.WorkspaceId = 0
	request.RequestId = rand.Text()
	_, err = second.applyWithGrant(grant, request)
	require.NoError(t, err)
}

func TestRouteOfARequestIDOutlastsItsMount(t *testing.T) {
	f := newFixture(t)
	first := f.newHost("host0")
	second := f.newHost("host1")
	first.createWorkspace("main").release()
	fenced, err := first.forkWithGrant(nil, "main", "job")
	require.NoError(t, err)
	request := &controlv1.RouteRequest{RequestId: "bound", Workspace: "job"}
	bound := requireResponse[*controlv1.Route](f, "", request)
	requireEqualMessage(t, &controlv1.Route{HostName: "host0", MountId: fenced.id, Workspace: "job"}, bound)

	holder, err := second.acquire(&controlv1.AcquireRequest{Name: "job", Force: true})
	require.NoError(t, err)
	for prefersFenced, expected := range map[bool]*testMount{false: holder, true: fenced} {
		route, err := f.newReader().FindRoute(&controlv1.RouteRequest{Workspace: "job", PrefersFenced: prefersFenced})
		require.NoError(t, err)
		require.Equal(t, expected.id, route.GetMountId())
	}
	only := &controlv1.RouteRequest{Workspace: "job", RequiresOnlyMount: true}
	_, err = f.newReader().FindRoute(only)
	require.ErrorContains(t, err, "host1:"+holder.id+" (has the lease), host0:"+fenced.id+" (fenced)")
	fenced.release()
	require.Equal(t, holder.id, requireResponse[*controlv1.Route](f, "", only).GetMountId())
	holder.release()
	requireEqualMessage(t, bound, requireResponse[*controlv1.Route](f, "", request))
	f.requireRejected("", &controlv1.RouteRequest{Workspace: "job"}, errcode.NotFound)
	f.requireRejected("", &controlv1.RouteRequest{RequestId: "bound", Workspace: "main"}, errcode.InvalidArgument)
}
