package verify

import (
	"context"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/nuvola-labs/tine/internal/base/errcode"
	"github.com/nuvola-labs/tine/internal/format/tree"
	"github.com/nuvola-labs/tine/internal/host/call"
	"github.com/nuvola-labs/tine/internal/linux/caller"
	"github.com/nuvola-labs/tine/internal/snapshot"
)

func TestCheckSharesOnlyAReadThatBeginsAfterIt(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		source := &testSource{}
		saved, blob := source.buildCheckpoint(t, 1)
		root, err := tree.DecodeRoot(saved.GetRoot())
		require.NoError(t, err)
		reader := snapshot.NewReader(source, snapshot.ReaderConfig{})
		checker := NewLossChecker(reader, source, func() uint64 { return 0 })
		checkBlob := func(beforeRead func()) error {
			selects := func(_ context.Context, object snapshot.Object) (isChecked, descends bool) {
				isChecked = object.Ref.Digest == blob.Digest
				if isChecked {
					beforeRead()
				}
				return isChecked, true
			}
			forkID := blob.Locator.Pack.Workspace + 1
			_, err := checker.CheckSelected(t.Context(), call.New(caller.Identity{}), forkID, root.Ref, selects)
			return err
		}
		var concurrentErr error
		require.NoError(t, checkBlob(func() {
			time.Sleep(time.Millisecond)
			concurrentErr = checkBlob(func() {})
			source.missingExtent = blob.Locator.Extent // A second read would fail.
		}))
		require.NoError(t, concurrentErr)
		require.ErrorIs(t, checkBlob(func() {}), errcode.Corrupt)
	})
}
