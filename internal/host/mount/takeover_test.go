package mount

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/nuvola-labs/tine/internal/base/errcode"
	"github.com/nuvola-labs/tine/internal/host/lease"
)

// startWithOtherHolder returns the lease that another host has on the workspace "job".
func startWithOtherHolder(t *testing.T) (*fixture, *lease.Lease) {
	f := startFixture(t)
	prepareUnmounted(f, "job")
	held, err := f.takeOver("job", false)
	require.NoError(t, err)
	f.faults.cause = errcode.NoSpace
	return f, held
}

func TestTakeoverThatCannotWriteItsRecordFencesNoMount(t *testing.T) {
	t.Parallel()
	f, held := startWithOtherHolder(t)
	f.faults.start("SaveMount#1")
	err := runMount(true)(f, f.newCall("takeover"), "job")
	require.Equal(t, errcode.NoSpace, errcode.Classify(err), "%v", err)
	_, err = held.Confirm(t.Context(), "")
	require.NoError(t, err)
}

func TestFailedRepetitionOfATakeoverReportsTheFencing(t *testing.T) {
	t.Parallel()
	f, held := startWithOtherHolder(t)
	runTry := func(failingStep string, expected errcode.Code) error {
		f.faults.start(failingStep)
		err := runMount(true)(f, f.newCall("takeover"), "job")
		require.Equal(t, expected, errcode.Classify(err), "%s: %v", failingStep, err)
		return err
	}
	require.ErrorIs(t, runTry("AcquireReply#1", errcode.OutcomeUnknown), errInjected)
	_, err := held.Confirm(t.Context(), "")
	require.ErrorIs(t, err, errcode.Fenced)

	// The first two steps precede the lease, and the third follows it.
	for _, step := range []string{"CreateLayer#1", "SaveMount#1", "CreateLayer#2"} {
		require.ErrorContains(t, runTry(step, errcode.OutcomeUnknown), "fenced", step)
	}
	f.CheckStore = func() error { return errcode.FailedPrecondition.Errorf("%w", errInjected) }
	require.ErrorContains(t, runTry("", errcode.FailedPrecondition), "fenced")
	f.CheckStore = func() error { return nil }
	require.NoError(t, runMount(true)(f, f.newCall("takeover"), "job"))
}
