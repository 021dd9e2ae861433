package backup

import (
	"context"
	"encoding/binary"
	"encoding/json"
	"fmt"
	"io"
	"log/slog"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/nuvola-labs/tine/internal/server/consensus"
	"github.com/nuvola-labs/tine/internal/store"
	"github.com/nuvola-labs/tine/internal/store/memory"
)

const (
	testInterval       = 2 * time.Second
	maintenanceCommand = "maintenance"
)

// fakeNode is a replica whose state is the list of its commands. Entry N has the command at index N-1.
type fakeNode struct {
	mutex          sync.Mutex
	generation     uint64
	commands       []string
	truncatedIndex uint64
}

func (n *fakeNode) addCommands(commands ...string) {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	n.commands = append(n.commands, commands...)
}

func (n *fakeNode) getCommands() []string {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	return slices.Clone(n.commands)
}

func (n *fakeNode) truncateLog() {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	n.truncatedIndex = uint64(len(n.commands)) - 1
}

func (*fakeNode) ReadBarrier(context.Context) (uint64, error) { return 1, nil }

func (n *fakeNode) GetVersion() (consensus.Version, error) {
	return consensus.Version{Generation: n.generation, EntryIndex: uint64(len(n.getCommands()))}, nil
}

func (n *fakeNode) ReadAppliedEntries(firstIndex, _ uint64) (entries []*raftpb.Entry, err error) {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	if firstIndex <= n.truncatedIndex {
		return nil, consensus.ErrTruncated
	}
	for index := firstIndex; index <= uint64(len(n.commands)); index++ {
		command := n.commands[index-1]
		data := append(binary.AppendUvarint([]byte{1}, uint64(len(command))), command...)
		entries = append(entries, &raftpb.Entry{Term: new(uint64(1)), Index: new(index), Data: data})
	}
	return entries, nil
}

func (n *fakeNode) Backup(_ context.Context, writer io.Writer) error {
	return json.NewEncoder(writer).Encode(n.getCommands())
}

// logFixture runs in a synctest bubble. Only the requests of its leaders pass through interceptor.
type logFixture struct {
	t           *testing.T
	objects     *memory.Store
	repository  Repository
	interceptor atomic.Pointer[store.Interceptor]
	minLogBytes int64

	node       *fakeNode
	shipper    *Shipper
	stopLeader func()
}

func runWithLog(t *testing.T, test func(t *testing.T, f *logFixture)) {
	synctest.Test(t, func(t *testing.T) {
		f := &logFixture{t: t, objects: memory.New(), minLogBytes: 1 << 30, stopLeader: func() {}}
		f.repository = Repository{Store: f.objects, ClusterID: "cluster", StoreID: "store"}
		f.node = &fakeNode{generation: 1, commands: []string{"first"}}
		defer func() { f.stopLeader() }()
		test(t, f)
	})
}

// startLeader replaces the running Shipper by one of f.node, and returns once that is idle.
func (f *logFixture) startLeader() {
	f.stopLeader()
	r := f.repository
	r.Store = store.WithInterceptor(f.objects,
		func(ctx context.Context, operation store.Operation, key string, proceed func() error) error {
			if intercept := f.interceptor.Load(); intercept != nil {
				return (*intercept)(ctx, operation, key, proceed)
			}
			return proceed()
		})
	shipper := NewShipper(ShipperConfig{
		Node: f.node, GetRepository: func() Repository { return r }, Interval: testInterval, MinLogBytes: f.minLogBytes,
		DescribeCommand: func(command []byte) (time.Time, bool) {
			return time.Now(), string(command) == maintenanceCommand
		},
		PrepareStore: func(ctx context.Context) error {
			_, err := r.FindOwner(ctx)
			return err
		},
		ConfirmKey: func(context.Context, string) error { return nil },
		PruneLog:   func(ctx context.Context) { _ = r.PruneLog(ctx) },
		Logger:     slog.New(slog.DiscardHandler),
	})
	ctx, cancel := context.WithCancel(f.t.Context())
	var leader sync.WaitGroup
	leader.Go(func() { shipper.Run(ctx) })
	f.shipper = shipper
	f.stopLeader = func() { cancel(); leader.Wait() }
	synctest.Wait()
}

func (f *logFixture) setInterceptor(intercept store.Interceptor) { f.interceptor.Store(&intercept) }

// shipCommands writes one segment for each of count new commands.
func (f *logFixture) shipCommands(count int) {
	for range count {
		f.node.addCommands(fmt.Sprint("command ", len(f.node.getCommands())+1))
		time.Sleep(testInterval)
		synctest.Wait()
	}
}

func (f *logFixture) listKeys(part string) []string {
	return slices.DeleteFunc(f.objects.GetKeys(), func(key string) bool { return !strings.Contains(key, part) })
}

func (f *logFixture) createIncrementalBackup() (*Manifest, error) {
	return f.repository.Create(f.t.Context(), func(ctx context.Context, manifest *Manifest, _ io.Writer) error {
		return f.shipper.DescribeEnd(ctx, manifest)
	})
}

// restoreCommands does what consensus.Restore does, and also compares the entries that the base has.
func (f *logFixture) restoreCommands(name string, stopsAtGap bool) (commands []string, replay *Replay, err error) {
	ctx := f.t.Context()
	replay, err = f.repository.PlanReplay(ctx, name)
	if err != nil {
		return nil, nil, err
	}
	replay.StopsAtGap = stopsAtGap
	if err := json.NewDecoder(f.repository.OpenParts(ctx, replay.Manifest)).Decode(&commands); err != nil {
		return nil, nil, err
	}
	for entries, err := range replay.Entries(ctx) {
		if err != nil {
			return nil, nil, err
		}
		for _, entry := range entries {
			listed, err := consensus.ListCommands(entry)
			require.NoError(f.t, err)
			if entry.GetIndex() == uint64(len(commands))+1 {
				commands = append(commands, string(listed[0]))
			}
			assert.Equal(f.t, commands[entry.GetIndex()-1], string(listed[0]))
		}
	}
	return commands, replay, nil
}

func (f *logFixture) requireRestored(name string, expected []string) {
	f.t.Helper()
	commands, _, err := f.restoreCommands(name, false)
	require.NoError(f.t, err)
	require.Equal(f.t, expected, commands)
}
