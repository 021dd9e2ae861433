package host

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"sync"

	"connectrpc.com/connect"

	"github.com/nuvola-labs/tine/api/controlv1"
	"github.com/nuvola-labs/tine/api/tinev1"
	"github.com/nuvola-labs/tine/internal/cache"
	"github.com/nuvola-labs/tine/internal/errcode"
	"github.com/nuvola-labs/tine/internal/object"
	"github.com/nuvola-labs/tine/internal/pack"
	"github.com/nuvola-labs/tine/internal/snapshot"
	"github.com/nuvola-labs/tine/internal/tree"
)

const (
	verifyConcurrency = 32
	// verifyCacheBytes is a private cache in memory, which starts empty and merges neighbouring reads.
	verifyCacheBytes = 64 << 20
	// maxRememberedNodeCount bounds the memory that lets `verify --all` skip the subtrees that checkpoints share.
	maxRememberedNodeCount = 4 << 20
	maxReportedErrorCount  = 100
)

// Verify implements the API.
func (d *daemon) Verify(ctx context.Context, request *connect.Request[tinev1.VerifyRequest]) (*connect.Response[tinev1.VerifyResponse], error) {
	if request.Msg.GetAll() == (request.Msg.GetRef() != "") {
		return nil, errcode.InvalidArgument.Errorf("give either a ref or all")
	}
	disk, err := cache.OpenDisk(cache.DiskConfig{MaxBytes: verifyCacheBytes, Logger: d.logger})
	if err != nil {
		return nil, err
	}
	defer disk.Close()
	source := cache.New(cache.Config{Disk: disk, Upstream: cache.NewStoreUpstream(d.store, d.identity.ClusterID)})
	defer source.Close()
	v := &verifier{reader: snapshot.NewReader(source, snapshot.ReaderConfig{RetryTimeout: apiRetryTimeout}), verified: map[pack.Checksum]bool{}}
	if request.Msg.GetAll() {
		err = d.verifyAll(ctx, v)
	} else {
		err = d.readPinned(ctx, request.Msg.GetRef(), func(checkpoint *controlv1.Checkpoint, _ tree.Entry) error {
			return v.verifyCheckpoint(ctx, checkpoint, nil)
		})
	}
	return connect.NewResponse(&v.response), err
}

// verifyAll pins nothing, since that would be a commit per checkpoint. It ignores damage in one that is gone by then.
func (d *daemon) verifyAll(ctx context.Context, v *verifier) error {
	for request := (&controlv1.ListRetainedRequest{PageSize: maxPageSize}); ; {
		page, err := callControl(ctx, d.control.ListRetained, request)
		if err != nil {
			return err
		}
		for _, checkpoint := range page.GetCheckpoints() {
			if err := v.verifyCheckpoint(ctx, checkpoint, func() (bool, error) { return d.isRetained(ctx, request, checkpoint) }); err != nil {
				return err
			}
		}
		if request.PageToken = page.GetNextPageToken(); request.GetPageToken() == "" {
			return nil
		}
	}
}

// isRetained looks for checkpoint from the start of the page on which it was listed.
func (d *daemon) isRetained(ctx context.Context, start *controlv1.ListRetainedRequest, checkpoint *controlv1.Checkpoint) (bool, error) {
	for request := (&controlv1.ListRetainedRequest{PageSize: maxPageSize, PageToken: start.GetPageToken()}); ; {
		page, err := callControl(ctx, d.control.ListRetained, request)
		if err != nil {
			return false, err
		}
		index := slices.IndexFunc(page.GetCheckpoints(), func(listed *controlv1.Checkpoint) bool {
			return listed.GetWorkspaceId() > checkpoint.GetWorkspaceId() || isSameCheckpoint(listed, checkpoint)
		})
		if request.PageToken = page.GetNextPageToken(); index >= 0 || request.GetPageToken() == "" {
			return index >= 0 && isSameCheckpoint(page.GetCheckpoints()[index], checkpoint), nil
		}
	}
}

// verifier reads every object of some checkpoints.
type verifier struct {
	reader *snapshot.Reader

	mutex    sync.Mutex
	response tinev1.VerifyResponse
	// verified holds hashes of the Refs of the nodes whose subtrees have been read.
	verified map[pack.Checksum]bool
}

// verifyCheckpoint adds a checkpoint's objects and errors to the response. isRetained, if set, confirms that errors count.
func (v *verifier) verifyCheckpoint(ctx context.Context, checkpoint *controlv1.Checkpoint, isRetained func() (bool, error)) error {
	var failures []string
	var failureCount uint64
	recordFailure := func(object snapshot.Object, err error) error {
		if !errors.Is(err, errcode.Corrupt) {
			return err
		}
		v.mutex.Lock()
		defer v.mutex.Unlock()
		if failureCount++; len(v.response.GetErrors())+len(failures) < maxReportedErrorCount {
			failures = append(failures, strings.ToValidUTF8(fmt.Sprintf("%s, path %q: %v", formatRef(checkpoint), object.Path, err), "\uFFFD"))
		}
		return nil
	}
	root, err := decodeRoot(checkpoint)
	if err != nil {
		err = recordFailure(snapshot.Object{}, err)
	} else {
		err = v.reader.Trace(ctx, snapshot.Object{Type: tree.Directory, Ref: root.Ref}, snapshot.TraceConfig{
			Concurrency: verifyConcurrency, HandleUnreadable: recordFailure,
			Visit: func(ctx context.Context, object snapshot.Object) (bool, error) {
				if isNew := v.count(ctx, object); !isNew || object.Ref.IsNode(object.Type) {
					return isNew, nil
				}
				_, err := v.reader.ReadBlob(ctx, object.Ref)
				return false, recordFailure(object, err)
			},
		})
	}
	if err != nil || failureCount == 0 {
		return err
	}
	if isRetained != nil {
		if isRetained, err := isRetained(); err != nil || !isRetained {
			// Subtrees that this checkpoint left unfinished must be read again for the others.
			clear(v.verified)
			return err
		}
	}
	v.response.ErrorCount += failureCount
	v.response.Errors = append(v.response.Errors, failures...)
	return nil
}

// count reports whether object has yet to be read, and counts it if so.
func (v *verifier) count(ctx context.Context, visited snapshot.Object) bool {
	v.mutex.Lock()
	defer v.mutex.Unlock()
	if visited.Ref.IsNode(visited.Type) {
		digest := object.Hash(fmt.Appendf(visited.Ref.Digest[:], "%s %x", visited.Ref.Locator.Extent, visited.Ref.Locator.Checksum))
		key := pack.Checksum(digest[:len(pack.Checksum{})])
		if v.verified[key] {
			return false
		} else if len(v.verified) >= maxRememberedNodeCount {
			clear(v.verified)
		}
		v.verified[key] = true
	}
	v.response.ObjectCount++
	getCall(ctx).reportProgress(1, int64(visited.Ref.Size))
	return true
}
