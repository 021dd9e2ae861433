package api

import (
	"testing"

	"github.com/stretchr/testify/require"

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
