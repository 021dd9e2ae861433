package restore

import (
	"errors"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/nuvola-labs/tine/internal/base/errcode"
	"github.com/nuvola-labs/tine/internal/snapshot/exclude"
)

// The caller keeps or drops its intent by the error's class and errno, so those must be the rollback's.
func TestFailedRollBackDeterminesTheErrorClass(t *testing.T) {
	for name, test := range map[string]struct{ commitErr, rollBackErr error }{
		"store outage after a conflict": {errcode.UnsavedChanges.Errorf("write"), errcode.Unavailable.Errorf("outage")},
		"ENOMEM after a full layer":     {unix.EDQUOT, unix.ENOMEM},
	} {
		t.Run(name, func(t *testing.T) {
			f := newFixture(t, files{"a": newFile("old")}, files{"a": newFile("new")})
			var hasCommitFailed atomic.Bool
			f.onCall = func(method string) error {
				if hasCommitFailed.Load() && method == "HasWriter a" {
					return test.rollBackErr
				}
				if strings.HasPrefix(method, "HasWriter "+exclude.StagingPrefix) {
					hasCommitFailed.Store(true)
					return test.commitErr
				}
				return nil
			}
			err := f.restore()
			require.ErrorIs(t, err, ErrInterrupted)
			require.Equal(t, "new", f.readContents()["a"])
			require.ErrorContains(t, err, test.commitErr.Error())
			require.Equal(t, errcode.Classify(test.rollBackErr), errcode.Classify(err))
			expectedErrno, _ := errors.AsType[unix.Errno](test.rollBackErr)
			errno, _ := errors.AsType[unix.Errno](err)
			require.Equal(t, expectedErrno, errno)
		})
	}
}
