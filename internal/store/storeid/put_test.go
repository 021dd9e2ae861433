package storeid_test

import (
	"context"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/nuvola-labs/tine/internal/base/errcode"
	"github.com/nuvola-labs/tine/internal/store"
)

func TestPutFailsUnlessTheStoreReturnsEveryByte(t *testing.T) {
	t.Parallel()
	objects, storeID := createMarkedStore(t)
	verifier := startVerifier(t, objects, storeID)
	data := make([]byte, 3<<20)
	objects.SetInterceptor(func(_ context.Context, operation store.Operation, key string, proceed func() error) error {
		switch string(operation) + " " + key {
		case "put dropped":
			return nil
		case "get unreadable":
			return errcode.Unavailable
		case "put corrupt":
			defer objects.FlipByte(key, int64(len(data)-1))
		}
		return proceed()
	})
	require.NoError(t, verifier.Put(t.Context(), "intact", data))
	for key, expected := range map[string]errcode.Code{
		"dropped": errcode.FailedPrecondition, "unreadable": errcode.Unavailable, "corrupt": errcode.Unavailable,
	} {
		require.ErrorIs(t, verifier.Put(t.Context(), key, data), expected, key)
	}
	require.NoError(t, verifier.GetRejection())
}
