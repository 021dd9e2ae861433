// Package verify reads every object of some checkpoints from the object store, and checks it against its digest.
package verify

import (
	"context"
	"errors"
	"log/slog"
	"slices"
	"sync"

	"golang.org/x/sync/errgroup"
	"google.golang.org/protobuf/proto"

	"github.com/nuvola-labs/tine/api/controlv1"
	"github.com/nuvola-labs/tine/api/tinev1"
	"github.com/nuvola-labs/tine/internal/base/errcode"
	"github.com/nuvola-labs/tine/internal/format/pack"
	"github.com/nuvola-labs/tine/internal/format/tree"
	"github.com/nuvola-labs/tine/internal/host/call"
	"github.com/nuvola-labs/tine/internal/host/checkpoint"
	"github.com/nuvola-labs/tine/internal/host/read/datapath"
	"github.com/nuvola-labs/tine/internal/protocol/control"
	"github.com/nuvola-labs/tine/internal/protocol/staging"
	"github.com/nuvola-labs/tine/internal/snapshot"
	"github.com/nuvola-labs/tine/internal/store/cache"
)

const (
	verifyConcurrency = 32
	// maxConcurrentCheckpoints hides the store's latency among small checkpoints, each of which is a short chain of
	// reads.
	maxConcurrentCheckpoints = 32
	// verifyCacheBytes is a private cache in memory, which starts empty and merges neighbouring reads.
	verifyCacheBytes = 64 << 20
	// maxRememberedCount bounds each objectSet, at about 30 bytes an object. One snapshot repeats few blobs, so its
	// verification remembers only maxSnapshotBlobCount.
	maxRememberedCount    = 7_000_000
	maxSnapshotBlobCount  = 100_000
	maxReportedErrorCount = 100
	maxFailureCount       = 1_000_000
)

var errNotRetained = errors.New("the checkpoint is no longer retained")

// Config holds what a verification uses.
type Config struct {
	Catalog *checkpoint.Catalog
	// Store bypasses every cache.
	Store   cache.Upstream
	Staging *staging.Client
	// CheckStore returns nil if the store returns its marker.
	CheckStore func(context.Context) error
	Logger     *slog.Logger
}

// Run verifies the checkpoints that request selects.
func Run(
	ctx context.Context, c *call.Call, config Config, request *tinev1.VerifyRequest,
) (*tinev1.VerifyResponse, error) {
	if request.GetAll() == (request.GetRef() != "") {
		return nil, errcode.InvalidArgument.Errorf("give either a ref or all")
	}
	disk, err := cache.OpenDisk(cache.DiskConfig{MaxBytes: verifyCacheBytes, Logger: config.Logger})
	if err != nil {
		return nil, err
	}
	defer disk.Close()
	staged := &stagedPacks{client: config.Staging}
	upstream := staging.Upstream{Base: config.Store, MayBeStaged: staged.mayBeStaged, GetStaged: staged.getExtent}
	source := cache.New(cache.Config{Disk: disk, Upstream: &missCache{base: upstream}})
	defer source.Close()
	v := newVerifier(c, source, request.GetAll())
	v.control = config.Catalog.Control
	v.staged = staged
	if request.GetAll() {
		v.unreadable.checkStore = config.CheckStore
		err = v.verifyAll(ctx)
		if err == nil && v.response.GetErrorCount() > 0 {
			err = v.reportSharedFailures(ctx)
		}
		if err == nil {
			err = v.reportUnreadable()
		}
	} else {
		verifyPinned := func(retained *controlv1.Checkpoint, _ tree.Entry) error {
			_, err := v.verifyCheckpoint(ctx, retained, nil)
			return err
		}
		err = config.Catalog.ReadPinned(ctx, c, request.GetRef(), verifyPinned)
	}
	if reportErr := v.reportSuspects(ctx); reportErr != nil {
		config.Logger.Warn("cannot report corrupt packs; only an import with --force repairs them", "error", reportErr)
	}
	if count := staged.packCount.Load(); count > 0 {
		v.response.StagedPackCount = &count
	}
	return v.response, err
}

// verifyAll pins nothing, since that would be a commit per checkpoint. So it reads a page again if a checkpoint with
// errors is gone by then: those errors are not corruption, and the subtrees that it left unfinished may belong to
// others too.
func (v *verifier) verifyAll(ctx context.Context) error {
	for request := (&controlv1.ListRetainedRequest{PageSize: checkpoint.MaxPageSize}); ; {
		page, err := call.Control(ctx, v.call, v.control.ListRetained, request)
		if err != nil {
			return err
		}
		before := proto.CloneOf(v.response)
		isCurrent, err := v.verifyPage(ctx, request, page.GetCheckpoints())
		switch {
		case err != nil:
			return err
		case !isCurrent:
			v.response = before
			v.visitedNodes = newObjectSet(maxRememberedCount)
			for _, listed := range page.GetCheckpoints() {
				delete(v.reportedIDs, getCheckpointID(listed))
			}
		case page.GetNextPageToken() == "":
			return nil
		default:
			request.PageToken = page.GetNextPageToken()
		}
	}
}

// verifyPage reports whether every checkpoint with errors is still retained.
func (v *verifier) verifyPage(
	ctx context.Context, request *controlv1.ListRetainedRequest, checkpoints []*controlv1.Checkpoint,
) (isCurrent bool, err error) {
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(maxConcurrentCheckpoints)
	for _, retained := range checkpoints {
		checkRetained := func() error {
			isRetained, err := v.isRetained(ctx, request, retained)
			if err == nil && !isRetained {
				return errNotRetained
			}
			return err
		}
		group.Go(func() error {
			hasErrors, err := v.verifyCheckpoint(ctx, retained, sync.OnceValue(checkRetained))
			if err != nil || !hasErrors {
				return err
			}
			return checkRetained()
		})
	}
	err = group.Wait()
	if errors.Is(err, errNotRetained) {
		return false, nil
	}
	return true, err
}

// isRetained looks for checkpoint from the start of the page on which it was listed.
func (v *verifier) isRetained(
	ctx context.Context, start *controlv1.ListRetainedRequest, retained *controlv1.Checkpoint,
) (bool, error) {
	request := &controlv1.ListRetainedRequest{PageSize: checkpoint.MaxPageSize, PageToken: start.GetPageToken()}
	for {
		page, err := call.Control(ctx, v.call, v.control.ListRetained, request)
		if err != nil {
			return false, err
		}
		index := slices.IndexFunc(page.GetCheckpoints(), func(listed *controlv1.Checkpoint) bool {
			return listed.GetWorkspaceId() > retained.GetWorkspaceId() || checkpoint.IsSame(listed, retained)
		})
		request.PageToken = page.GetNextPageToken()
		if index >= 0 || request.GetPageToken() == "" {
			return index >= 0 && checkpoint.IsSame(page.GetCheckpoints()[index], retained), nil
		}
	}
}

// verifier reads every object of some checkpoints.
type verifier struct {
	call    *call.Call
	control *control.Client
	// readAheadReader reads the blobs of large traces, and reader everything else.
	reader, readAheadReader *snapshot.Reader
	staged                  *stagedPacks
	// These let checkpoints skip the subtrees and the blobs that they share.
	visitedNodes, intactBlobs *objectSet
	// isSkipped, if set, selects objects that are not read, with all that is below them.
	isSkipped func(context.Context, snapshot.Object) bool
	// largeTraceMutex is that of each traceGate.
	largeTraceMutex sync.Mutex
	unreadable      unreadablePacks

	mutex    sync.Mutex
	response *tinev1.VerifyResponse
	// failures has each corrupt object, and in reportSharedFailures each node above one.
	failures map[objectKey]*failure
	// reportedIDs is the set of the checkpoints that have an error in response.
	reportedIDs map[checkpointID]bool
	// suspectPacks has the packs of the objects in failures.
	suspectPacks map[pack.ID]bool
}

func newVerifier(c *call.Call, source pack.Source, verifiesAll bool) *verifier {
	blobCount := maxSnapshotBlobCount
	if verifiesAll {
		blobCount = maxRememberedCount
	}
	config := snapshot.ReaderConfig{RetryTimeout: datapath.APIRetryTimeout, FrameCacheBytes: verifyCacheBytes / 2}
	return &verifier{
		call: c, response: &tinev1.VerifyResponse{}, suspectPacks: map[pack.ID]bool{},
		failures: map[objectKey]*failure{}, reportedIDs: map[checkpointID]bool{},
		reader:          snapshot.NewReader(source, config),
		readAheadReader: snapshot.NewReader(readAheadSource{source}, config),
		visitedNodes:    newObjectSet(maxRememberedCount), intactBlobs: newObjectSet(blobCount),
	}
}

// verifyCheckpoint adds a checkpoint's objects and errors to the response.
// checkRetained, which is nil for a pinned checkpoint, precedes each error, and ends the trace if it fails.
func (v *verifier) verifyCheckpoint(
	ctx context.Context, retained *controlv1.Checkpoint, checkRetained func() error,
) (hasErrors bool, err error) {
	recordFailure := func(object snapshot.Object, err error) error {
		if !errors.Is(err, errcode.Corrupt) {
			return v.unreadable.tolerateFailure(ctx, retained, object, err)
		}
		if checkRetained != nil {
			if err := checkRetained(); err != nil {
				return err
			}
		}
		v.mutex.Lock()
		defer v.mutex.Unlock()
		hasErrors = true
		if len(v.failures) < maxFailureCount {
			v.failures[v.intactBlobs.computeKey(object.Ref)] = &failure{err: err}
			v.suspectPacks[getCorruptPack(object, err)] = true
		}
		v.addError(retained, object.Path, err)
		return nil
	}
	v.staged.addCheckpoint(retained)
	root, err := checkpoint.DecodeRoot(retained)
	if err != nil {
		err = recordFailure(snapshot.Object{}, err)
	} else {
		err = v.traceRoot(ctx, root.Ref, recordFailure)
	}
	return hasErrors, err
}

// addError needs v.mutex. The first error of each checkpoint precedes all others, so that none crowds it out.
func (v *verifier) addError(retained *controlv1.Checkpoint, path string, err error) {
	index := len(v.response.GetErrors())
	if !v.reportedIDs[getCheckpointID(retained)] {
		index = min(index, len(v.reportedIDs))
		v.reportedIDs[getCheckpointID(retained)] = true
	}
	v.response.ErrorCount++
	if index < maxReportedErrorCount {
		listed := slices.Insert(v.response.GetErrors(), index, describeFailure(retained, path, err))
		v.response.Errors = listed[:min(len(listed), maxReportedErrorCount)]
	}
}

// traceRoot reads each object under root that no earlier trace has read, and passes its error to recordFailure.
func (v *verifier) traceRoot(
	ctx context.Context, root tree.Ref, recordFailure func(snapshot.Object, error) error,
) error {
	gate := &traceGate{largeTraceMutex: &v.largeTraceMutex}
	defer gate.finishTrace()
	visitObject := func(ctx context.Context, object snapshot.Object) (bool, error) {
		if (v.isSkipped != nil && v.isSkipped(ctx, object)) || v.unreadable.hasPackOf(object) {
			return false, nil
		}
		if !object.Ref.IsNode(object.Type) {
			v.countObject(object)
			return false, recordFailure(object, v.readBlob(ctx, object.Ref, gate.isLarge()))
		}
		isNew := v.visitedNodes.add(object.Ref)
		if isNew {
			gate.admitNode()
			v.countObject(object)
		}
		return isNew, nil
	}
	return v.reader.Trace(ctx, snapshot.Object{Type: tree.Directory, Ref: root}, snapshot.TraceConfig{
		Concurrency: verifyConcurrency, HandleUnreadable: recordFailure, Visit: visitObject,
	})
}

// readBlob reads and checks a blob, unless that has succeeded before. A checkpoint that changes one file refers to all
// of its siblings again, which lie in other packs. A corrupt blob is read and reported for each reference.
func (v *verifier) readBlob(ctx context.Context, ref tree.Ref, shouldReadAhead bool) error {
	if v.intactBlobs.contains(ref) {
		return nil
	}
	reader := v.reader
	if shouldReadAhead {
		reader = v.readAheadReader
	}
	_, err := reader.ReadBlob(ctx, ref)
	if err == nil {
		v.intactBlobs.add(ref)
	}
	return err
}

func (v *verifier) countObject(visited snapshot.Object) {
	v.mutex.Lock()
	defer v.mutex.Unlock()
	v.response.ObjectCount++
	v.call.ReportProgress(1, int64(visited.Ref.Size))
}
