package pack

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"time"

	"github.com/nuvola-labs/tine/internal/base/errcode"
)

const (
	// maxUploadCount bounds the uploads of one pack, whose delays add up to about 10 s.
	// A timeout would not do, since an upload may wait for minutes in the queue of a busy store.
	maxUploadCount = 14

	minRetryDelay = 25 * time.Millisecond
	maxRetryDelay = 2 * time.Second
)

// upload stores data, and leaves in info.ID the ID under which it succeeded.
// An ID whose upload is in doubt is given up.
func (w *Writer) upload(info *Info, stream Stream, data []byte) error {
	var delay time.Duration
	for uploadCount := 1; ; uploadCount++ {
		err := w.config.Upload(context.WithValue(w.ctx, streamKey{}, stream), info.ID, data)
		if err == nil {
			return nil
		}
		if !errors.Is(err, errcode.ErrWriteInDoubt) || uploadCount == maxUploadCount {
			return fmt.Errorf("upload pack %s: %w", info.ID, err)
		}
		select {
		case <-time.After(delay/2 + rand.N(delay/2+1)):
			info.ID = w.newID()
			delay = min(max(2*delay, minRetryDelay), maxRetryDelay)
		case <-w.ctx.Done():
			return context.Cause(w.ctx)
		}
	}
}
