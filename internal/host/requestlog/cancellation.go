package requestlog

import (
	"errors"
	"slices"
)

// CancelRemoval undoes RecordRemoval for a removal that has not committed. Otherwise its result would become valid
// once another call removes the target.
func (r *Request) CancelRemoval() error {
	if r == nil {
		return nil
	}
	r.entry.state = statePending
	r.entry.result = nil
	cancellation := r.entry
	cancellation.isCancellation = true
	return r.log.put(cancellation, true)
}

// CancelRemovals is CancelRemoval for each removal that a crash has interrupted before its commit. isMounted reports
// whether the mount with an id is neither unmounted nor removed. Call it before the first Begin.
func (l *Log) CancelRemovals(isMounted func(mountID string) bool) error {
	removals, err := l.listUnresolved()
	for _, removal := range removals {
		if removal.state != stateRemoving || !isMounted(removal.target.MountID) {
			continue
		}
		latest, findErr := l.find(removal.key)
		if latest != nil && latest.state == stateRemoving && isMounted(latest.target.MountID) {
			err = errors.Join(err, (&Request{log: l, entry: *latest}).CancelRemoval())
		}
		err = errors.Join(err, findErr)
	}
	return err
}

// listUnresolved returns the readable entries of segment.unresolved, of all segments.
func (l *Log) listUnresolved() (entries []*entry, err error) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	for _, listed := range append(slices.Clip(l.sealed), &l.active.segment) {
		for offset := range listed.unresolved {
			found, readErr := listed.readEntry(offset)
			if readErr == nil {
				entries = append(entries, found)
			}
			err = errors.Join(err, readErr)
		}
	}
	return entries, err
}
