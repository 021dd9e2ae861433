package replica

import (
	"fmt"
	"log/slog"
	"math"
	"math/rand/v2"
	"slices"
	"testing"
	"testing/cryptotest"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/proto"
)

// simulatedDisk is a Storage that never truncates.
type simulatedDisk struct {
	*raft.MemoryStorage
}

func (d simulatedDisk) GetDurableState() (uint64, Position) {
	hardState, _, _ := d.InitialState()
	index, _ := d.LastIndex()
	term, _ := d.Term(index)
	return hardState.GetTerm(), Position{Term: term, Index: index}
}

func (d simulatedDisk) write(request *raftpb.Message) {
	if request.GetSnapshot() != nil {
		mustSucceed(d.ApplySnapshot(request.GetSnapshot()))
	}
	mustSucceed(d.Append(request.GetEntries()))
	if request.GetTerm() != 0 {
		mustSucceed(d.SetHardState(&raftpb.HardState{Term: request.Term, Vote: request.Vote, Commit: request.Commit}))
	}
}

func (d simulatedDisk) clone() simulatedDisk {
	hardState, _, _ := d.InitialState()
	request := &raftpb.Message{
		Term:   new(hardState.GetTerm()),
		Vote:   new(hardState.GetVote()),
		Commit: new(hardState.GetCommit()),
	}
	if _, last := d.GetDurableState(); last.Index > 0 {
		request.Snapshot, _ = d.Snapshot()
		if last.Index > 1 {
			request.Entries, _ = d.Entries(2, last.Index+1, math.MaxUint64)
		}
	}
	copied := simulatedDisk{raft.NewMemoryStorage()}
	copied.write(request)
	return copied
}

func mustSucceed(err error) {
	if err != nil {
		panic(err)
	}
}

type simulatedServer struct {
	id      ID
	disk    simulatedDisk
	replica *Replica // nil while stopped
	// unsynced is lost in a crash.
	unsynced []*raftpb.Message
	// unapplied grows while isApplierPaused is set.
	unapplied       []*raftpb.Message
	isApplierPaused bool
	// readFloors holds, for each read, how many entries had been applied anywhere when it began.
	readFloors map[string]uint64
}

// simulation runs replicas in one goroutine. A seed determines the whole run, Raft's own timeouts included.
type simulation struct {
	random           *rand.Rand
	skipsRejoinCheck bool
	membership       Membership
	servers          []*simulatedServer
	network          []Message
	isBlocked        map[[2]ID]bool

	// history holds the term of every entry that any replica has applied, by index.
	history    []uint64
	leaders    map[uint64]ID
	readCount  int
	violations []string
}

func newSimulation(t *testing.T, seed uint64, size int, skipsRejoinCheck bool) *simulation {
	t.Helper()
	cryptotest.SetGlobalRandom(t, seed)
	s := &simulation{
		random: rand.New(rand.NewPCG(seed, 0)), skipsRejoinCheck: skipsRejoinCheck, membership: Membership{Index: 1},
		isBlocked: map[[2]ID]bool{}, history: []uint64{0, 1}, leaders: map[uint64]ID{},
	}
	for index := range size {
		s.membership.Servers = append(s.membership.Servers, Server{Name: fmt.Sprint("server", index)})
	}
	for _, member := range s.membership.Servers {
		server := &simulatedServer{id: DeriveID(member.Name), disk: simulatedDisk{raft.NewMemoryStorage()}}
		server.disk.write(&raftpb.Message{Term: new(uint64(1)), Commit: new(uint64(1)), Snapshot: &raftpb.Snapshot{
			Metadata: &raftpb.SnapshotMetadata{
				Index:     new(uint64(1)),
				Term:      new(uint64(1)),
				ConfState: s.membership.BuildConfState(),
			},
		}})
		s.servers = append(s.servers, server)
	}
	for _, server := range s.servers {
		s.start(server)
	}
	return s
}

func (s *simulation) start(server *simulatedServer) {
	config := Config{
		ID: server.id, Storage: server.disk, Incarnation: s.random.Uint64() | 1,
		Logger: slog.New(slog.DiscardHandler), SkipsRejoinCheck: s.skipsRejoinCheck,
	}
	if _, last := server.disk.GetDurableState(); last.Index > 0 {
		config.Applied = 1
		config.Membership = s.membership
	}
	var err error
	server.replica, err = New(config)
	mustSucceed(err)
	server.unsynced = nil
	server.unapplied = nil
	server.readFloors = map[string]uint64{}
}

func (s *simulation) stop(server *simulatedServer) {
	server.replica = nil
	server.unsynced = nil
}

func (s *simulation) reportViolation(format string, arguments ...any) {
	s.violations = append(s.violations, fmt.Sprintf(format, arguments...))
}

// act runs action on a running server, and checks everything that follows from it.
func (s *simulation) act(server *simulatedServer, action func(*Replica)) {
	if server.replica == nil {
		return
	}
	defer func() {
		if value := recover(); value != nil {
			s.reportViolation("Raft found a broken invariant: %v", value)
			s.stop(server)
		}
	}()
	action(server.replica)
	for hasMore := true; hasMore; {
		output := server.replica.TakeOutput()
		s.network = append(s.network, output.Messages...)
		server.unsynced = append(server.unsynced, output.Appends...)
		for _, state := range output.ReadStates {
			s.readCount++
			if floor := server.readFloors[string(state.RequestCtx)]; state.Index < floor && len(s.servers) > 1 {
				s.reportViolation("a read saw %d entries after %d were applied", state.Index, floor)
			}
		}
		server.unapplied = append(server.unapplied, output.Applies...)
		if server.isApplierPaused {
			break
		}
		for _, request := range server.unapplied {
			s.checkApplied(request.GetEntries())
			server.replica.Complete(request)
		}
		hasMore = len(server.unapplied) > 0
		server.unapplied = nil
	}
	if status := server.replica.GetStatus(); status.RaftState == raft.StateLeader {
		if other, isTaken := s.leaders[status.GetTerm()]; isTaken && other != server.id {
			s.reportViolation("term %d has two leaders", status.GetTerm())
		}
		s.leaders[status.GetTerm()] = server.id
	}
}

func (s *simulation) checkApplied(entries []*raftpb.Entry) {
	for _, entry := range entries {
		if index := entry.GetIndex(); index == uint64(len(s.history)) {
			s.history = append(s.history, entry.GetTerm())
		} else if s.history[index] != entry.GetTerm() {
			s.reportViolation(
				"entry %d of term %d replaced an applied entry of term %d", index, entry.GetTerm(), s.history[index],
			)
		}
	}
}

func (s *simulation) sync(server *simulatedServer) {
	s.act(server, func(r *Replica) {
		for _, request := range server.unsynced {
			server.disk.write(request)
			r.Complete(request)
		}
		server.unsynced = nil
	})
}

func (s *simulation) deliver(m Message) {
	receiver := s.servers[slices.IndexFunc(s.servers, func(server *simulatedServer) bool { return server.id == m.To })]
	isDelivered := !s.isBlocked[[2]ID{m.From, m.To}]
	if m.Raft != nil {
		m.Raft = proto.CloneOf(m.Raft)
	}
	if m.Raft.GetType() != raftpb.MsgSnap {
		if isDelivered {
			s.act(receiver, func(r *Replica) { r.Step(m) })
		}
		return
	}
	if isDelivered {
		s.act(receiver, func(r *Replica) { r.StepSnapshot(m, s.membership) })
	}
	for _, sender := range s.servers {
		if sender.id == m.From {
			s.act(sender, func(r *Replica) { r.ReportSnapshot(m.To, raft.SnapshotFinish) })
		}
	}
}

// runTick advances every clock by one tick. Each message and disk write is held back with probability delayShare.
func (s *simulation) runTick(delayShare float64) {
	for _, server := range s.servers {
		s.act(server, (*Replica).Tick)
	}
	s.exchangeMessages(delayShare)
	s.exchangeMessages(delayShare)
}

// exchangeMessages delivers the messages in flight in a random order, and then finishes the disk writes.
func (s *simulation) exchangeMessages(delayShare float64) {
	pending := s.network
	s.network = nil
	s.random.Shuffle(len(pending), func(i, j int) { pending[i], pending[j] = pending[j], pending[i] })
	for _, m := range pending {
		if s.random.Float64() < delayShare {
			s.network = append(s.network, m)
		} else {
			s.deliver(m)
		}
	}
	for _, server := range s.servers {
		if s.random.Float64() >= delayShare {
			s.sync(server)
		}
	}
}

// issueRequests makes every server in the leader state write and read.
func (s *simulation) issueRequests() {
	for _, server := range s.servers {
		s.act(server, func(r *Replica) {
			if r.GetStatus().RaftState == raft.StateLeader {
				context := fmt.Sprint(s.random.Uint64())
				server.readFloors[context] = uint64(len(s.history) - 1)
				r.RequestReadIndex([]byte(context))
				_, err := r.Propose([]byte("command"))
				mustSucceed(err)
			}
		})
	}
}

// runUntil reports whether condition became true within 50 election timeouts, under requests and no new faults.
func (s *simulation) runUntil(condition func() bool) bool {
	for range 50 * ElectionTicks {
		if condition() {
			return true
		}
		s.issueRequests()
		s.runTick(0)
	}
	return false
}

// commitEntries reports whether the cluster commits new entries.
func (s *simulation) commitEntries() bool {
	target := len(s.history) + 5
	return s.runUntil(func() bool { return len(s.history) >= target })
}

func (s *simulation) areAllActive() bool {
	return !slices.ContainsFunc(s.servers, func(server *simulatedServer) bool {
		return server.replica != nil && server.replica.GetPhase() != Active
	})
}

// orderByRole waits for a healthy cluster, and returns its servers with the leader first.
func (s *simulation) orderByRole(t *testing.T) []*simulatedServer {
	t.Helper()
	if !s.runUntil(s.areAllActive) || !s.commitEntries() {
		t.Fatal("the cluster did not become healthy")
	}
	leader := slices.IndexFunc(s.servers, func(server *simulatedServer) bool {
		return server.replica.GetStatus().RaftState == raft.StateLeader
	})
	return slices.Concat(s.servers[leader:], s.servers[:leader])
}

func (s *simulation) isolate(server *simulatedServer) {
	for _, other := range s.servers {
		s.isBlocked[[2]ID{server.id, other.id}] = true
		s.isBlocked[[2]ID{other.id, server.id}] = true
	}
}

func (s *simulation) requireNoViolation(t *testing.T) {
	t.Helper()
	if len(s.violations) > 0 {
		t.Fatalf("%d violations, first: %s", len(s.violations), s.violations[0])
	}
}
