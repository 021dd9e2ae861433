package mount

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/nuvola-labs/tine/internal/base/errcode"
)

func TestDrainReportsAFailedSave(t *testing.T) {
	t.Parallel()
	f := startFixture(t)
	f.forkWithWork("job")
	f.faults.start("Upload#1")
	err := f.UnmountIdle(t.Context(), f.newCall("first"))
	require.Equal(t, errcode.UnsavedChanges, errcode.Classify(err), "%v", err)
	require.ErrorContains(t, err, `"job"`)
	require.ErrorContains(t, err, errInjected.Error())
	require.NoError(t, f.UnmountIdle(t.Context(), f.newCall("second")))
	require.Equal(t, "work", f.readHead("job"))
}
