package manager

import (
	"context"
	"slices"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/nuvola-labs/tine/api/controlv1"
	"github.com/nuvola-labs/tine/internal/catalog"
	"github.com/nuvola-labs/tine/internal/catalog/catalogv1"
	"github.com/nuvola-labs/tine/internal/errcode"
	"github.com/nuvola-labs/tine/internal/staging/packlog"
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
	// growthRate is a moving average of the change in getUsedBytes, per second.
	growthRate float64
}

// getUsedBytes allows for the header and the padding of each record.
func (s *catalogState) getUsedBytes() uint64 {
	return s.cluster.GetStagedPackBytes() + s.cluster.GetStagedPackCount()*uint64(packlog.GetRecordBytes(0))
}

// getLimitBytes is the limit of the smallest file, since every server gets every overdue pack.
func (s *catalogState) getLimitBytes() uint64 {
	var capacities []uint64
	for _, registration := range s.registry.GetServers() {
		if catalog.CanStage(registration) {
			capacities = append(capacities, registration.GetCapacityBytes())
		}
	}
	if len(capacities) == 0 {
		return 0
	}
	return getAdmissionLimit(slices.Min(capacities))
}

// getAdmissionLimit leaves room for fetches and for compaction.
func getAdmissionLimit(capacityBytes uint64) uint64 { return capacityBytes / 8 * 7 }

func (m *Manager) readState() (*catalogState, error) {
	previous := m.state.Load()
	state := &catalogState{readAt: time.Now()}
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
func (m *Manager) CheckAdmission(size int) error {
	state := m.state.Load()
	if m.config.SizeBytes == 0 || catalog.FindRegistration(state.registry, m.config.ServerName).GetRetireIndex() != 0 {
		return errcode.Unavailable.Errorf("the server has staging_size 0, or is being removed")
	}
	usage := m.log.GetUsage()
	limitBytes := getAdmissionLimit(uint64(usage.CapacityBytes))
	if clusterLimit := state.getLimitBytes(); clusterLimit > 0 {
		limitBytes = min(limitBytes, clusterLimit)
	}
	if usedBytes := max(uint64(usage.UsedBytes), state.getUsedBytes()); usedBytes+uint64(size) > limitBytes {
		return errcode.NoSpace.Errorf("staged packs take %d of %d bytes", usedBytes, limitBytes)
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
		usage := m.log.GetUsage()
		state.UsedBytes = uint64(usage.UsedBytes)
		state.CapacityBytes = uint64(usage.CapacityBytes)
	}
	return state
}

// GetStatus returns nil if no server has ever registered a staging file.
func (m *Manager) GetStatus() (*controlv1.StagingStatus, error) {
	state, err := m.readState()
	if err != nil || state.registry == nil {
		return nil, err
	}
	status := &controlv1.StagingStatus{
		PackCount: state.cluster.GetStagedPackCount(), PackBytes: state.cluster.GetStagedPackBytes(),
		CapacityBytes: state.getLimitBytes(), StuckRefs: *m.stuckRefs.Load(),
		RolledBackRefs: state.registry.GetRolledBackRefs(),
	}
	if state.oldest != nil {
		status.OldestSeconds = getAge(state.oldest).Seconds()
	}
	if status.GetOldestSeconds() > overdueAge.Seconds() && state.growthRate >= 1 {
		freeBytes := max(float64(state.getLimitBytes())-float64(state.getUsedBytes()), 0)
		status.SecondsLeft = new(freeBytes / state.growthRate)
	}
	return status, nil
}

// GetFlushedCount returns the number of packs that this process has flushed.
func (m *Manager) GetFlushedCount() uint64 { return m.flushedCount.Load() }
