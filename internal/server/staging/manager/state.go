package manager

import (
	"context"
	"maps"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/nuvola-labs/tine/api/controlv1"
	"github.com/nuvola-labs/tine/internal/base/errcode"
	"github.com/nuvola-labs/tine/internal/format/pack"
	"github.com/nuvola-labs/tine/internal/protocol/staging/packlog"
	"github.com/nuvola-labs/tine/internal/server/catalog"
	"github.com/nuvola-labs/tine/internal/server/catalog/catalogv1"
)

// growthWindow is the time constant of catalogState.growthRate.
const growthWindow = 10 * time.Second

// catalogState is an immutable summary of a recent view.
type catalogState struct {
	readAt   time.Time
	cluster  *catalogv1.Cluster
	registry *catalogv1.StagingRegistry
	oldest   *catalogv1.StagedPack
	// firstIndex is at most that of any staged pack in later views. Scans start there, to skip the tombstones.
	firstIndex uint64
	// advancedAt is when a view last lacked the oldest staged pack of the one before, or zero.
	advancedAt time.Time
	// rejectedAt is Manager.rejectedAt.
	rejectedAt *time.Time
	// growthRate is a moving average of the change in getUsedBytes, per second.
	growthRate float64
}

func (s *catalogState) getUsedBytes() uint64 { return catalog.GetStagedBytes(s.cluster) }

func (s *catalogState) getLimitBytes() uint64 {
	return getAdmissionLimit(catalog.GetStagingCapacity(s.registry))
}

// getUsableBytes returns the capacity that this server reports for a file of fileBytes. Three limits follow from it:
//
//	7/8    The server admits new packs. Concurrent ones can pass this limit.
//	9/10   The catalog accepts their publication.
//	11/12  The file is sure to have space. The difference is for the packs that it has and the catalog does not.
func (m *Manager) getUsableBytes(fileBytes int64) uint64 {
	return uint64(min(fileBytes, m.log.GetGuaranteedBytes(fileBytes)/11*12))
}

func getAdmissionLimit(capacityBytes uint64) uint64 { return capacityBytes / 8 * 7 }

func (m *Manager) readState() (*catalogState, error) {
	previous := m.state.Load()
	state := &catalogState{readAt: time.Now(), rejectedAt: m.rejectedAt.Load()}
	err := m.readCatalog(func(reader *catalog.Reader, viewIndex uint64) error {
		// The last query of a Reader also returns the errors of the earlier ones.
		state.cluster, _ = reader.GetCluster()
		state.registry, _ = reader.GetStagingRegistry()
		rows, err := reader.ListStagedPacks(previous.firstIndex, 1)
		state.firstIndex = viewIndex + 1
		if len(rows) > 0 {
			state.oldest = rows[0]
			state.firstIndex = rows[0].GetIndex()
		}
		return err
	})
	if state.registry != nil {
		m.markInUse()
	}
	state.advancedAt = previous.advancedAt
	if previous.oldest != nil && state.firstIndex > previous.firstIndex {
		state.advancedAt = state.readAt
	}
	if previous.cluster != nil {
		growth := float64(state.getUsedBytes()) - float64(previous.getUsedBytes())
		elapsed := state.readAt.Sub(previous.readAt)
		state.growthRate = (previous.growthRate*growthWindow.Seconds() + growth) / (growthWindow + elapsed).Seconds()
	}
	return state, err
}

func (m *Manager) refreshState(context.Context) error {
	state, err := m.readState()
	if err != nil {
		return err
	}
	m.state.Store(state)
	if state.registry == nil {
		return nil
	}
	m.refreshPeers()
	return nil
}

// refreshPeers gives m.peers the present members.
func (m *Manager) refreshPeers() {
	m.peerMutex.Lock()
	defer m.peerMutex.Unlock()
	if list := m.listPeers(); !proto.Equal(list, m.peerList) {
		m.peerList = list
		m.peers.SetServers(list)
	}
}

func (m *Manager) listPeers() *controlv1.StagingServers {
	list := &controlv1.StagingServers{}
	for _, member := range m.config.Node.GetStatus().Members {
		if member.Name != m.config.ServerName {
			list.Servers = append(list.Servers, &controlv1.StagingServer{Name: member.Name, Address: member.Address})
		}
	}
	return list
}

// GetServerName implements staging.Policy.
func (m *Manager) GetServerName() string { return m.config.ServerName }

// GetIncarnation implements staging.Policy.
func (m *Manager) GetIncarnation() uint64 { return m.incarnation.Load() }

// CheckAdmission implements staging.Policy.
func (m *Manager) CheckAdmission(id pack.ID, size int) error {
	state := m.state.Load()
	if m.config.SizeBytes == 0 || catalog.FindRegistration(state.registry, m.config.ServerName).GetRetireIndex() != 0 {
		return errcode.Unavailable.Errorf("the server has staging_size 0, or is being removed")
	}
	if err := m.checkSpace(state, size); err != nil && !m.isPublished(id, size) {
		m.rejectedCount.Add(1)
		m.rejectedAt.Store(new(time.Now()))
		return err
	}
	return nil
}

// isPublished reports whether the catalog has the pack id, of size, as staged or lost. Every server needs such a pack,
// so a host's copy of it is admitted as a fetch is.
func (m *Manager) isPublished(id pack.ID, size int) bool {
	var unstored *catalogv1.StagedPack
	err := m.readCatalog(func(reader *catalog.Reader, _ uint64) (err error) {
		unstored, _, err = reader.FindUnstoredPack(id)
		return err
	})
	return err == nil && unstored != nil && unstored.GetSize() == uint64(size)
}

// checkSpace returns errcode.NoSpace unless a new pack of size fits.
func (m *Manager) checkSpace(state *catalogState, size int) error {
	usage := m.log.GetUsage()
	limitBytes := getAdmissionLimit(m.getUsableBytes(usage.CapacityBytes))
	if clusterLimit := state.getLimitBytes(); clusterLimit > 0 {
		limitBytes = min(limitBytes, clusterLimit)
	}
	if usedBytes := max(uint64(usage.UsedBytes), state.getUsedBytes()); usedBytes+uint64(size) > limitBytes {
		return errcode.NoSpace.Errorf("staged packs take %d of %d bytes", usedBytes, limitBytes)
	}
	if size > packlog.PartBytes && uint64(usage.LargeBytes)+uint64(size) > limitBytes/2 {
		return errcode.NoSpace.Errorf("staged packs of over %d bytes take %d bytes, and may take half of %d",
			packlog.PartBytes, usage.LargeBytes, limitBytes)
	}
	return nil
}

// GetState implements staging.Policy.
func (m *Manager) GetState() *controlv1.GetStateResponse {
	state := &controlv1.GetStateResponse{
		Incarnation: m.incarnation.Load(), CompleteIndex: m.completeIndex.Load(), MissingCount: m.missingCount.Load(),
		HasBacklog: m.service.HasBacklog(),
	}
	if m.log != nil {
		state.UsedBytes = uint64(m.log.GetUsage().UsedBytes)
		state.CapacityBytes = m.getUsableBytes(m.log.MeasureCapacityBytes())
	}
	return state
}

// GetStatus returns nil if no server has ever registered a staging file. Its limits cover this server's file, and those
// of peerStates, which has the state of other servers by name.
func (m *Manager) GetStatus(peerStates map[string]*controlv1.GetStateResponse) (*controlv1.StagingStatus, error) {
	state, err := m.readState()
	if err != nil || state.registry == nil {
		return nil, err
	}
	status := &controlv1.StagingStatus{
		PackCount: state.cluster.GetStagedPackCount(), PackBytes: state.cluster.GetStagedPackBytes(),
		StuckRefs: *m.stuckRefs.Load(), RolledBackRefs: state.registry.GetRolledBackRefs(),
	}
	if state.oldest != nil {
		status.OldestSeconds = getAge(state.oldest).Seconds()
	}
	serverStates := map[string]*controlv1.GetStateResponse{m.config.ServerName: m.GetState()}
	maps.Copy(serverStates, peerStates)
	state.describeSpace(status, serverStates)
	return status, nil
}

// describeSpace sets the capacity and the remaining time of status, by the fullest of the files that take new packs.
// A file may lack the disk space to grow to its registered size, and may hold packs that were never published.
func (s *catalogState) describeSpace(
	status *controlv1.StagingStatus, serverStates map[string]*controlv1.GetStateResponse,
) {
	status.CapacityBytes = s.getLimitBytes()
	usedBytes := s.getUsedBytes()
	for name, state := range serverStates {
		if state.GetCapacityBytes() > 0 && catalog.CanStage(catalog.FindRegistration(s.registry, name)) {
			status.CapacityBytes = min(status.GetCapacityBytes(), getAdmissionLimit(state.GetCapacityBytes()))
			usedBytes = max(usedBytes, state.GetUsedBytes())
		}
	}
	freeBytes := float64(status.GetCapacityBytes()) - float64(usedBytes)
	// A pack has been rejected while the oldest one was staged, and the store has taken none since.
	isRejecting := s.rejectedAt != nil && s.rejectedAt.After(s.advancedAt) &&
		s.readAt.Sub(*s.rejectedAt).Seconds() < status.GetOldestSeconds()
	switch {
	case status.GetOldestSeconds() <= bundledOverdueAge.Seconds():
	case freeBytes < packlog.PartBytes || isRejecting: // growthRate decays while the files reject packs.
		status.SecondsLeft = new(0.0)
	case s.growthRate >= 1:
		status.SecondsLeft = new(freeBytes / s.growthRate)
	}
}

// GetFlushedCount returns the number of packs that this process has flushed.
func (m *Manager) GetFlushedCount() uint64 { return m.flushedCount.Load() }

// GetRejectedCount returns the number of packs that this process has rejected for lack of space.
func (m *Manager) GetRejectedCount() uint64 { return m.rejectedCount.Load() }
