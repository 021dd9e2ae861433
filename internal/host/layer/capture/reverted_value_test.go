package capture

import (
	"context"
	"errors"
	"sync"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/nuvola-labs/tine/internal/host/layer/writers/gate"
	"github.com/nuvola-labs/tine/internal/snapshot"
)

// verifyRevertedStores toggles the files a and b at each step whose bit is in stepMask, and reverts them after the
// capture. a is set before b and cleared after it, so b is never set alone.
func verifyRevertedStores(t *testing.T, writers *gate.Gate, access Access, firstSize int64, stepMask int) {
	tracker, upper := newUnpausedTracker(t, writers)
	hasPendingFaults := true
	tracker.config.PrepareSearch = prepareFakeSearch(func() Access { return access })
	tracker.config.StartPause = func(_ context.Context, pause Pause) (func(), error) {
		hasPendingFaults = hasPendingFaults && !pause.IsFreezing
		return func() {}, nil
	}
	files := append(createOpenFiles(t, upper, firstSize, "a"), createOpenFiles(t, upper, 1, "b")...)
	var value byte
	setValue := func(next byte) {
		value = next
		storeWithSameSignature(t, tracker, files[1-value], 0, value)
		storeWithSameSignature(t, tracker, files[value], 0, value)
	}
	captured, err := tracker.Capture(&steppedContext{Context: t.Context(), onStep: func(step int) {
		if hasPendingFaults && stepMask>>(step-1)&1 != 0 {
			setValue(1 - value)
		}
	}}, Options{})
	require.NoError(t, err)
	defer captured.Close()
	setValue(0)
	if values, err := readCapturedBytes(captured, 0); !errors.Is(err, snapshot.ErrChanged) {
		require.NoError(t, err)
		require.GreaterOrEqual(t, values["a"], values["b"], "a state that never existed, with step mask %b", stepMask)
	}
}

func TestCaptureSeesStoreToLargeFileThatIsRevertedBeforeUpload(t *testing.T) {
	t.Parallel()
	var writers gate.Gate
	for step := range 10 {
		verifyRevertedStores(t, &writers, DirectAccess, smallChangeBytes+1, 1<<step)
	}
}

func TestCaptureSeesStoresThatAreRevertedBetweenItsReads(t *testing.T) {
	t.Parallel()
	var writers gate.Gate
	for stepMask := range 1 << 7 {
		verifyRevertedStores(t, &writers, MappedAccess, 1, stepMask)
		verifyRevertedStores(t, &writers, UnknownAccess, 1, stepMask)
	}
}

func TestLargeFileThatIsMappedDuringACaptureNeedsAFreeze(t *testing.T) {
	t.Parallel()
	var writers gate.Gate
	for _, laterAccess := range []Access{BufferedAccess, MappedAccess} {
		tracker, upper := newUnpausedTracker(t, &writers)
		file := createOpenFiles(t, upper, 2*maxRereadBytes, "large")[0]
		var searchCount, freezeCount int
		tracker.config.PrepareSearch = prepareFakeSearch(func() Access {
			if searchCount++; searchCount > 1 {
				return laterAccess
			}
			return BufferedAccess
		})
		tracker.config.StartPause = func(_ context.Context, pause Pause) (func(), error) {
			if pause.IsFreezing {
				freezeCount++
			}
			return func() {}, nil
		}
		growOnce := sync.OnceFunc(func() { require.NoError(t, file.Truncate(3*maxRereadBytes)) })
		captured, err := tracker.Capture(&steppedContext{Context: t.Context(), onStep: func(int) {
			if searchCount > 0 {
				growOnce()
			}
		}}, Options{})
		require.NoError(t, err)
		captured.Close()
		require.EqualValues(t, 3*maxRereadBytes, captured.ContentBytes)
		require.Equal(t, laterAccess == MappedAccess, freezeCount > 0, "freeze with later access %d", laterAccess)
	}
}
