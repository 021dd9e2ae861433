package fusedev

import (
	"testing"

	"github.com/hanwen/go-fuse/v2/fuse"
	"github.com/stretchr/testify/require"

	"github.com/nuvola-labs/tine/internal/errcode"
)

func TestKernelWithoutResendIsRefused(t *testing.T) {
	_, err := selectCapabilities(^uint64(fuse.CAP_HAS_RESEND))
	require.ErrorIs(t, err, errcode.Unsupported)
	require.ErrorContains(t, err, "lacks FUSE_HAS_RESEND, added in Linux 6.9")

	selected, err := selectCapabilities(^uint64(0))
	require.NoError(t, err)
	require.Zero(t, selected&(fuse.CAP_AUTO_INVAL_DATA|fuse.CAP_POSIX_ACL|fuse.CAP_PASSTHROUGH))
}
