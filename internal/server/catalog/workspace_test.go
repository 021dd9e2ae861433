package catalog

import (
	"encoding/hex"
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/types/known/durationpb"

	"github.com/nuvola-labs/tine/api/controlv1"
	"github.com/nuvola-labs/tine/internal/base/errcode"
	"github.com/nuvola-labs/tine/internal/protocol/limits"
	"github.com/nuvola-labs/tine/internal/protocol/naming"
	"github.com/nuvola-labs/tine/internal/server/catalog/catalogv1"
)

func TestResolve(t *testing.T) {
	f := newFixture(t)
	trunk := f.newHost("a").startImport("main")
	var digests []string
	for _, commit := range []string{"dddd", "aaaa1", "aaaa2", "bbbb", "bbbb"} {
		request := trunk.startAttempt()
		request.GitCommit = commit + strings.Repeat("0", 40-len(commit))
		digests = append(digests, "sha256:"+hex.EncodeToString(trunk.publish(request).GetCheckpoint().GetDigest()))
	}
	f.requireApplied("", &controlv1.SetOptionsRequest{Name: "main", KeepLast: new(uint64(4))})
	testCases := map[string]uint64{"main": 5, "main@2": 2, "main@git:AAAA2": 3, "main@git:bbbb": 5, digests[1]: 2}
	for ref, expected := range testCases {
		checkpoint, err := f.resolve(ref)
		require.NoError(t, err, ref)
		require.Equal(t, expected, checkpoint.GetSequence(), ref)
	}
	for expected, refs := range map[errcode.Code][]string{
		errcode.NotFound: {"other", "main@0", "main@1", "main@6", "main@git:dddd", "main@git:cccc", digests[0]},
		errcode.InvalidArgument: {
			"", "main@", "main@-1", "main@git:aaa", "main@git:aaaa", "sha256:ab", "../main", "-main",
			strings.Repeat("a", 129),
		},
	} {
		for _, ref := range refs {
			_, err := f.resolve(ref)
			require.ErrorIs(t, err, expected, ref)
		}
	}
}

func TestForkOutlivesItsParent(t *testing.T) {
	f := newFixture(t)
	trunk := f.newHost("a").createWorkspace("main")
	f.requireApplied("", &controlv1.SetOptionsRequest{
		Name:               "main",
		SetLabels:          map[string]string{"kind": "trunk"},
		AddExcludePatterns: []string{"*.o"},
	})
	f.requireApplied("", &controlv1.ForkRequest{Ref: "main", Name: fmt.Sprintf("main-%d", f.index+2)})
	request := &controlv1.ForkRequest{
		Ref:     "main",
		Options: &controlv1.WorkspaceOptions{ExcludePatterns: []string{"!keep.o"}},
	}
	fork := requireResponse[*controlv1.ForkResponse](f, "", request).GetWorkspace()
	require.Equal(t, fmt.Sprintf("main-%d.1", f.index), fork.GetName())
	requireEqualMessage(t, &controlv1.WorkspaceOptions{ExcludePatterns: []string{"*.o", "!keep.o"}}, fork.GetOptions())
	require.Equal(t, "main@1", fork.GetHead().GetForkedFrom())
	f.requireRejected("", &controlv1.ForkRequest{Ref: "main", Name: fork.GetName()}, errcode.AlreadyExists)

	f.requireRejected("", &controlv1.DeleteWorkspaceRequest{Name: "main"}, errcode.LeaseHeld)
	trunk.release()
	f.requireApplied("", &controlv1.DeleteWorkspaceRequest{Name: "main"})
	found, err := f.resolve("sha256:" + hex.EncodeToString(trunk.workspace.GetHead().GetDigest()))
	require.NoError(t, err)
	require.Equal(t, trunk.workspace.GetHead().GetRoot(), found.GetRoot())
	require.Zero(t, found.GetSequence())
}

func TestProtectRejectsMountAndDeleteButNotImport(t *testing.T) {
	a := newFixture(t).newHost("a")
	a.createWorkspace("main").release()
	a.requireApplied("", &controlv1.SetOptionsRequest{Name: "main", Protect: new(true)})
	a.requireApplied("", &controlv1.SetOptionsRequest{Name: "main", SetLabels: map[string]string{"kind": "trunk"}})
	_, err := a.acquire(&controlv1.AcquireRequest{Name: "main", Force: true})
	require.ErrorIs(t, err, errcode.PermissionDenied)
	a.requireRejected("", &controlv1.DeleteWorkspaceRequest{Name: "main"}, errcode.PermissionDenied)
	a.createWorkspace("main").release()
	a.requireApplied("", &controlv1.SetOptionsRequest{Name: "main", Protect: new(false)})
	a.requireApplied("", &controlv1.DeleteWorkspaceRequest{Name: "main"})
}

func (f *fixture) listNames(filter *controlv1.WorkspaceFilter) (names []string) {
	for request := (&controlv1.ListWorkspacesRequest{Filter: filter, PageSize: 2}); ; {
		page, err := f.newReader().ListWorkspaces(request, f.now)
		require.NoError(f.t, err)
		for _, workspace := range page.GetWorkspaces() {
			names = append(names, workspace.GetName())
		}
		request.PageToken = page.GetNextPageToken()
		if request.GetPageToken() == "" {
			return names
		}
	}
}

func TestListAndDeleteByFilter(t *testing.T) {
	f := newFixture(t)
	f.newHost("a").createWorkspace("main")
	for _, name := range []string{"a", "b", "c", "d"} {
		f.now = f.now.Add(time.Hour)
		labels := map[string]string{"name": name, "team": map[bool]string{true: "x", false: "y"}[name < "c"]}
		f.requireApplied("", &controlv1.ForkRequest{
			Ref:     "main",
			Name:    name,
			Options: &controlv1.WorkspaceOptions{Labels: labels},
		})
	}
	testCases := map[string]string{
		"":              "a b c d main",
		"team=x":        "a b",
		"team!=x":       "c d main",
		"!team":         "main",
		"team, name!=b": "a c d",
	}
	for selector, expected := range testCases {
		require.Equal(
			t, expected, strings.Join(f.listNames(&controlv1.WorkspaceFilter{Selector: selector}), " "), selector,
		)
	}
	old := &controlv1.WorkspaceFilter{OlderThan: durationpb.New(2 * time.Hour)}
	require.Equal(t, []string{"a", "b", "main"}, f.listNames(old))
	request := &controlv1.DeleteMatchingRequest{Filter: old}
	for range 2 {
		expected := &controlv1.DeleteMatchingResponse{DeletedNames: []string{"a", "b"}, SkippedNames: []string{"main"}}
		requireEqualMessage(t, expected, requireResponse[*controlv1.DeleteMatchingResponse](f, "", request))
	}
	for _, selector := range []string{"", ",", "=x", "!team=x"} {
		f.requireRejected(
			"",
			&controlv1.DeleteMatchingRequest{Filter: &controlv1.WorkspaceFilter{Selector: selector}},
			errcode.InvalidArgument,
		)
	}
}

func TestDeleteMatchingPagesShareARequestID(t *testing.T) {
	f := newFixture(t)
	f.newHost("a").createWorkspace("main")
	for range maxDeletedCount + 5 {
		f.requireApplied("", &controlv1.ForkRequest{Ref: "main"})
	}
	request := &controlv1.DeleteMatchingRequest{Filter: &controlv1.WorkspaceFilter{Selector: "!kept"}}
	request.PageToken = requireResponse[*controlv1.DeleteMatchingResponse](f, "", request).GetNextPageToken()
	require.Empty(t, requireResponse[*controlv1.DeleteMatchingResponse](f, "", request).GetNextPageToken())
	require.Equal(t, []string{"main"}, f.listNames(nil))
}

func TestLogAndRetainedListings(t *testing.T) {
	f := newFixture(t)
	a := f.newHost("a")
	trunk := a.createWorkspace("main")
	f.requireApplied("a", &controlv1.PinRequest{Mount: a.newMount().getIdentity(), Ref: "main"})
	f.requireApplied("", &controlv1.ForkRequest{Ref: "main", Name: "job"})
	f.requireApplied("", &controlv1.SetOptionsRequest{Name: "main", KeepLast: new(uint64(3))})
	for range 5 {
		trunk.publish(trunk.startAttempt())
	}
	f.requireApplied("", &controlv1.SetOptionsRequest{Name: "main", KeepLast: new(uint64(0))})
	type page interface {
		GetCheckpoints() []*controlv1.Checkpoint
		GetNextPageToken() string
	}
	listRefs := func(getPage func(token string) (page, error)) (refs []string) {
		for token := ""; ; {
			next, err := getPage(token)
			require.NoError(t, err)
			for _, checkpoint := range next.GetCheckpoints() {
				refs = append(refs, fmt.Sprintf("%s@%d", checkpoint.GetWorkspace(), checkpoint.GetSequence()))
			}
			token = next.GetNextPageToken()
			if token == "" {
				return refs
			}
		}
	}
	for name, expected := range map[string][]string{"main": {"main@6", "main@5", "main@4"}, "job": {"job@0"}} {
		require.Equal(t, expected, listRefs(func(token string) (page, error) {
			return f.newReader().ListCheckpoints(&controlv1.ListCheckpointsRequest{
				Name:      name,
				PageSize:  2,
				PageToken: token,
			})
		}))
	}
	require.Equal(
		t, []string{"main@1", "main@4", "main@5", "main@6", "job@0"}, listRefs(func(token string) (page, error) {
			return f.newReader().ListRetained(&controlv1.ListRetainedRequest{PageSize: 2, PageToken: token})
		}),
	)
}

func TestExpiryWaitsForMountsAndKeptLayers(t *testing.T) {
	f := newFixture(t)
	a := f.newHost("a")
	mount := a.createWorkspace("job")
	f.requireApplied("", &controlv1.SetOptionsRequest{Name: "job", Ttl: durationpb.New(time.Hour)})
	expireAfter := func(duration time.Duration) uint64 {
		f.now = f.now.Add(duration)
		ids, err := f.newReader().ListExpiryChecks(f.now, 10)
		require.NoError(t, err)
		return requireResponse[uint64](f, "", &catalogv1.ExpireWorkspaces{WorkspaceIds: ids})
	}
	require.Zero(t, expireAfter(2*time.Hour))
	a.lapse()
	require.Zero(t, expireAfter(2*time.Hour))
	f.now = f.now.Add(30 * time.Minute)
	a.reconcile(mount)
	mount.release()
	require.Zero(t, expireAfter(59*time.Minute))
	require.EqualValues(t, 1, expireAfter(time.Minute))
	require.Empty(t, f.listNames(nil))
}

func TestOptionLimits(t *testing.T) {
	f := newFixture(t)
	f.newHost("a").createWorkspace("main")
	for index := range limits.MaxLabelCount {
		f.requireApplied("", &controlv1.SetOptionsRequest{
			Name:      "main",
			SetLabels: map[string]string{fmt.Sprint(index): ""},
		})
	}
	for _, request := range []*controlv1.SetOptionsRequest{
		{SetLabels: map[string]string{"extra": ""}},
		{SetLabels: map[string]string{"0": "a,b"}},
		{SetLabels: map[string]string{"0": "\x1b[2J"}},
		{Ttl: durationpb.New(-time.Second)},
		{AddExcludePatterns: []string{"a\nb"}},
		{RequestId: "a\x00b"},
	} {
		request.Name = "main"
		f.requireRejected("", request, errcode.InvalidArgument)
	}
	f.requireApplied("", &controlv1.SetOptionsRequest{
		Name:         "main",
		RemoveLabels: []string{"0"},
		SetLabels:    map[string]string{"extra": ""},
	})
}

func FuzzParseRef(f *testing.F) {
	seeds := []string{"main", "main@12", "main@git:ABCD", "sha256:" + strings.Repeat("ab", 32), "a@@", "sha256:"}
	for _, seed := range seeds {
		f.Add(seed)
	}
	f.Fuzz(func(t *testing.T, text string) {
		ref, err := naming.ParseRef(text)
		if err != nil {
			require.ErrorIs(t, err, errcode.InvalidArgument)
			return
		}
		reparsed, err := naming.ParseRef(ref.String())
		require.NoError(t, err)
		require.Equal(t, ref, reparsed)
	})
}

func FuzzListWorkspaces(f *testing.F) {
	f.Add("a=b,c!=d,!e,f", "main")
	f.Add("a=,!", "\x00")
	f.Fuzz(func(t *testing.T, selector, token string) {
		request := &controlv1.ListWorkspacesRequest{
			Filter:    &controlv1.WorkspaceFilter{Selector: selector},
			PageToken: token,
		}
		reader := newFixture(t).newReader()
		if _, err := reader.ListWorkspaces(request, time.Now()); err != nil {
			require.ErrorIs(t, err, errcode.InvalidArgument)
		}
		if _, err := reader.ListRetained(&controlv1.ListRetainedRequest{PageToken: token}); err != nil {
			require.ErrorIs(t, err, errcode.InvalidArgument)
		}
	})
}
