package checkpoint

import (
	"context"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/nuvola-labs/tine/api/controlv1"
	"github.com/nuvola-labs/tine/internal/base/errcode"
	"github.com/nuvola-labs/tine/internal/host/call"
	"github.com/nuvola-labs/tine/internal/linux/caller"
)

// unretainedService is a catalog that no longer retains the checkpoint, which still needs stagedPacks.
type unretainedService struct{ stagedPacks []*controlv1.Pack }

func (unretainedService) WaitForStored(
	context.Context, *controlv1.WaitForStoredRequest,
) (*controlv1.WaitForStoredResponse, error) {
	return nil, errcode.NotFound
}

func (s unretainedService) CheckCopies(
	context.Context, *controlv1.CheckCopiesRequest,
) (*controlv1.CheckCopiesResponse, error) {
	return &controlv1.CheckCopiesResponse{NeededPacks: &controlv1.NeededPacks{Staged: s.stagedPacks}}, nil
}

func TestCopyDoesNotWaitForAPackThatTheCatalogHasDropped(t *testing.T) {
	t.Parallel()
	kept, dropped := &controlv1.Pack{Size: 1}, &controlv1.Pack{Size: 2}
	for name, remaining := range map[string][]*controlv1.Pack{"checkpoint is gone": nil, "one pack remains": {kept}} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			synctest.Test(t, func(t *testing.T) {
				var copied []*controlv1.Pack
				copyPacks := func(_ context.Context, needed *controlv1.NeededPacks, reportProgress func()) error {
					reportProgress() // The copy of kept is deleted as unused, and made again.
					if slices.Contains(needed.GetStaged(), dropped) {
						return errcode.NotFound
					}
					copied = needed.GetStaged()
					return nil
				}
				ctx, cancel := context.WithTimeout(t.Context(), 10*time.Minute)
				defer cancel()
				err := (&Catalog{CopyPacks: copyPacks}).copyStagedPacks(
					ctx, call.New(caller.Identity{}), unretainedService{remaining}, &controlv1.Checkpoint{},
					&controlv1.NeededPacks{Staged: []*controlv1.Pack{kept, dropped}},
				)
				require.NoError(t, err)
				require.Equal(t, remaining, copied)
			})
		})
	}
}
