package record

import (
	"path/filepath"
	"slices"
	"sync"

	"github.com/nuvola-labs/tine/internal/base/errcode"
)

// HostState is a host's record in memory. It is safe for concurrent use.
type HostState struct {
	store Store
	mutex sync.Mutex
	host  Host
}

// NewHostState wraps the results of Open.
func NewHostState(store Store, host Host) *HostState { return &HostState{store: store, host: host} }

// Get returns the current record.
func (s *HostState) Get() Host {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.host
}

// SetDraining changes the record durably. A drain is the remedy for a full disk, so a rename stands in for it.
func (s *HostState) SetDraining(isDraining bool) error {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	updated := s.host
	updated.IsDraining = isDraining
	err := s.store.SaveHost(updated)
	if err == nil {
		err = s.store.setDrainMarker(inactiveMarker)
	} else if errcode.Classify(err) == errcode.NoSpace {
		err = s.store.overrideDraining(isDraining)
	}
	if err != nil {
		return err
	}
	s.host = updated
	return nil
}

// SetFlushBases changes the record durably. It writes nothing if the record has bases.
func (s *HostState) SetFlushBases(bases []uint64) error {
	if slices.Equal(s.Get().FlushBases, bases) {
		return nil
	}
	return s.saveChange(func(host *Host) { host.FlushBases = bases })
}

// SaveDataDirectory sets Host.DataDirectory durably. It writes nothing unless the directory has moved.
func (s *HostState) SaveDataDirectory() error {
	path, err := filepath.Abs(s.store.directory)
	if err != nil || path == s.Get().DataDirectory {
		return err
	}
	return s.saveChange(func(host *Host) { host.DataDirectory = path })
}

// RaiseFormatVersion makes earlier releases reject the data directory. Until then they can still replace this one.
func (s *HostState) RaiseFormatVersion() error {
	if s.Get().formatVersion == hostFormatVersion {
		return nil
	}
	return s.saveChange(func(host *Host) { host.formatVersion = hostFormatVersion })
}

func (s *HostState) saveChange(change func(*Host)) error {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	updated := s.host
	change(&updated)
	if err := s.store.SaveHost(updated); err != nil {
		return err
	}
	s.host = updated
	return nil
}
