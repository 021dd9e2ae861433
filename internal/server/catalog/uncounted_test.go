package catalog

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/nuvola-labs/tine/api/controlv1"
)

func TestUncountedCheckpointsTrimNoEarlierOne(t *testing.T) {
	f := newFixture(t)
	mount := f.mountNew("job")
	f.requireApplied("", &controlv1.SetOptionsRequest{Name: "job", KeepLast: new(uint64(2))})
	steps := []struct {
		isUncounted   bool
		expectedFirst uint64
	}{{false, 1}, {true, 1}, {true, 1}, {false, 2}, {false, 3}, {false, 4}, {false, 7}, {false, 8}}
	for _, step := range steps {
		request := mount.startAttempt()
		request.IsUncounted = step.isUncounted
		head := mount.publish(request).GetCheckpoint().GetSequence()
		_, err := f.resolve(fmt.Sprint("job@", step.expectedFirst))
		require.NoError(t, err, "at sequence %d", head)
		_, err = f.resolve(fmt.Sprint("job@", step.expectedFirst-1))
		require.Error(t, err, "at sequence %d", head)
	}
}
