package fusedev

import (
	"testing"

	"github.com/hanwen/go-fuse/v2/fuse"
	"github.com/stretchr/testify/require"

	"github.com/nuvola-labs/tine/internal/base/errcode"
)

func TestOnlyResendIsOptional(t *testing.T) {
	_, err := selectCapabilities(^uint64(fuse.CAP_NO_OPENDIR_SUPPORT))
	require.ErrorIs(t, err, errcode.Unsupported)
	require.ErrorContains(t, err, "lacks FUSE_NO_OPENDIR_SUPPORT, added in Linux 5.1")

	selected, err := selectCapabilities(^uint64(fuse.CAP_HAS_RESEND))
	require.NoError(t, err)
	require.Zero(t, selected&fuse.CAP_HAS_RESEND)

	selected, err = selectCapabilities(^uint64(0))
	require.NoError(t, err)
	require.NotZero(t, selected&fuse.CAP_HAS_RESEND)
	require.Zero(t, selected&(fuse.CAP_AUTO_INVAL_DATA|fuse.CAP_POSIX_ACL|fuse.CAP_PASSTHROUGH))
}
