package catalog

import (
	"errors"
	"flag"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/types/known/durationpb"
	"pgregory.net/rapid"

	"github.com/nuvola-labs/tine/api/controlv1"
	"github.com/nuvola-labs/tine/internal/base/errcode"
	"github.com/nuvola-labs/tine/internal/protocol/contract"
	"github.com/nuvola-labs/tine/internal/server/catalog/catalogv1"
)

// TestMain fixes the seed. The flag -rapid.seed overrides it, and 0 selects a random one.
func TestMain(m *testing.M) {
	if err := flag.Set("rapid.seed", "1"); err != nil {
		panic(err)
	}
	m.Run()
}

// model drives a catalog with random calls of two hosts, and knows which mount may publish.
type model struct {
	*fixture
	hosts    []*testHost
	isLapsed map[*testHost]bool
	mounts   []*testMount
	// holders has the last mount that took each workspace, unless that has been released.
	holders map[uint64]*testMount
}

var nameGenerator = rapid.SampledFrom([]string{"a", "b", "c"})

func (m *model) drawMount(t *rapid.T) *testMount {
	if len(m.mounts) == 0 {
		t.Skip("there is no mount")
	}
	return m.mounts[rapid.IntRange(0, len(m.mounts)-1).Draw(t, "mount")]
}

func (m *model) drawHost(t *rapid.T) *testHost { return m.hosts[rapid.IntRange(0, 1).Draw(t, "host")] }

func (m *model) addMount(mount *testMount) {
	m.mounts = append(m.mounts, mount)
	m.holders[mount.workspace.GetId()] = mount
}

func (m *model) acquireLease(t *rapid.T) {
	isForced := rapid.Bool().Draw(t, "force")
	request := &controlv1.AcquireRequest{
		Name:            nameGenerator.Draw(t, "name"),
		Force:           isForced,
		CreateIfMissing: true,
		Purpose:         controlv1.Purpose_PURPOSE_IMPORT,
	}
	if mount, err := m.drawHost(t).acquire(request); err == nil {
		previous := m.holders[mount.workspace.GetId()]
		require.True(
			t, previous == nil || isForced || m.isLapsed[previous.testHost], "a live lease was taken without force",
		)
		m.addMount(mount)
	}
}

func (m *model) forkWorkspace(t *rapid.T) {
	mount := m.drawHost(t).newMount()
	options := &controlv1.WorkspaceOptions{
		KeepLast: rapid.Uint64Range(0, 2).Draw(t, "keep"),
		Ttl:      durationpb.New(time.Hour),
		Labels:   map[string]string{"x": "", "y": ""},
	}
	request := &controlv1.ForkRequest{
		Ref:     nameGenerator.Draw(t, "ref"),
		Name:    nameGenerator.Draw(t, "name"),
		Mount:   mount.getIdentity(),
		Options: options,
	}
	if response, err := m.apply(mount.name, request); err == nil {
		mount.workspace = response.(*controlv1.ForkResponse).GetWorkspace()
		m.addMount(mount)
	}
}

func (m *model) publishCheckpoint(t *rapid.T) {
	mount := m.drawMount(t)
	request := mount.startAttempt()
	request.IsRepair = request.GetAttempt()%2 == 0
	switch {
	case m.isLapsed[mount.testHost]:
		m.requireRejected(mount.name, request, errcode.StaleSession)
	case m.holders[mount.workspace.GetId()] != mount:
		m.requireRejected(mount.name, request, errcode.Fenced)
	default:
		require.Equal(t, request.GetParentSequence()+1, mount.publish(request).GetCheckpoint().GetSequence())
	}
}

func (m *model) reconcileHost(t *rapid.T) {
	host := m.drawHost(t)
	var claimed []*testMount
	for _, mount := range m.mounts {
		if mount.testHost != host {
			continue
		}
		isClaimed := rapid.IntRange(0, 4).Draw(t, "claim") > 0
		if isClaimed {
			claimed = append(claimed, mount)
		}
		id := mount.workspace.GetId()
		if m.holders[id] == mount && (!isClaimed || (m.isLapsed[host] && mount.workspace.GetHead() == nil)) {
			delete(m.holders, id)
		}
	}
	for index, result := range host.reconcile(claimed...) {
		require.Equal(t, m.holders[claimed[index].workspace.GetId()] == claimed[index], result.GetState() == claimHeld)
	}
	m.isLapsed[host] = false
}

func (m *model) deleteWorkspace(t *rapid.T) {
	name := nameGenerator.Draw(t, "name")
	id := m.newReader().findWorkspace(name).GetId()
	if _, err := m.apply("", &controlv1.DeleteWorkspaceRequest{Name: name}); err == nil {
		require.True(t, m.holders[id] == nil || m.isLapsed[m.holders[id].testHost], "a mounted workspace was deleted")
		delete(m.holders, id)
	}
}

func dumpRows(t require.TestingT, reader *Reader) map[string]string {
	rows := map[string]string{}
	for rowKey, value := range reader.scanRange(0, key{0}, key{0xff}) {
		rows[string(rowKey)] = string(value)
	}
	require.NoError(t, reader.err)
	return rows
}

// requireSameReplicas replays the log through the row cache, and in a simulation from its middle.
func (m *model) requireSameReplicas() {
	expected := dumpRows(m.t, m.newReader())
	replica := openDatabase(m.t)
	batch := replica.NewIndexedBatch()
	// The cache is small enough to evict.
	machine := &StateMachine{cache: newRowCache(2000), nextIndex: 1}
	var simulation *Simulation
	for offset, encoded := range m.log {
		var err error
		if offset == len(m.log)/2 {
			require.NoError(m.t, batch.Commit(pebble.NoSync))
			batch = replica.NewIndexedBatch()
			simulation, err = NewSimulation(replica, uint64(offset))
			require.NoError(m.t, err)
		}
		if simulation != nil {
			command := &catalogv1.Command{}
			require.NoError(m.t, proto.Unmarshal(encoded, command))
			_, _ = simulation.Execute(command) // Rejections are part of the log, and the rows are compared below.
		}
		_, err = machine.Apply(batch, uint64(offset+1), encoded)
		require.NoError(m.t, err)
	}
	require.Equal(m.t, expected, dumpRows(m.t, NewReader(batch)))
	require.Equal(m.t, expected, dumpRows(m.t, simulation.NewReader()))
	require.NoError(m.t, errors.Join(simulation.Close(), batch.Close(), replica.Close()))
}

// requireNoLeakedRows releases, deletes and collects everything, after which only the hosts and the events may be left.
func (m *model) requireNoLeakedRows() {
	for _, host := range m.hosts {
		host.reconcile()
	}
	m.requireApplied("", &controlv1.DeleteMatchingRequest{Filter: &controlv1.WorkspaceFilter{Selector: "!absent"}})
	for hasProgress := true; hasProgress; {
		hasProgress = false
		tasks, err := m.newReader().ListTasks(0, 1000)
		require.NoError(m.t, err)
		for _, task := range tasks {
			inventory, err := m.newReader().GetInventory(task.GetWorkspaceId())
			require.NoError(m.t, err)
			collection := &catalogv1.WorkspaceCollection{
				WorkspaceId:   task.GetWorkspaceId(),
				DeadSequences: inventory.DeadSequences,
				IsComplete:    true,
				IsUnreachable: inventory.IsUnreachable(),
			}
			for id := range inventory.Packs {
				collection.DeadPacks = append(collection.DeadPacks, contract.EncodePackID(id))
			}
			m.requireApplied("", &catalogv1.Collect{
				ViewIndex:  m.index,
				Workspaces: []*catalogv1.WorkspaceCollection{collection},
			})
			hasProgress = true
		}
	}
	for requireResponse[uint64](m.fixture, "", &catalogv1.ExpireRequests{Watermark: m.now.UnixNano() + 1}) > 0 {
		continue
	}
	for rowKey := range dumpRows(m.t, m.newReader()) {
		require.Contains(m.t, []byte{clusterTable, hostTable, eventTable}, rowKey[0], "leaked row %q", rowKey)
	}
	cluster := m.newReader().cluster
	require.Zero(
		m.t, cluster.GetWorkspaceCount()|cluster.GetCheckpointCount()|cluster.GetPackCount()|cluster.GetPackBytes(),
	)
}

func TestRandomCalls(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		f := newFixture(t)
		m := &model{
			fixture:  f,
			hosts:    []*testHost{f.newHost("x"), f.newHost("y")},
			isLapsed: map[*testHost]bool{},
			holders:  map[uint64]*testMount{},
		}
		t.Repeat(map[string]func(*rapid.T){
			"acquire":       m.acquireLease,
			"fork":          m.forkWorkspace,
			"publish":       m.publishCheckpoint,
			"publish again": m.publishCheckpoint,
			"reconcile":     m.reconcileHost,
			"delete":        m.deleteWorkspace,
			"lapse": func(t *rapid.T) {
				host := m.drawHost(t)
				host.lapse()
				m.isLapsed[host] = true
			},
			"pin": func(t *rapid.T) {
				mount := m.drawMount(t)
				_, err := m.apply(mount.name, &controlv1.PinRequest{
					Mount: mount.getIdentity(),
					Ref:   nameGenerator.Draw(t, "ref"),
				})
				if err != nil {
					require.Contains(t, []errcode.Code{errcode.NotFound, errcode.StaleSession}, errcode.Classify(err))
				}
			},
		})
		m.requireEventsMatchListing()
		m.requireExactIndexes()
		m.requireSameReplicas()
		m.requireNoLeakedRows()
	})
}

func TestNewerFormatStopsTheReplica(t *testing.T) {
	batch := newFixture(t).database.NewIndexedBatch()
	command := wrapOperation(&catalogv1.Fence{})
	command.FormatVersion = FormatVersion + 1
	encoded, err := proto.Marshal(command)
	require.NoError(t, err)
	_, err = new(StateMachine).Apply(batch, 1, encoded)
	require.ErrorIs(t, err, errcode.Unsupported)
}

func TestCorruptRowIsNeverReadAsAbsent(t *testing.T) {
	f := newFixture(t)
	mount := f.newHost("a").createWorkspace("main")
	open := mount.startAttempt()
	require.NoError(t, f.database.Set(newKey(workspaceTable, mount.workspace.GetId()), []byte{0xff}, pebble.NoSync))
	_, err := f.resolve("main")
	require.ErrorIs(t, err, errcode.Corrupt)
	isOrphan, err := f.newReader().IsOrphan(contract.DecodePackID(open.GetPacks()[0].GetId()), f.index)
	require.ErrorIs(t, err, errcode.Corrupt)
	require.False(t, isOrphan)
}

func TestLateNarrowingKeepsNewerDependencies(t *testing.T) {
	f := newFixture(t)
	a := f.newHost("a")
	source := a.createWorkspace("source")
	job := a.createWorkspace("job")
	id := job.workspace.GetId()
	ownerID := source.workspace.GetId()
	useSource := func() {
		request := job.startAttempt()
		request.Sources = []*controlv1.CheckpointID{{WorkspaceId: ownerID, Sequence: 1}}
		job.publish(request)
	}
	narrowAt := func(viewIndex uint64, node string) {
		frontiers := []*catalogv1.Frontier{{OwnerId: ownerID, Nodes: [][]byte{[]byte(node)}}}
		f.requireApplied("", &catalogv1.Collect{ViewIndex: viewIndex, Workspaces: []*catalogv1.WorkspaceCollection{
			{WorkspaceId: id, IsComplete: true, IsNarrowed: true, Frontiers: frontiers},
		}})
	}
	useSource()
	oldView := f.index
	useSource()
	source.publish(source.startAttempt()) // A narrowing keeps the reference to a source that is retained.
	f.requireApplied("", &controlv1.SetOptionsRequest{Name: "source", KeepLast: new(uint64(1))})
	narrowAt(oldView, "old")
	require.Equal(t, []uint64{id}, f.newReader().listDependents(ownerID, 1))
	narrowAt(f.index, "new")
	narrowAt(oldView, "old")
	require.Empty(t, f.newReader().listDependents(ownerID, 1))
	inventory, err := f.newReader().GetInventory(ownerID)
	require.NoError(t, err)
	require.Equal(t, "new", string(inventory.Inbound[0].GetNodes()[0]))
}
