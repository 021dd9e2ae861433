package api

import (
	"context"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/nuvola-labs/tine/api/tinev1"
	"github.com/nuvola-labs/tine/internal/base/errcode"
	"github.com/nuvola-labs/tine/internal/linux/caller"
	"github.com/nuvola-labs/tine/internal/protocol/control"
)

func TestRequestIDOfTheFarFutureIsRejected(t *testing.T) {
	t.Parallel()
	i := interceptor{authorize: func(context.Context, any) (caller.Identity, error) { return caller.Identity{}, nil }}
	admit := func(requestID string) error {
		_, err := i.admit(t.Context(), &tinev1.CreateCheckpointRequest{RequestId: requestID})
		return err
	}
	require.NoError(t, admit(control.NewRequestID()))
	require.NoError(t, admit("plain"))
	require.ErrorIs(t, admit("07ffffff-ffff-7000-8000-000000000000"), errcode.InvalidArgument)
}
