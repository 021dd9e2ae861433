package checkpoint

import (
	"context"
	"errors"
	"strconv"

	"github.com/nuvola-labs/tine/internal/base/errcode"
	"github.com/nuvola-labs/tine/internal/format/pack"
	"github.com/nuvola-labs/tine/internal/host/unconfirmed"
	"github.com/nuvola-labs/tine/internal/store"
)

// maxSmallCheckpointBytes is the content of a checkpoint whose packs are all small uploads, whatever their size.
const maxSmallCheckpointBytes = 8 << 20

type queueingUploader struct {
	base             Uploader
	getStoreProgress func() uint64
}

// NewQueueingUploader gives each upload its class and its turn in the store's queues. An upload waits there for as long
// as getStoreProgress changes within its call's idle timeout.
func NewQueueingUploader(base Uploader, getStoreProgress func() uint64) Uploader {
	return &queueingUploader{base: base, getStoreProgress: getStoreProgress}
}

func (u *queueingUploader) Upload(parent context.Context, p *Publication, id pack.ID, data []byte) error {
	ctx, cancel := p.Call.WithSharedProgress(parent, u.getStoreProgress)
	defer cancel()
	ctx = store.WithMount(ctx, "workspace "+strconv.FormatUint(id.Workspace, 10))
	if p.GetSource() == SourceCapture && p.ContentBytes <= maxSmallCheckpointBytes {
		ctx = store.WithClass(ctx, store.ClassSmallUpload)
	}
	watchedCtx, timeout := startFailureTimeout(ctx, &p.uploads, p.Call.IdleTimeout)
	defer timeout.stop()
	err := u.base.Upload(watchedCtx, p, id, data)
	if err == nil {
		p.uploads.failingSince.Store(nil)
		return nil
	}
	if errors.Is(err, errcode.ErrWriteInDoubt) {
		timeout.handleEvent(store.EventFailed)
	}
	switch {
	case parent.Err() != nil || errors.Is(err, unconfirmed.ErrNoConfirmation):
		return err
	case ctx.Err() != nil:
		return errcode.Unavailable.Errorf("no request to the store advanced for %v: %s", p.Call.IdleTimeout,
			err.Error())
	case watchedCtx.Err() != nil:
		return errcode.Unavailable.Errorf("every upload has failed for %v: %s", p.Call.IdleTimeout, err.Error())
	}
	return err
}
