package manager

import (
	"context"
	"slices"
	"sync"
	"time"

	"github.com/nuvola-labs/tine/api/controlv1"
	"github.com/nuvola-labs/tine/internal/base/errcode"
	"github.com/nuvola-labs/tine/internal/base/tick"
	"github.com/nuvola-labs/tine/internal/protocol/control"
	"github.com/nuvola-labs/tine/internal/server/catalog"
	"github.com/nuvola-labs/tine/internal/server/catalog/catalogv1"
)

// retirementTimeout bounds each of RetireServer's two waits.
const retirementTimeout = 10 * time.Second

// ListMemberNames returns the voters and the learners.
func (m *Manager) ListMemberNames() []string {
	var names []string
	for _, member := range m.config.Node.GetStatus().Members {
		names = append(names, member.Name)
	}
	return names
}

// ListVoterNames returns the members of which staging needs a majority. A learner may never have started, and fetches
// the staged packs like any new server.
func (m *Manager) ListVoterNames() []string {
	var names []string
	for _, member := range m.config.Node.GetStatus().Members {
		if !member.IsLearner {
			names = append(names, member.Name)
		}
	}
	return names
}

// ListServers returns the voters whose receipts count, or nil if they are no majority.
// It uses the caller's view, since m.state lags just after a start.
func (m *Manager) ListServers(reader *catalog.Reader) (*controlv1.StagingServers, error) {
	registry, err := reader.GetStagingRegistry()
	if registry == nil || err != nil {
		return nil, err
	}
	list := m.listStagingVoters(registry)
	if len(list.Servers) < int(list.RequiredCount) {
		return nil, nil
	}
	cluster, err := reader.GetCluster()
	if cluster.GetHasBundles() {
		list.BundlePlan = m.getBundlePlan()
	}
	return list, err
}

func (m *Manager) listStagingVoters(registry *catalogv1.StagingRegistry) *controlv1.StagingServers {
	status := m.config.Node.GetStatus()
	list := &controlv1.StagingServers{RequiredCount: uint32(len(m.ListVoterNames())/2 + 1)}
	for _, member := range status.Members {
		if !member.IsLearner && catalog.CanStage(catalog.FindRegistration(registry, member.Name)) {
			list.Servers = append(list.Servers, &controlv1.StagingServer{
				Name: member.Name, Address: member.Address, IsLeader: member.Name == status.Leader.Name,
			})
		}
	}
	return list
}

// mustRegister holds for a server without a file too, once any has registered: its predecessor may have had one.
func (m *Manager) mustRegister() bool { return m.log != nil || m.state.Load().registry != nil }

func (m *Manager) registerOnce(ctx context.Context) error {
	leadership, _ := m.config.Node.GetLeadership()
	if m.isRegistered() || !m.mustRegister() || leadership.Leader.Address == "" {
		return nil
	}
	request := &controlv1.RegisterStagingRequest{}
	if m.config.SizeBytes > 0 {
		request.CapacityBytes = m.getUsableBytes(m.log.GetUsage().CapacityBytes)
	}
	response, err := m.sendRegistration(ctx, request)
	if err == nil {
		m.incarnation.Store(response.GetIncarnation())
	}
	return err
}

// isRegistered is false again if a delayed try of a registration has committed after the acknowledged one.
func (m *Manager) isRegistered() bool {
	registration := catalog.FindRegistration(m.state.Load().registry, m.config.ServerName)
	return m.incarnation.Load() >= max(registration.GetIncarnation(), 1)
}

func (m *Manager) sendRegistration(
	ctx context.Context, request *controlv1.RegisterStagingRequest,
) (*controlv1.RegisterStagingResponse, error) {
	leadership, _ := m.config.Node.GetLeadership()
	if leadership.Leader.Name == m.config.ServerName {
		return m.RegisterServer(ctx, m.config.ServerName, request)
	}
	client, err := control.NewClient(control.Config{
		Servers: []string{leadership.Leader.Address}, TLS: m.config.TLS, Dial: m.config.Dial,
	})
	if err != nil {
		return nil, err
	}
	defer client.Close()
	return client.RegisterStaging(ctx, request)
}

// RegisterServer starts a new incarnation of the member name. It runs on the leader.
func (m *Manager) RegisterServer(
	ctx context.Context, name string, request *controlv1.RegisterStagingRequest,
) (*controlv1.RegisterStagingResponse, error) {
	m.markInUse()
	registration := &catalogv1.RegisterStaging{ServerName: name, CapacityBytes: request.GetCapacityBytes()}
	result, err := m.config.Execute(ctx, &catalogv1.Command{
		ServerNames: m.ListMemberNames(), Operation: &catalogv1.Command_RegisterStaging{RegisterStaging: registration},
	})
	response, _ := result.(*controlv1.RegisterStagingResponse)
	return response, err
}

// isRepaired holds for a server without a file once the packs from before its start are stored.
func isRepaired(state *controlv1.GetStateResponse) bool {
	return state.GetIncarnation() != 0 && state.GetCompleteIndex() >= state.GetIncarnation()
}

// CheckHealth fails until this server is repaired. It passes while no server has registered, as under a leader of
// release 0.1.0.
func (m *Manager) CheckHealth() error {
	latest, err := m.readState()
	if state := m.GetState(); err == nil && latest.registry != nil && !isRepaired(state) {
		return errcode.Unavailable.Errorf("the server is fetching staged packs: incarnation %d, complete up to %d",
			state.GetIncarnation(), state.GetCompleteIndex())
	}
	return err
}

// fetchStates returns the state of each of the servers names, or nil for one that does not reply.
func (m *Manager) fetchStates(ctx context.Context, names []string) []*controlv1.GetStateResponse {
	states := make([]*controlv1.GetStateResponse, len(names))
	var requests sync.WaitGroup
	for index, name := range names {
		requests.Go(func() {
			states[index] = m.GetState()
			if name != m.config.ServerName {
				states[index], _ = m.peers.GetState(ctx, name) // The state is nil after an error.
			}
		})
	}
	requests.Wait()
	return states
}

// selectServers returns those of names that reply with a state that isSelected accepts.
func (m *Manager) selectServers(
	ctx context.Context, names []string, isSelected func(*controlv1.GetStateResponse) bool,
) (selected []string) {
	for index, state := range m.fetchStates(ctx, names) {
		if state != nil && isSelected(state) {
			selected = append(selected, names[index])
		}
	}
	return selected
}

// DescribeServers adds the use of its staging file to the leader and each follower, and marks those that do
// not report that they are repaired.
// It returns the state of each of those servers by name.
func (m *Manager) DescribeServers(
	ctx context.Context, servers []*controlv1.ServerStatus,
) map[string]*controlv1.GetStateResponse {
	states := map[string]*controlv1.GetStateResponse{}
	var asked []*controlv1.ServerStatus
	var names []string
	for _, server := range servers {
		if server.GetState() == "follower" || server.GetName() == m.config.ServerName {
			asked = append(asked, server)
			names = append(names, server.GetName())
		}
	}
	for index, state := range m.fetchStates(ctx, names) {
		states[names[index]] = state
		asked[index].StagingUsedBytes = state.GetUsedBytes()
		if !isRepaired(state) && (state != nil || asked[index].GetState() == "follower") {
			asked[index].State = "repairing"
		}
	}
	return states
}

// RetireServer returns nil once no staged pack depends on the member name. It runs on the leader, and needs no store.
func (m *Manager) RetireServer(ctx context.Context, name string) error {
	state, err := m.readState()
	members := m.ListMemberNames()
	if err != nil || (state.registry == nil && m.log == nil) || !slices.Contains(members, name) || len(members) == 1 {
		return err
	}
	// A retirement is final, so it must not precede a removal that has no majority.
	if !m.waitForMajority(ctx, name, 0) {
		return errcode.FailedPrecondition.Errorf(
			"without server %q, the reachable servers would be no majority; start or add a server first", name)
	}
	operation := &catalogv1.Command_RetireStaging{RetireStaging: &catalogv1.RetireStaging{ServerName: name}}
	result, err := m.config.Execute(ctx, &catalogv1.Command{Operation: operation})
	if err != nil {
		return err
	}
	if isUnused, err := m.isUnusedSinceRecovery(ctx, name); isUnused || err != nil {
		return err
	}
	if retireIndex, _ := result.(uint64); !m.waitForMajority(ctx, name, retireIndex) {
		return errcode.FailedPrecondition.Errorf("server %q accepts no more staged packs, but no majority of the "+
			"others has all of them yet; repeat the removal", name)
	}
	return nil
}

// isUnusedSinceRecovery reports whether the retired member name is down, and has given no receipt that counts.
// Its removal must not wait for the packs that a recovery has lost: their search waits for every other such member.
func (m *Manager) isUnusedSinceRecovery(ctx context.Context, name string) (bool, error) {
	state, err := m.readState()
	if err != nil || state.cluster.GetFenceIndex() == 0 {
		return false, err
	}
	registration := catalog.FindRegistration(state.registry, name)
	if registration.GetRetireIndex() == 0 || registration.GetIncarnation() != 0 {
		return false, nil
	}
	return len(m.selectServers(ctx, []string{name}, func(*controlv1.GetStateResponse) bool { return true })) == 0, nil
}

// waitForMajority reports whether a majority of the voters other than removedName is complete up to index.
func (m *Manager) waitForMajority(ctx context.Context, removedName string, index uint64) bool {
	ctx, cancel := context.WithTimeout(ctx, retirementTimeout)
	defer cancel()
	isComplete := func(state *controlv1.GetStateResponse) bool { return state.GetCompleteIndex() >= index }
	for ; ctx.Err() == nil; tick.Sleep(ctx, pollInterval) {
		voters := slices.DeleteFunc(m.ListVoterNames(), func(name string) bool { return name == removedName })
		if len(m.selectServers(ctx, voters, isComplete)) > len(voters)/2 {
			return true
		}
	}
	return false
}
