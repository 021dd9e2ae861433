package mount

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/nuvola-labs/tine/api/tinev1"
	"github.com/nuvola-labs/tine/internal/host/call"
	"github.com/nuvola-labs/tine/internal/host/record"
)

func TestRepetitionTakesThePathOfATryThatHasNoIntent(t *testing.T) {
	openers := map[string]func(f *fixture, c *call.Call, path string) (Info, error){
		"fork": func(f *fixture, c *call.Call, path string) (Info, error) {
			request := &tinev1.ForkRequest{RequestId: c.RequestID, Ref: "main", Name: "job", Path: path}
			return f.Fork(f.Context(), c, request, nil)
		},
		"mount": func(f *fixture, c *call.Call, path string) (Info, error) {
			request := &tinev1.MountWorkspaceRequest{RequestId: c.RequestID, Ref: "main", Path: path}
			return f.MountWorkspace(f.Context(), c, request)
		},
	}
	for name, open := range openers {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			f := startFixture(t)
			path := f.getPath("chosen")
			// This is all that a crash between the record and the intent leaves.
			first := &record.Mount{RequestID: "open", Path: path}
			_, err := f.Records.CreateMount(first)
			require.NoError(t, err)
			f.mayConnect = make(chan struct{})
			f.restartWorker()
			require.True(t, f.mounts.isReserved(path))

			// The session starts only when the repetition ends its first try, so the reconciler cannot come first.
			f.faults.start("")
			f.faults.setHook("SetStage#1", func() { close(f.mayConnect) })
			c := f.newCall("open")
			require.False(t, c.MayHaveCommitted)
			info, err := open(f, c, path)
			require.NoError(t, err)
			require.Equal(t, path, info.Path)
			f.requirePinsOfListedMounts()
			require.Len(t, f.List(), 1)
		})
	}
}
