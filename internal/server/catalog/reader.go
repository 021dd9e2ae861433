package catalog

import (
	"bytes"
	"cmp"
	"errors"
	"iter"

	"github.com/cockroachdb/pebble/v2"
	"google.golang.org/protobuf/proto"

	"github.com/nuvola-labs/tine/api/controlv1"
	"github.com/nuvola-labs/tine/internal/base/errcode"
	"github.com/nuvola-labs/tine/internal/protocol/contract"
	"github.com/nuvola-labs/tine/internal/server/catalog/catalogv1"
)

// Reader serves queries from one immutable view of the catalog. It is not safe for concurrent use.
//
// A row that cannot be read or decoded looks absent to the code inside this package, and sets an error that stays.
// Every exported method returns that error in preference to its own outcome, and so does Apply.
type Reader struct {
	rows pebble.Reader
	// overlay holds the writes of a Simulation, or is nil.
	overlay pebble.Reader
	// cache is nil except in StateMachine.Apply.
	cache   *rowCache
	cluster *catalogv1.Cluster
	// grant is nil unless the query or the command acts for a token.
	grant *controlv1.Grant
	err   error
}

// NewReader returns a Reader of rows, which the caller keeps open while it uses the Reader.
func NewReader(rows pebble.Reader) *Reader { return newReader(rows, nil, nil) }

func newReader(rows, overlay pebble.Reader, cache *rowCache) *Reader {
	r := &Reader{rows: rows, overlay: overlay, cache: cache, cluster: &catalogv1.Cluster{}}
	r.load(newKey(clusterTable), r.cluster)
	if version := r.cluster.GetFormatVersion(); version > FormatVersion {
		r.fail(errcode.Unsupported.Errorf(
			"the catalog has format version %d, and this release reads up to %d; upgrade this server",
			version, FormatVersion,
		))
	}
	return r
}

// GetCluster returns the global state, which the caller must not modify.
func (r *Reader) GetCluster() (*catalogv1.Cluster, error) { return r.cluster, r.err }

func (r *Reader) fail(err error) { r.err = cmp.Or(r.err, err) }

// finish returns the error with which an exported method ends.
func (r *Reader) finish(err error) error { return cmp.Or(r.err, err) }

func (r *Reader) decode(value []byte, message proto.Message) {
	if err := proto.Unmarshal(value, message); err != nil {
		r.fail(errcode.Corrupt.Errorf("decode a catalog row of type %T: %w", message, err))
	}
}

// visit calls use with the value of a row, and reports whether the row exists.
func (r *Reader) visit(k key, use func(value []byte)) bool {
	if r.overlay != nil {
		return r.visitOverlaid(k, use)
	}
	if r.cache.isCacheable(k) {
		return r.visitCached(k, use)
	}
	return r.visitIn(r.rows, k, use)
}

func (r *Reader) visitIn(rows pebble.Reader, k key, use func(value []byte)) bool {
	value, closer, err := rows.Get(k)
	if err != nil {
		if !errors.Is(err, pebble.ErrNotFound) {
			r.fail(err)
		}
		return false
	}
	use(value)
	r.fail(closer.Close())
	return true
}

func (r *Reader) load(k key, message proto.Message) bool {
	return r.visit(k, func(value []byte) { r.decode(value, message) })
}

func (r *Reader) hasRow(k key) bool { return r.visit(k, func([]byte) {}) }

// getRow returns the decoded row, or nil.
func getRow[Row any, Pointer interface {
	*Row
	proto.Message
}](r *Reader, k key) Pointer {
	if row := Pointer(new(Row)); r.load(k, row) {
		return row
	}
	return nil
}

// scan yields the key suffix and value of each row under prefix. They are valid until the next step.
// It does not see writes that are made while it runs.
func (r *Reader) scan(prefix key) iter.Seq2[key, []byte] {
	return r.scanRange(len(prefix), prefix, prefix.getPrefixEnd())
}

// scanRange is scan for the keys in [lower, upper), which share their first prefixLength bytes.
func (r *Reader) scanRange(prefixLength int, lower, upper key) iter.Seq2[key, []byte] {
	if r.overlay != nil {
		return r.scanOverlaid(prefixLength, lower, upper)
	}
	return r.scanIn(r.rows, prefixLength, lower, upper)
}

func (r *Reader) scanIn(rows pebble.Reader, prefixLength int, lower, upper key) iter.Seq2[key, []byte] {
	return func(yield func(key, []byte) bool) {
		if bytes.Compare(lower, upper) >= 0 {
			return
		}
		iterator, err := rows.NewIter(&pebble.IterOptions{LowerBound: lower, UpperBound: upper})
		if err != nil {
			r.fail(err)
			return
		}
		defer func() { r.fail(iterator.Close()) }()
		for isValid := iterator.First(); isValid && yield(iterator.Key()[prefixLength:], iterator.Value()); {
			isValid = iterator.Next()
		}
	}
}

func (r *Reader) getWorkspace(id uint64) *catalogv1.Workspace {
	return getRow[catalogv1.Workspace](r, newKey(workspaceTable, id))
}

func (r *Reader) getHost(id string) *catalogv1.Host {
	return getRow[catalogv1.Host](r, newHostKey(id))
}

func (r *Reader) getMount(hostID, mountID string) *catalogv1.Mount {
	return getRow[catalogv1.Mount](r, newMountKey(hostID, mountID))
}

// getCheckpoint returns a checkpoint of workspace, whether or not it is retained, or nil.
func (r *Reader) getCheckpoint(workspace *catalogv1.Workspace, sequence uint64) *controlv1.Checkpoint {
	checkpoint := getRow[controlv1.Checkpoint](r, newKey(checkpointTable, workspace.GetId(), sequence))
	if checkpoint != nil {
		checkpoint.WorkspaceId = workspace.GetId()
		checkpoint.Workspace = workspace.GetName()
		checkpoint.Sequence = sequence
		describeIncomplete(checkpoint, workspace)
		checkpoint.Corrupt = r.cluster.GetCorruptCheckpointCount() > 0 &&
			r.getIntegrity(contract.GetCheckpointID(checkpoint)) == corrupt
		checkpoint.Corrupt = checkpoint.GetCorrupt() || r.hasLossMark(contract.GetCheckpointID(checkpoint))
	}
	return checkpoint
}

func (r *Reader) getCheckpointByID(id *controlv1.CheckpointID) *controlv1.Checkpoint {
	if id == nil {
		return nil
	}
	return r.getCheckpoint(r.getWorkspace(id.GetWorkspaceId()), id.GetSequence())
}
