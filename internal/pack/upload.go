package pack

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"time"

	"github.com/nuvola-labs/tine/internal/errcode"
)

const (
	// Uploads of one pack start during retryWindow, plus a second for each retryBytesPerSecond.
	// A large pack so outlasts one upload that runs into the store's timeout.
	retryWindow         = 10 * time.Second
	retryBytesPerSecond = 256 << 10

	minRetryDelay = 25 * time.Millisecond
	maxRetryDelay = 2 * time.Second
)

// upload stores data, and leaves in info.ID the ID under which it succeeded. An ID whose upload is in doubt is given up.
func (w *Writer) upload(info *Info, data []byte) error {
	deadline := time.Now().Add(retryWindow + time.Duration(len(data))*time.Second/retryBytesPerSecond)
	for delay := time.Duration(0); ; delay = min(max(2*delay, minRetryDelay), maxRetryDelay) {
		err := w.config.Upload(w.ctx, info.ID, data)
		if err == nil {
			return nil
		}
		if !errors.Is(err, errcode.ErrWriteInDoubt) || time.Now().Add(delay).After(deadline) {
			return fmt.Errorf("upload pack %s: %w", info.ID, err)
		}
		select {
		case <-time.After(delay/2 + rand.N(delay/2+1)):
			info.ID = w.newID()
		case <-w.ctx.Done():
			return context.Cause(w.ctx)
		}
	}
}
