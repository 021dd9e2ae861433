package requestlog

// CancelRemoval undoes RecordRemoval for a removal that has not committed. Otherwise its result would become valid
// once another call removes the target.
func (r *Request) CancelRemoval() error {
	if r == nil {
		return nil
	}
	r.entry.state = statePending
	r.entry.result = nil
	return r.log.put(r.entry, true)
}

// CancelRemovals is CancelRemoval for each removal that a crash has interrupted before its commit. isMounted reports
// whether the mount with an id is neither unmounted nor removed. Call it before the first Begin.
func (l *Log) CancelRemovals(isMounted func(mountID string) bool) error {
	l.mutex.Lock()
	removals := l.active.removals
	l.mutex.Unlock()
	for k, mountID := range removals {
		if !isMounted(mountID) {
			continue
		}
		found, err := l.find(k)
		if found != nil {
			err = (&Request{log: l, entry: *found}).CancelRemoval()
		}
		if err != nil {
			return err
		}
	}
	return nil
}
