package capture

import (
	"errors"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/nuvola-labs/tine/internal/knownbug"
	"github.com/nuvola-labs/tine/internal/snapshot"
	"github.com/nuvola-labs/tine/internal/writers/gate"
)

// verifyRevertedStores toggles the files a and b at each step whose bit is in stepMask, and reverts them after the
// capture. a is set before b and cleared after it, so b is never set alone.
func verifyRevertedStores(t *testing.T, writers *gate.Gate, firstSize int64, stepMask int) {
	tracker, upper := newUnpausedTracker(t, writers)
	files := append(createOpenFiles(t, upper, firstSize, "a"), createOpenFiles(t, upper, 1, "b")...)
	var value byte
	setValue := func(next byte) {
		value = next
		storeWithSameSignature(t, tracker, files[1-value], 0, value)
		storeWithSameSignature(t, tracker, files[value], 0, value)
	}
	captured, err := tracker.Capture(&steppedContext{Context: t.Context(), onStep: func(step int) {
		if stepMask>>(step-1)&1 != 0 {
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
		verifyRevertedStores(t, &writers, smallChangeBytes+1, 1<<step)
	}
}

func TestCaptureSeesStoresThatAreRevertedBetweenItsReads(t *testing.T) {
	t.Parallel()
	if knownbug.ExpectFailure(t, "reverted-value-missed", "a state that never existed") {
		return
	}
	var writers gate.Gate
	for stepMask := range 1 << 7 {
		verifyRevertedStores(t, &writers, 1, stepMask)
	}
}
