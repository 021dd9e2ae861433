package catalog

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/nuvola-labs/tine/api/controlv1"
	"github.com/nuvola-labs/tine/internal/base/errcode"
	"github.com/nuvola-labs/tine/internal/protocol/naming"
)

func TestStartSelectsTheFirstCheckpointUntilThatIsTrimmed(t *testing.T) {
	t.Parallel()
	f := newFixture(t)
	mount := f.newHost("a").createWorkspace("main")
	mount.publish(mount.startAttempt())
	f.requireApplied("", &controlv1.ForkRequest{Ref: "main", Name: "job"})
	for ref, expected := range map[string]string{"main@start": "main@1", "job@start": "job@0"} {
		checkpoint, err := f.resolve(ref)
		require.NoError(t, err)
		require.Equal(t, expected, naming.FormatRef(checkpoint))
	}
	f.requireApplied("", &controlv1.SetOptionsRequest{Name: "main", KeepLast: new(uint64(1))})
	_, err := f.resolve("main@start")
	require.ErrorIs(t, err, errcode.NotFound)
}
