package manager

import (
	"context"
	"errors"
	"time"

	"github.com/nuvola-labs/tine/internal/catalog"
	"github.com/nuvola-labs/tine/internal/catalog/catalogv1"
	"github.com/nuvola-labs/tine/internal/errcode"
	"github.com/nuvola-labs/tine/internal/pack"
	"github.com/nuvola-labs/tine/internal/staging/packlog"
)

// fallbackReadTimeout bounds a read from the store while some server could not be asked.
const fallbackReadTimeout = 3 * time.Second

// ReadPack is store.Store's Get for a registered pack, wherever that is. Any other pack is errcode.NotFound, since the
// collector may delete its keys.
func (m *Manager) ReadPack(ctx context.Context, id pack.ID, offset, length int64) ([]byte, error) {
	var row *catalogv1.Pack
	var staged []*catalogv1.StagedPack
	err := m.readCatalog(func(reader *catalog.Reader, _ uint64) (err error) {
		row, err = reader.GetPack(id)
		if row.GetStagedIndex() != 0 {
			staged, err = reader.ListStagedPacks(row.GetStagedIndex(), 1)
		}
		return err
	})
	switch {
	case err != nil:
		return nil, err
	case row == nil:
		return nil, errcode.NotFound.Errorf("pack %s is not registered in the catalog", id)
	case len(staged) == 0:
		return m.config.Store.Get(ctx, id.GetNumberedKey(m.config.ClusterID, row.GetKeyNumber()), offset, length)
	}
	data, err := m.readStaged(ctx, staged[0])
	if err != nil {
		// Only searchLost may conclude that a staged pack is gone.
		return nil, errcode.Unavailable.Errorf("read the staged pack %s: %s", id, err.Error())
	}
	size := int64(len(data))
	return data[min(offset, size):min(offset+length, size)], nil
}

// readStaged asks the servers before the store: a pack leaves them only once the store has it.
func (m *Manager) readStaged(ctx context.Context, staged *catalogv1.StagedPack) ([]byte, error) {
	id := catalog.DecodePackID(staged.GetId())
	if m.log != nil {
		if data, err := m.log.Read(id); err == nil && isExpectedContent(staged, data) {
			return data, nil
		}
	}
	data, err := m.peers.Get(ctx, id)
	if err == nil && isExpectedContent(staged, data) {
		return data, nil
	}
	if errors.Is(err, errcode.Unavailable) && len(m.ListMemberNames()) > 1 {
		// A server that is still starting may have the pack, and a failed store must not delay the next try.
		var cancel context.CancelFunc
		ctx, cancel = context.WithTimeout(ctx, fallbackReadTimeout)
		defer cancel()
	}
	return m.readFromStore(ctx, staged)
}

// readFromStore returns errcode.NotFound only if the verified store has no key of the pack. A key that it finds may be
// that of a PUT in doubt, which can still be lost, so the result is only a source for a flush.
func (m *Manager) readFromStore(ctx context.Context, staged *catalogv1.StagedPack) ([]byte, error) {
	ctx, cancel := context.WithTimeout(ctx, requestTimeout)
	defer cancel()
	state, err := m.readState()
	if err != nil {
		return nil, err
	}
	m.config.Store.SetStoreID(state.cluster.GetStoreId())
	m.packs.SetFlushBases(state.cluster.GetFlushBases())
	id := catalog.DecodePackID(staged.GetId())
	data, err := m.packs.Get(ctx, id, 0, int64(staged.GetSize()))
	if err == nil && !isExpectedContent(staged, data) {
		return nil, errcode.Corrupt.Errorf("the store's copy of the staged pack %s does not match its checksum", id)
	}
	return data, err
}

func isExpectedContent(staged *catalogv1.StagedPack, data []byte) bool {
	return uint64(len(data)) == staged.GetSize() && packlog.ComputeChecksum(data) == staged.GetCrc32C()
}

// searchLost records the loss of a pack from before the last restore or recovery, if every member and then the store
// confirm that they lack it, and its host has not staged it again.
func (m *Manager) searchLost(ctx context.Context, staged *catalogv1.StagedPack) error {
	state, err := m.readState()
	if err != nil || staged.GetIndex() > state.cluster.GetFenceIndex() {
		return err
	}
	id := catalog.DecodePackID(staged.GetId())
	for _, name := range m.ListMemberNames() {
		if isAbsent, err := m.isAbsentFrom(ctx, state.registry, name, id); !isAbsent {
			return err
		}
	}
	if hasTimedOut := m.missing.askHost(staged); !hasTimedOut {
		return nil
	}
	// A copy that does not match its checksum can never be flushed.
	_, err = m.readFromStore(ctx, staged)
	if code := errcode.Classify(err); code != errcode.NotFound && code != errcode.Corrupt {
		return err
	}
	lost := &catalogv1.RecordLost{RegistryIndex: state.registry.GetIndex()}
	lost.Packs = append(lost.Packs, staged.GetId())
	_, err = m.config.Execute(ctx, &catalogv1.Command{Operation: &catalogv1.Command_RecordLost{RecordLost: lost}})
	if err == nil {
		m.config.Logger.Error("the recovery has lost a staged pack", "pack", id.String())
	}
	return err
}

// FindLostPack returns a pack that searchLost has given up on, if a server or the store now has it, and otherwise nil.
// It also asks the pack's host to stage it again, for the next call.
func (m *Manager) FindLostPack(ctx context.Context, staged *catalogv1.StagedPack) []byte {
	data, err := m.readStaged(ctx, staged)
	if err != nil {
		m.missing.askHost(staged)
		return nil
	}
	return data
}

// isAbsentFrom reports whether the registered process of the member name lacks the pack id.
func (m *Manager) isAbsentFrom(
	ctx context.Context, registry *catalogv1.StagingRegistry, name string, id pack.ID,
) (bool, error) {
	registration := catalog.FindRegistration(registry, name)
	if name == m.config.ServerName {
		isCurrent := registration != nil && registration.GetIncarnation() == m.incarnation.Load()
		return isCurrent && (m.log == nil || !m.log.Has(id)), nil
	}
	_, incarnation, err := m.peers.GetFrom(ctx, name, id)
	if errors.Is(err, errcode.NotFound) {
		return incarnation == registration.GetIncarnation(), nil
	}
	// The removal of a server that is down waits for the lost packs, so their search must not wait for that server.
	return err != nil && registration.GetRetireIndex() != 0, err
}
