package manager

import (
	"cmp"
	"context"
	"errors"

	"github.com/nuvola-labs/tine/internal/base/errcode"
	"github.com/nuvola-labs/tine/internal/format/pack"
	"github.com/nuvola-labs/tine/internal/protocol/contract"
	"github.com/nuvola-labs/tine/internal/server/catalog"
	"github.com/nuvola-labs/tine/internal/server/catalog/catalogv1"
)

// isInherited reports whether staged is from before the last restore or recovery.
func (m *Manager) isInherited(staged *catalogv1.StagedPack) bool {
	return staged.GetIndex() <= m.state.Load().cluster.GetFenceIndex()
}

// readForRepair is the fetcher's readStaged. Many inherited packs may be in neither the servers nor the store, so only
// the leader's flusher searches the store for them. It keeps a copy of each that it finds.
func (m *Manager) readForRepair(ctx context.Context, staged *catalogv1.StagedPack) ([]byte, error) {
	if m.isInherited(staged) {
		return m.readInherited(ctx, staged)
	}
	return m.readStaged(ctx, staged)
}

// readInherited is readFromServers, and asks the hosts for a pack that it cannot read.
func (m *Manager) readInherited(ctx context.Context, staged *catalogv1.StagedPack) ([]byte, error) {
	data, err := m.readFromServers(ctx, staged)
	if err != nil {
		m.missing.askHosts(staged)
		return nil, err
	}
	m.missing.endSearch(staged)
	return data, nil
}

// readForFlush is the flusher's readStaged, which also records the loss of an inherited pack.
func (m *Manager) readForFlush(ctx context.Context, staged *catalogv1.StagedPack) ([]byte, error) {
	if !m.isInherited(staged) {
		return m.readStaged(ctx, staged)
	}
	data, err := m.readInherited(ctx, staged)
	if err == nil {
		return data, nil
	}
	return m.searchInherited(ctx, staged, err)
}

// searchInherited returns an inherited pack from the store, after readInherited has failed with serverErr.
// If the search on the hosts has failed, and every member and then the store confirm that they lack the pack, it
// records the loss and returns errNotStaged.
func (m *Manager) searchInherited(ctx context.Context, staged *catalogv1.StagedPack, serverErr error) ([]byte, error) {
	state, err := m.readState()
	if err != nil {
		return nil, err
	}
	hasFailed, err := m.hasSearchFailed(staged)
	if err != nil {
		return nil, err
	}
	id := contract.DecodePackID(staged.GetId())
	for _, name := range m.ListMemberNames() {
		if isAbsent, memberErr := m.isAbsentFrom(ctx, state.registry, name, id); !isAbsent {
			data, err := m.fallBackToStore(ctx, staged, serverErr)
			if err != nil {
				return nil, cmp.Or(memberErr, err)
			}
			return data, nil
		}
	}
	// Each pass repeats this read while the hosts are asked, so only the last one requests every key.
	data, err := m.readFromStore(ctx, staged, !hasFailed)
	// A copy that does not match its checksum can never be flushed.
	if code := errcode.Classify(err); !hasFailed || (code != errcode.NotFound && code != errcode.Corrupt) {
		return data, err
	}
	lost := &catalogv1.RecordLost{RegistryIndex: state.registry.GetIndex()}
	lost.Packs = append(lost.Packs, staged.GetId())
	_, err = m.config.Execute(ctx, &catalogv1.Command{Operation: &catalogv1.Command_RecordLost{RecordLost: lost}})
	if err != nil {
		return nil, err
	}
	m.config.Logger.Error("the recovery has lost a staged pack", "pack", id.String(),
		"host", staged.GetHostName(), "host_id", staged.GetHostId())
	return nil, errNotStaged
}

// FindLostPack returns a pack that searchInherited has given up on, if a server or the store now has it, and otherwise
// nil. It also asks the hosts to stage it again, for the next call.
func (m *Manager) FindLostPack(ctx context.Context, staged *catalogv1.StagedPack) []byte {
	data, err := m.readStaged(ctx, staged)
	if err != nil {
		m.missing.askHosts(staged)
		return nil
	}
	m.missing.endSearch(staged)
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
	incarnation, err := m.peers.FindCopy(ctx, name, id)
	if errors.Is(err, errcode.NotFound) {
		return incarnation == registration.GetIncarnation(), nil
	}
	// The removal of a server that is down waits for the lost packs, so their search must not wait for that server.
	return err != nil && registration.GetRetireIndex() != 0, err
}
