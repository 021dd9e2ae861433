package api

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/nuvola-labs/tine/api/tinev1"
	"github.com/nuvola-labs/tine/internal/base/errcode"
	"github.com/nuvola-labs/tine/internal/host/mount"
)

// A call that is still running when its mount is removed must not select a later mount of that name or path.
func TestJobSelectsItsMountByID(t *testing.T) {
	t.Parallel()
	for _, selector := range []string{"", "job", "/workspace"} {
		require.NoError(t, restrictSelector(mount.Scope{MountID: "mount-id", Name: "job"}, &selector))
		require.Equal(t, "mount-id", selector)
	}
}

func TestSocketOfAMountByDigestReachesOnlyItsSnapshot(t *testing.T) {
	t.Parallel()
	scope := mount.Scope{MountID: "mount-id", Name: "other-job", DigestRef: "sha256:00"}
	restrict := func(message any) error { return new(Service).restrictToMount(t.Context(), scope, message) }
	for _, message := range []any{
		&tinev1.GetStatusRequest{}, &tinev1.ListCheckpointsRequest{}, &tinev1.DiffRequest{},
		&tinev1.StreamPatchRequest{OldRef: "other-job@0", NewRef: "other-job"}, &tinev1.RestoreRequest{},
		&tinev1.ListDirectoryRequest{Ref: "other-job"}, &tinev1.StreamFileRequest{Ref: "@1"},
		&tinev1.StreamFileRequest{Ref: "sha256:01"},
	} {
		require.ErrorIs(t, restrict(message), errcode.PermissionDenied, "%T", message)
	}
	read := &tinev1.StreamFileRequest{}
	require.NoError(t, restrict(read))
	require.Equal(t, scope.DigestRef, read.GetRef())
}
