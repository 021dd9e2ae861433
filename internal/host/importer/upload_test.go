package importer

import (
	"io"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/nuvola-labs/tine/internal/base/errcode"
)

func TestUploadsShareTheScratchSpace(t *testing.T) {
	var totalBytes atomic.Int64
	first := &uploadSpace{maxBytes: 10, totalBytes: &totalBytes, maxTotalBytes: 15}
	require.NoError(t, first.reserve(10))
	require.ErrorIs(t, first.reserve(1), errcode.LimitExceeded)
	second := &uploadSpace{
		maxBytes: 10, totalBytes: &totalBytes, maxTotalBytes: 15, content: strings.NewReader("6bytes"),
	}
	_, err := io.ReadAll(second)
	require.ErrorIs(t, err, errcode.NoSpace)
	require.Equal(t, first.usedBytes+second.usedBytes, totalBytes.Load())
}
