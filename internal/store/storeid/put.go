package storeid

import (
	"bytes"
	"context"
	"errors"
	"fmt"

	"github.com/nuvola-labs/tine/internal/base/errcode"
	"github.com/nuvola-labs/tine/internal/store"
)

// maxUrgentReadBackBytes selects the objects whose read-back precedes the queued uploads. Otherwise no upload of a
// backlog would finish before the last PUT.
const maxUrgentReadBackBytes = 1 << 20

// ErrNotReadBack marks the errors of a Put whose PUT a store has acknowledged.
var ErrNotReadBack = errors.New("the store acknowledged a write, but does not return it")

// Put implements store.Store. An acknowledgement shows neither which store took data nor that it can be read. So Put
// succeeds only once one endpoint has returned all of data, and then the marker.
func (v *Verifier) Put(ctx context.Context, key string, data []byte) error {
	err := v.runVerified(ctx, func(ctx context.Context) error { return v.Store.Put(ctx, key, data) })
	if err != nil {
		return err
	}
	if err := v.ReadBack(ctx, key, data); err != nil {
		return fmt.Errorf("%w: %w", ErrNotReadBack, err)
	}
	return nil
}

// ReadBack returns nil if the store that has the marker has exactly data under key.
func (v *Verifier) ReadBack(ctx context.Context, key string, data []byte) error {
	class := store.ClassDemandRead
	if len(data) > maxUrgentReadBackBytes {
		class = store.GetClass(ctx, store.ClassLargeUpload)
	}
	compare := func(stored []byte) error {
		if bytes.Equal(stored, data) {
			return nil
		}
		return errcode.Corrupt.Errorf("the %d bytes of object %q differ from the %d that were written; "+
			"check the store's disks", len(stored), key, len(data))
	}
	err := v.runVerified(store.WithClass(ctx, class), func(ctx context.Context) error {
		// The extra byte detects a longer object.
		_, err := store.GetVerified(ctx, v, key, 0, int64(len(data))+1, compare)
		return err
	})
	switch errcode.Classify(err) {
	case errcode.NotFound:
		return NewMissingObjectError(key)
	case errcode.Corrupt: // The caller still has data, so nothing is lost.
		return errcode.Unavailable.Errorf("%s", err.Error())
	default:
		return err
	}
}

// getWithMarker returns the first length bytes of key, from an endpoint that has the marker.
func (v *Verifier) getWithMarker(ctx context.Context, key string, length int64) (data []byte, err error) {
	err = v.runVerified(ctx, func(ctx context.Context) (err error) {
		data, err = v.Get(ctx, key, 0, length)
		return err
	})
	return data, err
}

// NewMissingObjectError returns ErrWrongStore for a key that is absent after a successful PUT.
func NewMissingObjectError(key string) error {
	return errcode.FailedPrecondition.Errorf("%w: object %q was uploaded, and is not in the store that has the "+
		"marker; check that every S3 endpoint of this node and of the leader reaches the same store",
		ErrWrongStore, key)
}
