package host

import (
	"context"
	"errors"
	"fmt"

	"github.com/nuvola-labs/tine/internal/errcode"
	"github.com/nuvola-labs/tine/internal/failpoint"
	"github.com/nuvola-labs/tine/internal/lease"
)

// removalKeySuffix marks a request id in the request log as that of an unmount or a discard.
const removalKeySuffix = "\x00remove"

// findMountToRemove is findMount for a call that may be a repeat. It returns nil if the mount that the first call chose
// is gone, so a repeat never removes a later mount of the same name.
func (d *daemon) findMountToRemove(ctx context.Context, selector string, preferredPhase lease.Phase) (*mount, error) {
	c := getCall(ctx)
	m, err := d.findMount(ctx, selector, preferredPhase)
	if errors.Is(err, errcode.NotFound) && c.mayHaveCommitted && d.requests.Contains(c.requestID+removalKeySuffix) {
		return nil, nil
	} else if err != nil {
		return nil, err
	}
	if isRepeated, err := d.bindRemoval(ctx, m.getName(), m.record.ID); isRepeated || err != nil {
		return nil, err
	}
	return m, nil
}

// bindRemoval records which mount a call removes. isRepeated is true if its request id chose an earlier mount of that name.
func (d *daemon) bindRemoval(ctx context.Context, name, mountID string) (isRepeated bool, err error) {
	c := getCall(ctx)
	kindKey := c.requestID + removalKeySuffix
	nameKey, idKey := kindKey+"\x00"+name, c.requestID+"\x00"+mountID
	switch {
	case !c.mayHaveCommitted || d.requests.Contains(idKey):
		return false, d.requests.Add(kindKey, nameKey, idKey, c.requestID)
	case d.requests.Contains(nameKey):
		return true, nil
	default:
		return false, errcode.InvalidArgument.Errorf("request id %q was used for another call: choose a new one", c.requestID)
	}
}

// removeMount deletes a mount with its layer. Deleting the record commits that: recovery finishes the rest.
func (d *daemon) removeMount(ctx context.Context, m *mount) error {
	ctx = context.WithoutCancel(ctx)
	m.headMutex.Lock()
	err := d.records.DeleteMount(m.record.ID)
	m.isRemoved.Store(err == nil)
	m.headMutex.Unlock()
	if err != nil {
		return fmt.Errorf("delete the mount's record: %w", err)
	}
	failpoint.Reach("removal-after-record")
	m.cancel()
	m.access.isDetaching.Store(true)
	d.endServices(m)
	m.signalRemoval()
	m.layerUsers.Lock()
	m.access.mutex.Lock()
	err = m.layer.Destroy()
	m.access.mutex.Unlock()
	m.layerUsers.Unlock()
	failpoint.Reach("removal-after-layer")
	if err := errors.Join(err, d.releaseTarget(m.record), d.removeControlSocket(m)); err != nil {
		d.logger.Warn("a removed mount left something behind", "path", m.record.Path, "error", err)
	}
	m.lease.Release(ctx)
	d.background.Go(func() {
		if err := d.lower.Detach(m.lowerPath); err != nil {
			d.logger.Warn("cannot drop a snapshot's kernel caches", "error", err)
		}
	})
	return nil
}
