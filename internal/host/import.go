package host

import (
	"context"
	"fmt"
	"path/filepath"
	"slices"

	"connectrpc.com/connect"

	"github.com/nuvola-labs/tine/api/controlv1"
	"github.com/nuvola-labs/tine/api/tinev1"
	"github.com/nuvola-labs/tine/internal/caller"
	"github.com/nuvola-labs/tine/internal/errcode"
	"github.com/nuvola-labs/tine/internal/exclude"
	"github.com/nuvola-labs/tine/internal/gitrepo/gitmount"
	"github.com/nuvola-labs/tine/internal/lease"
	"github.com/nuvola-labs/tine/internal/localdir"
)

// Import implements the API.
func (d *daemon) Import(ctx context.Context, request *connect.Request[tinev1.ImportRequest]) (*connect.Response[tinev1.ImportResponse], error) {
	message := request.Msg
	options, err := convertOptions(message.GetWorkspaceOptions())
	switch {
	case err != nil:
		return nil, err
	case !filepath.IsAbs(message.GetPath()):
		return nil, errcode.InvalidArgument.Errorf("source path %q is not absolute", message.GetPath())
	case !message.GetGit() && (message.GetRevision() != "" || message.GetForce()):
		return nil, errcode.InvalidArgument.Errorf("revision and force apply only to an import from git")
	}
	result, err := d.runWithNewLease(ctx, message.GetName(), func(acquire acquireFunc) (outcome, error) {
		held, err := acquire(&controlv1.AcquireRequest{Options: options})
		if err != nil {
			return outcome{}, err
		}
		return d.importWithLease(ctx, held, message)
	})
	if err == nil {
		err = d.applyImportOptions(ctx, message.GetName(), options)
	}
	if err != nil {
		return nil, err
	}
	return connect.NewResponse(&tinev1.ImportResponse{Checkpoint: convertCheckpoint(result.checkpoint), UploadedBytes: result.uploadedBytes}), nil
}

// applyImportOptions does what `tine set` does. It follows the checkpoint, so a failed import trims no history.
func (d *daemon) applyImportOptions(ctx context.Context, name string, options *controlv1.WorkspaceOptions) error {
	if len(options.GetLabels()) == 0 && options.GetKeepLast() == 0 && options.GetTtl().AsDuration() == 0 {
		return nil
	}
	c := getCall(ctx)
	c.mayHaveCommitted = true
	request := &controlv1.SetOptionsRequest{RequestId: c.requestID + "/options", Name: name, SetLabels: options.GetLabels(), KeepLast: omitZero(options.GetKeepLast())}
	if options.GetTtl().AsDuration() != 0 {
		request.Ttl = options.GetTtl()
	}
	if _, err := callControl(ctx, d.control.SetOptions, request); err != nil {
		return fmt.Errorf("the import is saved, but setting the options of workspace %q failed: %w", name, err)
	}
	return nil
}

func (d *daemon) importWithLease(ctx context.Context, held *lease.Lease, request *tinev1.ImportRequest) (outcome, error) {
	// Ignoring a new pattern would upload the files that it names, and adding it would change every later fork.
	for _, pattern := range request.GetWorkspaceOptions().GetExclude() {
		if !slices.Contains(held.GetState().Options.GetExcludePatterns(), pattern) {
			return outcome{}, errcode.FailedPrecondition.Errorf("workspace %q exists and does not exclude %q: run `tine set --exclude` with that pattern and the present ones", request.GetName(), pattern)
		}
	}
	var references []*controlv1.Checkpoint
	if request.GetBase() != "" {
		base, err := callControl(ctx, held.AddPin, request.GetBase())
		if err != nil {
			return outcome{}, err
		}
		references = append(references, base)
	}
	return runAttempts(ctx, held, func(attempt lease.Attempt, _ error) (outcome, error) {
		p := &publication{lease: held, attempt: attempt, requestID: request.GetRequestId(), message: request.GetMessage(), references: references, shouldWarm: request.GetWarm()}
		if request.GetGit() {
			return d.importCommit(ctx, p, request)
		}
		return d.importDirectory(ctx, p, request.GetPath(), getCall(ctx).identity)
	})
}

func (d *daemon) importDirectory(ctx context.Context, p *publication, path string, identity caller.Identity) (outcome, error) {
	excluded, err := exclude.Compile(p.attempt.Options.GetExcludePatterns())
	if err != nil {
		return outcome{}, err
	}
	scan, err := localdir.NewScan(path, identity, func(path string, isDirectory bool) bool {
		name := filepath.Base(path)
		return exclude.IsDraftName(name) || exclude.IsSwapName(name) || excluded.Match(path, isDirectory)
	})
	if err != nil {
		return outcome{}, err
	}
	defer scan.Close()
	p.changes = gitmount.RemoveRecord(scan.Root)
	return d.publish(ctx, p)
}
