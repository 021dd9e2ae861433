package gateway

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/nuvola-labs/tine/api/tinev1"
	"github.com/nuvola-labs/tine/internal/base/errcode"
)

func TestMoveOfASuspendedMountIsUnavailable(t *testing.T) {
	checkState := func(state string, options *tinev1.MountOptions) error {
		status := &tinev1.GetStatusResponse{Mount: &tinev1.Mount{State: state}, MountOptions: options}
		return checkMovable(status, "host0")
	}
	options := &tinev1.MountOptions{}
	require.NoError(t, checkState("writable", options))
	require.ErrorIs(t, checkState("read_only", options), errcode.Unavailable)
	require.ErrorIs(t, checkState("read_only", nil), errcode.FailedPrecondition)
	require.ErrorIs(t, checkState("fenced", options), errcode.FailedPrecondition)
}
