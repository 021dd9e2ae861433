package eventlog

import (
	"context"
	"errors"
	"fmt"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/nuvola-labs/tine/api/controlv1"
	"github.com/nuvola-labs/tine/internal/base/errcode"
	"github.com/nuvola-labs/tine/internal/protocol/access"
	"github.com/nuvola-labs/tine/internal/server/catalog"
	"github.com/nuvola-labs/tine/internal/server/catalog/catalogv1"
)

// fixture is a catalog in memory with the workspaces "a" and "b", and its running Log.
type fixture struct {
	testing.TB
	*Log
	database *pebble.DB
	machine  catalog.StateMachine
	index    uint64
}

func newFixture(t testing.TB) *fixture {
	database, err := pebble.Open("", &pebble.Options{FS: vfs.NewMem()})
	require.NoError(t, err)
	f := &fixture{TB: t, database: database}
	f.Log = New(f)
	var running sync.WaitGroup
	running.Go(func() { f.Run(t.Context()) })
	t.Cleanup(func() {
		running.Wait()
		require.NoError(t, database.Close())
	})
	session := f.apply(&catalogv1.Command{Operation: &catalogv1.Command_Reconcile{
		Reconcile: &controlv1.ReconcileRequest{RequestId: "session", HostId: "host"},
	}}).(*controlv1.ReconcileResponse).GetSession()
	for _, name := range []string{"a", "b"} {
		mount := &controlv1.MountIdentity{HostId: "host", Session: session, MountId: name}
		acquire := &catalogv1.Command_Acquire{Acquire: &controlv1.AcquireRequest{
			RequestId: name, Mount: mount, Name: name, CreateIfMissing: true, Purpose: controlv1.Purpose_PURPOSE_IMPORT,
		}}
		workspace := f.apply(&catalogv1.Command{Operation: acquire}).(*controlv1.AcquireResponse).GetWorkspace()
		f.apply(&catalogv1.Command{Operation: &catalogv1.Command_Publish{Publish: &controlv1.PublishRequest{
			RequestId: "publish " + name, Mount: mount, WorkspaceId: workspace.GetId(), Epoch: workspace.GetEpoch(),
			Attempt: 1, Root: []byte{1}, Digest: make([]byte, 32),
		}}})
	}
	return f
}

func (f *fixture) apply(command *catalogv1.Command) any {
	command.Caller = "host"
	command.Time = time.Now().UnixNano()
	encoded, err := catalog.EncodeCommand(command)
	require.NoError(f, err)
	f.index++
	batch := f.database.NewIndexedBatch()
	result, err := f.machine.Apply(batch, f.index, encoded)
	require.NoError(f, err)
	require.NoError(f, result.(catalog.Result).Rejection)
	require.NoError(f, batch.Commit(pebble.NoSync))
	require.NoError(f, batch.Close())
	return result.(catalog.Result).Response
}

// setLabel makes one event.
func (f *fixture) setLabel(name string, value int) {
	f.apply(&catalogv1.Command{Operation: &catalogv1.Command_SetOptions{SetOptions: &controlv1.SetOptionsRequest{
		RequestId: fmt.Sprint(f.index), Name: name, SetLabels: map[string]string{"n": fmt.Sprint(value)},
	}}})
}

func (f *fixture) ReadLatest(ctx context.Context, query func(*catalog.Reader) error) error {
	return f.ReadLocal(ctx, query)
}

func (f *fixture) ReadLocal(_ context.Context, query func(*catalog.Reader) error) error {
	view := f.database.NewSnapshot()
	return errors.Join(query(catalog.NewReader(view)), view.Close())
}

func (f *fixture) getCursor() string {
	response, err := f.List(f.Context(), &controlv1.ListEventsRequest{})
	require.NoError(f, err)
	return response.GetCursor()
}

func TestReadersGetEachSelectedEventOnceFromTheTailOrTheCatalog(t *testing.T) {
	t.Parallel()
	const count = tailLength + 1000
	f := newFixture(t)
	start := f.getCursor()
	read := func(ctx context.Context, patterns ...string) {
		request := &controlv1.ListEventsRequest{Cursor: start, NamePatterns: patterns}
		for expected := 0; expected < count; {
			response, err := f.List(ctx, request)
			if !assert.NoError(t, err) {
				return
			}
			for _, event := range response.GetEvents() {
				if !assert.Equal(t, fmt.Sprint("a", expected), event.GetWorkspace()+event.GetLabels()["n"]) {
					return
				}
				expected++
			}
			request.Cursor = response.GetCursor()
		}
	}
	var readers sync.WaitGroup
	readers.Go(func() { read(t.Context(), "a") })
	readers.Go(func() { read(access.WithGrant(t.Context(), &controlv1.Grant{ReadPatterns: []string{"a*"}}), "*") })
	for value := range count {
		f.setLabel("b", value)
		f.setLabel("a", value)
	}
	readers.Wait()
	read(t.Context(), "[a]")
}

func TestSelectorAlsoGetsTheUpdateThatEndsItsMatch(t *testing.T) {
	t.Parallel()
	f := newFixture(t)
	request := &controlv1.ListEventsRequest{Cursor: f.getCursor(), Selector: "n=1"}
	for value := range 4 {
		f.setLabel("a", value)
	}
	response, err := f.List(t.Context(), request)
	require.NoError(t, err)
	require.Len(t, response.GetEvents(), 2)
	require.Equal(t, "2", response.GetEvents()[1].GetLabels()["n"])
	require.Equal(t, f.getCursor(), response.GetCursor())
}

func TestPatternSelectsAsInAShellOrIsRejected(t *testing.T) {
	t.Parallel()
	f := newFixture(t)
	cursor := f.getCursor()
	f.setLabel("a", 0)
	f.setLabel("b", 0)
	for _, pattern := range []string{"[!a]*", "[^a]*"} {
		request := &controlv1.ListEventsRequest{Cursor: cursor, NamePatterns: []string{pattern}}
		response, err := f.List(t.Context(), request)
		require.NoError(t, err)
		require.NotEmpty(t, response.GetEvents(), pattern)
		for _, event := range response.GetEvents() {
			require.Equal(t, "b", event.GetWorkspace(), pattern)
		}
	}
	for _, pattern := range []string{"{a,b}*", "a*,b*", "a*\r", "[[:alpha:]]", "!a*", "a* b*", "[a"} {
		_, err := f.List(t.Context(), &controlv1.ListEventsRequest{Cursor: cursor, NamePatterns: []string{pattern}})
		require.ErrorIs(t, err, errcode.InvalidArgument, pattern)
	}
}

func TestCursorThatCannotBeContinuedIsRejected(t *testing.T) {
	t.Parallel()
	f := newFixture(t)
	requireRejected := func(cursor string, expected error, text string) {
		_, err := f.List(t.Context(), &controlv1.ListEventsRequest{Cursor: cursor})
		require.ErrorIs(t, err, expected)
		require.ErrorContains(t, err, text)
	}
	own := f.getCursor()
	requireRejected(own+"x", errcode.InvalidArgument, "cursor")
	requireRejected(own+"0", errcode.FailedPrecondition, "not of this cluster")
	requireRejected(newFixture(t).getCursor(), errcode.FailedPrecondition, "not of this cluster")
	f.apply(&catalogv1.Command{Operation: &catalogv1.Command_Fence{Fence: &catalogv1.Fence{}}})
	requireRejected(own, errcode.FailedPrecondition, "restored")

	end := cursor{number: catalog.RetainedEventCount + 1}
	require.NoError(t, end.checkContinues(cursor{number: 1}))
	require.ErrorContains(t, end.checkContinues(cursor{}), "too old")
}

// BenchmarkReaders makes 2,500 events a second beside readers that select none. An operation is one event.
func BenchmarkReaders(b *testing.B) {
	for _, readerCount := range []int{0, 100, 1000} {
		b.Run(fmt.Sprint(readerCount), func(b *testing.B) {
			f := newFixture(b)
			var isDone atomic.Bool
			var readers sync.WaitGroup
			for range readerCount {
				request := &controlv1.ListEventsRequest{Cursor: f.getCursor(), NamePatterns: []string{"team-*"}}
				readers.Go(func() {
					for !isDone.Load() {
						response, err := f.List(b.Context(), request)
						assert.NoError(b, err)
						request.Cursor = response.GetCursor()
					}
				})
			}
			startTime := time.Now()
			startCPUTime := readCPUTime(b)
			for count := 0; b.Loop(); count++ {
				time.Sleep(time.Until(startTime.Add(time.Duration(count) * time.Second / 2500)))
				f.setLabel("a", count)
			}
			b.ReportMetric(float64(readCPUTime(b)-startCPUTime)/float64(time.Since(startTime)), "cores")
			isDone.Store(true)
			readers.Wait()
		})
	}
}

func readCPUTime(b *testing.B) time.Duration {
	var usage syscall.Rusage
	require.NoError(b, syscall.Getrusage(syscall.RUSAGE_SELF, &usage))
	return time.Duration(usage.Utime.Nano() + usage.Stime.Nano())
}
