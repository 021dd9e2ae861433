package layer

// The kernel unmounts a layer's own image when its last reference goes. While the registry has no overlay of the layer,
// that can be at any exit of the worker, and the next Open would take it for an unclean stop. So such an image carries
// the record of a sync whenever it takes no writes and has no registered overlay:
//
//   - recordStop precedes the removal from the registry, and the creation of a volatile overlay.
//   - The record outlasts Open, and recordWrites removes it only before a registered overlay takes writes.

// RecordStop keeps the next Manager from taking the unmount of the layer's own image for an unclean stop. An Enforcer
// does that for the shared volume, but finds no image whose overlay is detached. It does nothing unless SetReadOnly
// has stopped all writes.
func (l *Layer) RecordStop() {
	_ = l.useMount(func() error { // A closed layer has no image.
		l.recordStop()
		return nil
	})
}

// recordStop needs mountMutex, or a closed layer.
func (l *Layer) recordStop() {
	if l.isShared() || l.manager.isExternal {
		return
	}
	if l.isSwitchComplete || !l.mayHaveOverlay {
		l.volume.RecordSync()
	}
}

// recordWrites removes the record of a sync. The journal orders that before the writes which follow.
func (i *image) recordWrites() error {
	if !i.IsSyncRecorded() {
		return nil
	}
	return i.AcknowledgeErrors()
}
