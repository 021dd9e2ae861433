package catalog

import (
	"crypto/rand"
	"crypto/sha256"
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/reflect/protoreflect"

	"github.com/nuvola-labs/tine/api/controlv1"
	"github.com/nuvola-labs/tine/internal/server/catalog/catalogv1"
)

// fixture applies commands to a catalog in memory, under a clock that the test moves.
type fixture struct {
	t        require.TestingT
	database *pebble.DB
	machine  StateMachine
	index    uint64
	now      time.Time
	// isVersion1 logs commands as release 0.1.0 did.
	isVersion1 bool
	// isVersion2 does so for release 0.2.0.
	isVersion2 bool
	// isVersion3 does so for the builds up to f4357d8c.
	isVersion3 bool
	// isVersion4 does so for release 0.3.0.
	isVersion4 bool
	// wallClockStep is added to now on the leader's wall clock only. Each leader has its own monotonic clock.
	wallClockStep time.Duration
	leaderIndex   uint64
	// log holds the applied commands.
	log [][]byte
}

func openDatabase(t require.TestingT) *pebble.DB {
	database, err := pebble.Open("", &pebble.Options{FS: vfs.NewMem(), Logger: quietLogger{pebble.DefaultLogger}})
	require.NoError(t, err)
	return database
}

func newFixture(t interface {
	require.TestingT
	Cleanup(func())
}) *fixture {
	f := &fixture{t: t, database: openDatabase(t), now: time.Now()}
	t.Cleanup(func() { require.NoError(t, f.database.Close()) })
	return f
}

// wrapOperation returns the command whose operation has the type of operation.
func wrapOperation(operation proto.Message) *catalogv1.Command {
	command := &catalogv1.Command{}
	fields := command.ProtoReflect().Descriptor().Oneofs().ByName("operation").Fields()
	for index := range fields.Len() {
		if field := fields.Get(index); field.Message() == operation.ProtoReflect().Descriptor() {
			command.ProtoReflect().Set(field, protoreflect.ValueOfMessage(operation.ProtoReflect()))
		}
	}
	return command
}

func (f *fixture) applyEncoded(batch *pebble.Batch, encoded []byte) Result {
	applied, err := f.machine.Apply(batch, f.index, encoded)
	require.NoError(f.t, err)
	result, isResult := applied.(Result)
	require.True(f.t, isResult)
	return result
}

func (f *fixture) readClock() ClockReading {
	uptime := f.now.AddDate(int(f.leaderIndex), 0, 0).UnixNano()
	return ClockReading{id: f.leaderIndex + 1, uptime: uptime, wallTime: f.now.Add(f.wallClockStep).UnixNano()}
}

func (f *fixture) applyCommand(command *catalogv1.Command) (any, error) {
	f.readClock().StampCommand(command)
	isEarlierVersion := f.isVersion1 || f.isVersion2 || f.isVersion3 || f.isVersion4
	if request := command.GetDeleteMatching(); request != nil && command.GetSelection() == nil && !isEarlierVersion {
		reader := f.newReader()
		reader.SetGrant(command.GetGrant())
		// EncodeCommand returns the same error.
		command.Selection, _ = reader.SelectForDeletion(request, reader.GetSteadyTime(f.readClock()))
	}
	encoded, err := EncodeCommand(command)
	if err != nil {
		return nil, err
	}
	if f.isVersion4 {
		command.FormatVersion = 4
	}
	if f.isVersion3 {
		command.FormatVersion = 3
	}
	if f.isVersion1 || f.isVersion2 {
		ClockReading{wallTime: command.GetTime()}.StampCommand(command)
		command.FormatVersion = 2
		if f.isVersion1 {
			command.FormatVersion = 1
		}
	}
	if command.GetFormatVersion() != FormatVersion {
		encoded, err = proto.Marshal(command)
		require.NoError(f.t, err)
	}
	f.index++
	f.log = append(f.log, encoded)
	batch := f.database.NewIndexedBatch()
	result := f.applyEncoded(batch, encoded)
	if result.Rejection != nil && !command.GetIsInDoubt() && command.GetHasPrivateRequestId() {
		require.True(f.t, batch.Empty(), "a rejection wrote rows: %v", result.Rejection)
	}
	if result.Rejection != nil {
		f.requireOnlyRequestRows(batch)
	}
	require.NoError(f.t, batch.Commit(pebble.NoSync))
	require.NoError(f.t, batch.Close())
	return result.Response, result.Rejection
}

// requireOnlyRequestRows fails if batch changes anything but the rows of request ids and the cluster's clock.
func (f *fixture) requireOnlyRequestRows(batch *pebble.Batch) {
	for reader := batch.Reader(); len(reader) > 0; {
		_, rowKey, _, _, err := reader.Next()
		require.NoError(f.t, err)
		require.Contains(f.t, []byte{requestTable, requestExpiryTable, clusterTable}, rowKey[0])
	}
	expected := f.newReader().cluster
	actual := NewReader(batch).cluster
	expected.FormatVersion = actual.GetFormatVersion()
	expected.SteadyTime = actual.GetSteadyTime()
	expected.ClockId = actual.GetClockId()
	expected.Uptime = actual.GetUptime()
	require.True(f.t, proto.Equal(expected, actual), "a rejection changed the cluster's row to %v", actual)
}

// apply sends operation as caller, with a new request id if it needs one.
func (f *fixture) apply(caller string, operation proto.Message) (any, error) {
	command := wrapOperation(operation)
	message := operation.ProtoReflect()
	if field := message.Descriptor().Fields().ByName("request_id"); field != nil {
		if !message.Has(field) {
			message.Set(field, protoreflect.ValueOfString("private-"+rand.Text()))
		}
		command.HasPrivateRequestId = strings.HasPrefix(message.Get(field).String(), "private-")
	}
	command.Caller = caller
	return f.applyCommand(command)
}

func requireResponse[Response any](f *fixture, caller string, operation proto.Message) Response {
	response, err := f.apply(caller, operation)
	require.NoError(f.t, err)
	typed, _ := response.(Response)
	return typed
}

func (f *fixture) requireApplied(caller string, operation proto.Message) {
	requireResponse[any](f, caller, operation)
}

func (f *fixture) requireRejected(caller string, operation proto.Message, expected error) {
	_, err := f.apply(caller, operation)
	require.ErrorIs(f.t, err, expected)
}

func (f *fixture) newReader() *Reader { return NewReader(f.database) }

func (f *fixture) resolve(ref string) (*controlv1.Checkpoint, error) {
	response, err := f.newReader().Resolve(&controlv1.ResolveRequest{Ref: ref})
	return response.GetCheckpoint(), err
}

// testHost has its name as its id.
type testHost struct {
	*fixture
	name    string
	session uint64
}

type testMount struct {
	*testHost
	id        string
	workspace *controlv1.Workspace
	attempt   uint64
}

func (f *fixture) newHost(name string) *testHost {
	host := &testHost{fixture: f, name: name}
	host.reconcile()
	return host
}

func (h *testHost) buildReconcile(mounts ...*testMount) *controlv1.ReconcileRequest {
	request := &controlv1.ReconcileRequest{HostId: h.name, ExpectedSession: h.session}
	for _, mount := range mounts {
		request.Claims = append(request.Claims, &controlv1.Claim{MountId: mount.id, SyncedAttempt: mount.attempt})
	}
	return request
}

func (h *testHost) reconcile(mounts ...*testMount) []*controlv1.ClaimResult {
	response := requireResponse[*controlv1.ReconcileResponse](h.fixture, h.name, h.buildReconcile(mounts...))
	h.session = response.GetSession()
	results, err := h.newReader().DescribeClaims(h.buildReconcile(mounts...), h.session, h.name)
	require.NoError(h.t, err)
	for index, result := range results {
		if result.GetWorkspace() != nil {
			mounts[index].workspace = result.GetWorkspace()
		}
	}
	return results
}

func (h *testHost) lapse() {
	h.requireApplied("", &catalogv1.Lapse{HostId: h.name, Session: h.session})
}

func (h *testHost) newMount() *testMount { return &testMount{testHost: h, id: rand.Text()} }

func (h *testHost) acquire(request *controlv1.AcquireRequest) (*testMount, error) {
	mount := h.newMount()
	request.Mount = mount.getIdentity()
	response, err := h.apply(h.name, request)
	if typed, isResponse := response.(*controlv1.AcquireResponse); isResponse {
		mount.workspace = typed.GetWorkspace()
	}
	return mount, err
}

func (h *testHost) startImport(name string) *testMount {
	mount, err := h.acquire(&controlv1.AcquireRequest{
		Name:            name,
		Purpose:         controlv1.Purpose_PURPOSE_IMPORT,
		CreateIfMissing: true,
	})
	require.NoError(h.t, err)
	return mount
}

// createWorkspace returns the mount of a workspace with one checkpoint.
func (h *testHost) createWorkspace(name string) *testMount {
	mount := h.startImport(name)
	mount.publish(mount.startAttempt())
	return mount
}

func (m *testMount) getIdentity() *controlv1.MountIdentity {
	return &controlv1.MountIdentity{HostId: m.name, Session: m.session, MountId: m.id}
}

func (m *testMount) startAttempt() *controlv1.PublishRequest {
	m.attempt++
	root := fmt.Appendf(nil, "%s-%d", m.id, m.attempt)
	digest := sha256.Sum256(root)
	return &controlv1.PublishRequest{
		RequestId:      rand.Text(),
		Mount:          m.getIdentity(),
		WorkspaceId:    m.workspace.GetId(),
		Epoch:          m.workspace.GetEpoch(),
		Attempt:        m.attempt,
		ParentSequence: m.workspace.GetHead().GetSequence(),
		Root:           root,
		Digest:         digest[:],
		Packs: []*controlv1.Pack{
			{
				Id: &controlv1.PackID{
					WorkspaceId: m.workspace.GetId(),
					Epoch:       m.workspace.GetEpoch(),
					Attempt:     m.attempt,
				},
				Size: 100,
			},
		},
	}
}

func (m *testMount) publish(request *controlv1.PublishRequest) *controlv1.PublishResponse {
	response := requireResponse[*controlv1.PublishResponse](m.fixture, m.name, request)
	m.workspace.Head = response.GetCheckpoint()
	return response
}

func (m *testMount) release() {
	m.requireApplied(m.name, &controlv1.ReleaseRequest{Mount: m.getIdentity()})
}

func requireEqualMessage(t testing.TB, expected, actual proto.Message) {
	require.True(t, proto.Equal(expected, actual), "expected %v, actual %v", expected, actual)
}
