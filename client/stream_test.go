package client_test

import (
	"bytes"
	"context"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/nuvola-labs/tine/api/tinev1"
	"github.com/nuvola-labs/tine/client"
)

func TestBrokenStreamContinuesOnlyWithTheSameStart(t *testing.T) {
	for repeated, expected := range map[string]string{"abcdef": "abcdef", "abXdef": "", "ab": ""} {
		daemon := &fakeDaemon{
			steps: []step{dropConnection, dropConnection, succeed}, archives: []string{"abc", "a", repeated},
		}
		var archive bytes.Buffer
		err := serveDaemon(t, time.Minute, daemon).WriteArchive(t.Context(), &tinev1.StreamArchiveRequest{}, &archive)
		if expected == "" {
			require.ErrorIs(t, err, client.Unavailable)
			require.Equal(t, "abc", archive.String())
		} else {
			require.NoError(t, err)
			require.Equal(t, expected, archive.String())
		}
	}
}

func TestLongCallOutlastsASecondBrokenConnection(t *testing.T) {
	t.Parallel()
	dropAfterRetryWindow := func(ctx context.Context) error {
		time.Sleep(5 * time.Second)
		return dropConnection(ctx)
	}
	_, host := startDaemon(t, time.Minute, dropConnection, dropAfterRetryWindow, succeed)
	_, err := host.Import(t.Context(), &tinev1.ImportRequest{})
	require.NoError(t, err)
}
