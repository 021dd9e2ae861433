// Package catalog is the control service's deterministic state machine: workspaces, checkpoints, leases, pins, packs,
// and the references between workspaces. Apply reads no clock, and does no I/O but on the Pebble batch it is given.
package catalog

import (
	"fmt"

	"github.com/cockroachdb/pebble/v2"
	"google.golang.org/protobuf/proto"

	"github.com/nuvola-labs/tine/internal/base/errcode"
	"github.com/nuvola-labs/tine/internal/protocol/contract"
	"github.com/nuvola-labs/tine/internal/server/catalog/catalogv1"
)

// Result is the outcome of a command. A command with a Rejection has had no effect.
type Result struct {
	// Response has the type of the reply to the command's request in package controlv1. It is a uint64 count for
	// ExpireRequests, ExpireWorkspaces, ApplyRetention and RecordLossSearch, the []uint64 of the workspaces that it
	// queued for Collect, and otherwise nil.
	// RetireStaging and BeginBackup have a uint64 index, BeginFlush a map[pack.ID]uint64 of key
	// numbers, BeginCopy and BeginBundle a uint64 number, RollBack and an uncertain Publish a checkpoint, and
	// IndexWorkspaces a bool that is true once it is done.
	Response  any
	Rejection error
}

// StateMachine implements consensus.StateMachine. All of its state is in the batch, and it only caches rows.
// The zero value is ready for use, by one replica.
type StateMachine struct {
	// cache matches the catalog after the command before nextIndex. An index identifies one state on all replicas,
	// so the installation of a snapshot either leaves the same rows or shows as a gap.
	cache     *rowCache
	nextIndex uint64
}

// EncodeCommand checks the arguments of command, sets its version, and returns the bytes that Apply takes.
// Apply relies on these checks.
func EncodeCommand(command *catalogv1.Command) ([]byte, error) {
	if err := checkCommand(command); err != nil {
		return nil, err
	}
	command.FormatVersion = FormatVersion
	return proto.Marshal(command)
}

// Apply executes the command with the given index, and returns a Result. An error means that the replica must stop.
func (m *StateMachine) Apply(batch *pebble.Batch, index uint64, encoded []byte) (any, error) {
	if m.cache == nil || index != m.nextIndex {
		m.cache = newRowCache(maxGenerationBytes)
	}
	result, err := applyCommand(newReader(batch, nil, m.cache), batch, index, encoded)
	m.nextIndex = index + 1
	if err != nil {
		m.cache = nil
	}
	return result, err
}

func applyCommand(reader *Reader, batch rowWriter, index uint64, encoded []byte) (Result, error) {
	t := &transaction{Reader: reader, batch: batch, index: index, command: &catalogv1.Command{}}
	t.decode(encoded, t.command)
	t.SetGrant(t.command.GetGrant())
	if version := t.command.GetFormatVersion(); version > FormatVersion {
		t.fail(errcode.Unsupported.Errorf(
			"it has format version %d, and this release reads up to %d; upgrade this server", version, FormatVersion,
		))
	}
	var result Result
	if t.err == nil {
		t.advanceSteadyTime()
		result.Response, result.Rejection = t.execute()
		t.recordChanges()
	}
	if t.hasWrites {
		t.cluster.FormatVersion = max(t.cluster.GetFormatVersion(), t.command.GetFormatVersion())
		t.put(newKey(clusterTable), t.cluster)
	}
	if t.err != nil {
		return Result{}, fmt.Errorf("apply command %d: %w", index, t.err)
	}
	return result, nil
}

// transaction is the execution of one command. Nothing is rolled back, so each operation makes all of its checks
// before its first write.
type transaction struct {
	*Reader
	batch     rowWriter
	index     uint64
	command   *catalogv1.Command
	hasWrites bool
	// queuedIDs are the workspaces that the command has queued for the collector.
	queuedIDs []uint64
	// changed has the workspaces that the command has written, in order, and isTracked their ids.
	changed   []changedWorkspace
	isTracked map[uint64]bool
}

// rowWriter is the part of pebble.Batch that a transaction uses.
type rowWriter interface {
	Set(key, value []byte, options *pebble.WriteOptions) error
	Delete(key []byte, options *pebble.WriteOptions) error
}

func (t *transaction) execute() (any, error) {
	if err := t.CheckCaller(t.command.GetCaller()); err != nil {
		if t.command.GetIsInDoubt() {
			err = errcode.OutcomeUnknown.Errorf("an earlier try may have committed: %s", err.Error())
		}
		return nil, err
	}
	switch operation := t.command.GetOperation().(type) {
	case *catalogv1.Command_Reconcile:
		return t.reconcileHost(operation.Reconcile)
	case *catalogv1.Command_Fork:
		return t.forkWorkspace(operation.Fork)
	case *catalogv1.Command_Acquire:
		return t.acquireLease(operation.Acquire)
	case *catalogv1.Command_Pin:
		return t.pinCheckpoint(operation.Pin)
	case *catalogv1.Command_Activate:
		return t.activateMount(operation.Activate)
	case *catalogv1.Command_Release:
		return t.releaseMount(operation.Release)
	case *catalogv1.Command_Publish:
		if t.command.GetIsUncertain() {
			return t.keepUncertain(operation.Publish)
		}
		return t.publishCheckpoint(operation.Publish)
	case *catalogv1.Command_RetainHead:
		return t.retainHead(operation.RetainHead)
	case *catalogv1.Command_DeleteWorkspace:
		return t.deleteWorkspace(operation.DeleteWorkspace)
	case *catalogv1.Command_DeleteMatching:
		return t.deleteMatching(operation.DeleteMatching)
	case *catalogv1.Command_SetOptions:
		return t.setOptions(operation.SetOptions)
	case *catalogv1.Command_SetCollection:
		return t.setCollection(operation.SetCollection)
	case *catalogv1.Command_BindRoute:
		return t.bindRoute(operation.BindRoute)
	case *catalogv1.Command_RevokeToken:
		return t.revokeToken(operation.RevokeToken), nil
	case *catalogv1.Command_RemoveHost:
		return t.removeHost(operation.RemoveHost)
	case *catalogv1.Command_RegisterStaging:
		return t.registerStaging(operation.RegisterStaging)
	case *catalogv1.Command_RetireStaging:
		return t.retireStaging(operation.RetireStaging), nil
	case *catalogv1.Command_BeginFlush:
		return t.beginFlush(operation.BeginFlush), nil
	case *catalogv1.Command_RecordStored:
		return t.recordStored(operation.RecordStored), nil
	case *catalogv1.Command_BeginBundle:
		return t.beginBundle(contract.DecodeBundleID(operation.BeginBundle.GetBundle())), nil
	case *catalogv1.Command_RecordBundle:
		return nil, t.recordBundle(operation.RecordBundle)
	case *catalogv1.Command_BeginCopy:
		return t.beginCopy(operation.BeginCopy), nil
	case *catalogv1.Command_RecordCopy:
		t.recordCopy(operation.RecordCopy)
	case *catalogv1.Command_RecordLost:
		return nil, t.recordLost(operation.RecordLost)
	case *catalogv1.Command_RollBack:
		return t.rollBack(operation.RollBack)
	case *catalogv1.Command_Lapse:
		t.lapseHost(operation.Lapse)
	case *catalogv1.Command_Fence:
		t.fenceCluster(operation.Fence)
	case *catalogv1.Command_BindStore:
		t.bindStore(operation.BindStore.GetStoreId())
	case *catalogv1.Command_RecordAudit:
		return nil, t.recordAudit(operation.RecordAudit)
	case *catalogv1.Command_RecordScrub:
		t.recordScrub(operation.RecordScrub)
	case *catalogv1.Command_RecordLossSearch:
		return t.recordLossSearch(operation.RecordLossSearch), nil
	case *catalogv1.Command_ExpireHosts:
		t.expireHosts(operation.ExpireHosts)
	case *catalogv1.Command_RepeatRemoval:
		t.repeatRemoval(operation.RepeatRemoval)
	case *catalogv1.Command_ExpireRequests:
		return t.expireRequests(operation.ExpireRequests), nil
	case *catalogv1.Command_ExpireWorkspaces:
		return t.expireWorkspaces(operation.ExpireWorkspaces)
	case *catalogv1.Command_IndexWorkspaces:
		return t.indexWorkspaces(), nil
	case *catalogv1.Command_SetRetention:
		return t.setRetention(operation.SetRetention)
	case *catalogv1.Command_ApplyRetention:
		return t.applyRetention(operation.ApplyRetention)
	case *catalogv1.Command_ConfirmAutosave:
		return nil, t.confirmAutosave(operation.ConfirmAutosave.GetHead())
	case *catalogv1.Command_BeginBackup:
		return t.beginBackup(), nil
	case *catalogv1.Command_EndBackup:
		t.endBackup(operation.EndBackup)
	case *catalogv1.Command_ReleaseBackup:
		t.releaseBackup(operation.ReleaseBackup)
	case *catalogv1.Command_ReleaseEarlierBackups:
		t.releaseEarlierBackups(operation.ReleaseEarlierBackups)
	case *catalogv1.Command_Collect:
		err := t.recordCollection(operation.Collect)
		return t.queuedIDs, err
	default:
		t.fail(errcode.Unsupported.Errorf("its operation is unknown to this release; upgrade this server"))
	}
	return nil, nil
}

func (t *transaction) put(k key, message proto.Message) {
	value, err := proto.MarshalOptions{Deterministic: true}.Marshal(message)
	t.fail(err)
	t.putValue(k, value)
}

func (t *transaction) putValue(k key, value []byte) {
	t.hasWrites = true
	t.cache.putRow(k, cachedRow{value: value, exists: true})
	t.fail(t.batch.Set(k, value, nil))
}

func (t *transaction) deleteRow(k key) {
	t.hasWrites = true
	t.cache.putRow(k, cachedRow{})
	t.fail(t.batch.Delete(k, nil))
}

func (t *transaction) putWorkspace(workspace *catalogv1.Workspace) {
	t.trackWorkspace(workspace.GetId())
	t.put(newKey(workspaceTable, workspace.GetId()), workspace)
}

func (t *transaction) putHost(host *catalogv1.Host) {
	t.put(newHostKey(host.GetId()), host)
}

func (t *transaction) putMount(mount *catalogv1.Mount) {
	t.put(newMountKey(mount.GetHostId(), mount.GetId()), mount)
}
