package bench

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/nuvola-labs/tine/api/controlv1"
	"github.com/nuvola-labs/tine/internal/base/errcode"
	"github.com/nuvola-labs/tine/internal/dev/bench/simulated"
	"github.com/nuvola-labs/tine/internal/protocol/control"
)

const (
	simulatedHostPrefix = "simulated-"
	// fleetConcurrency bounds the untimed calls of simulated hosts. It is large enough to fill the servers' batches.
	fleetConcurrency = 256
)

// fleet is the simulated hosts of one run.
type fleet struct {
	template simulated.Config
	// hosts are the current hosts.
	hosts []*simulated.Host
	// mutex guards members, which has every host that was started, departed ones too.
	mutex   sync.Mutex
	members []fleetMember
}

type fleetMember struct {
	*simulated.Host
	client *control.Client
}

// simulatedMount makes one checkpoint at a time.
type simulatedMount struct {
	*simulated.Mount
	mutex        sync.Mutex
	acknowledged []simulated.Checkpoint
}

// startFleet starts count hosts from the template config. The caller must stop the fleet, even after an error.
func (r *run) startFleet(count int, config simulated.Config) (*fleet, error) {
	f := &fleet{template: config}
	r.AddSum("simulated_host_count", float64(count))
	r.AddNote(
		"hosts and mounts are simulated: they run the daemon's lease and publish code over real connections, " +
			"and have no filesystem",
	)
	for range count {
		h, err := f.startHost(r)
		if err != nil {
			return f, err
		}
		f.hosts = append(f.hosts, h)
	}
	return f, nil
}

// startHost starts a host with a new id. It does not add the host to f.hosts.
func (f *fleet) startHost(r *run) (*simulated.Host, error) {
	client, err := r.Backend.newControlClient()
	if err != nil {
		return nil, err
	}
	config := f.template
	config.ID = simulatedHostPrefix + r.generateName()
	config.Service = client
	if config.Upload != nil {
		client.SetHostCount(config.Upload.HostCount)
	}
	h, err := simulated.StartHost(config)
	if err != nil {
		client.Close()
		return nil, err
	}
	member := fleetMember{Host: h, client: client}
	f.mutex.Lock()
	defer f.mutex.Unlock()
	f.members = append(f.members, member)
	return member.Host, nil
}

// createMounts forks ref count times, spread evenly over the hosts.
func (f *fleet) createMounts(ctx context.Context, r *run, ref string, count int) ([]*simulatedMount, error) {
	mounts := make([]*simulatedMount, count)
	return mounts, runConcurrently(ctx, fleetConcurrency, count, func(ctx context.Context, index int) error {
		m, err := f.hosts[index%len(f.hosts)].Fork(ctx, ref, r.generateName(), r.getLabels())
		mounts[index] = &simulatedMount{Mount: m}
		return err
	})
}

// publishMany makes count checkpoints, spread evenly over mounts, as fast as the service takes them.
// It keeps the acknowledgements only if keepsHistory is set, because they may number tens of millions.
func publishMany(ctx context.Context, mounts []*simulatedMount, count int, keepsHistory bool) error {
	return runConcurrently(ctx, fleetConcurrency, count, func(ctx context.Context, index int) error {
		m := mounts[index%len(mounts)]
		m.mutex.Lock()
		defer m.mutex.Unlock()
		checkpoint, err := m.Publish(ctx)
		if err == nil && keepsHistory {
			m.acknowledged = append(m.acknowledged, checkpoint)
		}
		return err
	})
}

// checkHistory checks that the mount still has its lease, and that the catalog has every acknowledged checkpoint.
func (m *simulatedMount) checkHistory(ctx context.Context, service *control.Client) error {
	state := m.GetState()
	if err := state.CheckHeld(); err != nil {
		return err
	}
	return m.checkCheckpoints(ctx, service)
}

func (m *simulatedMount) checkCheckpoints(ctx context.Context, service *control.Client) error {
	if len(m.acknowledged) == 0 {
		return nil
	}
	state := m.GetState()
	bySequence := map[uint64]*controlv1.Checkpoint{}
	request := &controlv1.ListCheckpointsRequest{
		Name:     state.Name,
		PageSize: uint32(min(len(m.acknowledged)+1, maxPageSize)),
	}
	for bySequence[m.acknowledged[0].Sequence] == nil {
		page, err := service.ListCheckpoints(ctx, request)
		if err != nil {
			return err
		}
		for _, checkpoint := range page.GetCheckpoints() {
			bySequence[checkpoint.GetSequence()] = checkpoint
		}
		request.PageToken = page.GetNextPageToken()
		if request.GetPageToken() == "" {
			break
		}
	}
	for _, expected := range m.acknowledged {
		if err := expected.Check(bySequence[expected.Sequence]); err != nil {
			return err
		}
	}
	return nil
}

// stop ends the hosts and, unless the run keeps its workspaces, their leases.
func (f *fleet) stop(ctx context.Context, r *run) {
	ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), cleanupTimeout)
	defer cancel()
	for _, member := range f.members {
		member.Stop()
	}
	if !r.Keep {
		r.announcePhase("releasing the simulated hosts' leases")
		if err := f.releaseLeases(ctx, r); err != nil {
			r.AddNote(fmt.Sprintf("simulated hosts remain in the catalog: %v", err))
		}
	}
	for _, member := range f.members {
		member.client.Close()
	}
}

// releaseLeases removes the hosts from the catalog if a real host has their certificate. Otherwise removing the last
// of them would revoke that certificate, so each only restarts with no mounts.
func (f *fleet) releaseLeases(ctx context.Context, r *run) error {
	statusContext, cancel := r.withTimeout(ctx, time.Now())
	defer cancel()
	status, err := r.control.GetClusterStatus(statusContext, &controlv1.GetClusterStatusRequest{})
	if err != nil {
		return err
	}
	hasRealHost := slices.ContainsFunc(status.GetHosts(), func(h *controlv1.HostStatus) bool {
		return h.GetName() == r.Backend.Credentials.Identity().Name &&
			!strings.HasPrefix(h.GetId(), simulatedHostPrefix)
	})
	return runBounded(ctx, len(f.members), func(ctx context.Context, index int) error {
		member := f.members[index]
		if hasRealHost {
			_, err := r.control.RemoveHost(ctx, &controlv1.RemoveHostRequest{Host: member.GetID()})
			if errors.Is(err, errcode.NotFound) { // A departed host may have expired, or been removed.
				return nil
			}
			return err
		}
		restarted, err := simulated.StartHost(simulated.Config{ID: member.GetID(), Service: member.client})
		if err != nil {
			return err
		}
		defer restarted.Stop()
		return restarted.WaitUntilConnected(ctx)
	})
}
