package validate

import (
	"archive/tar"
	"bytes"
	"context"
	"errors"
	"io"
	"strings"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/nuvola-labs/tine/api/tinev1"
	"github.com/nuvola-labs/tine/client"
	"github.com/nuvola-labs/tine/test/fault/history"
)

const (
	readBackShard       = -2
	readBackConcurrency = 16
	maxReadTryCount     = 3
)

// ReadBack reads the final state of every workspace of a finished history through host, whose cache should be empty.
// It records that in a new history file at path. It also verifies every object past all caches, because peers may serve the reads.
func ReadBack(ctx context.Context, host *client.Client, operations []*history.Operation, path string) (err error) {
	writer, _, err := history.OpenWriter(path, readBackShard)
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, writer.Close()) }()
	record := func(operation *history.Operation, read func() *history.Result) error {
		for tryCount := 1; operation.Result == nil; tryCount++ {
			if result := read(); result.Code != client.Unavailable || tryCount == maxReadTryCount || ctx.Err() != nil {
				operation.Result = result
			} else {
				time.Sleep(time.Second)
			}
		}
		return writer.Append(operation)
	}
	verification := &history.Operation{Kind: history.Verify}
	if err := record(verification, func() *history.Result { return verifyStore(ctx, host) }); err != nil {
		return err
	}
	var group errgroup.Group
	group.SetLimit(readBackConcurrency)
	for _, workspace := range listWorkspaces(operations) {
		group.Go(func() error {
			log := &history.Operation{Kind: history.FinalLog, Workspace: workspace}
			err := record(log, func() *history.Result { return readLog(ctx, host, workspace) })
			for _, checkpoint := range log.Result.Checkpoints {
				operation := &history.Operation{Kind: history.ReadBack, Workspace: workspace, Ref: checkpoint.GetRef()}
				if len(verification.Result.WrongPaths) > 0 {
					// Each read of a missing object would wait for it to appear.
					operation.Result = &history.Result{Code: client.Corrupt, Message: "not read, because the store is damaged"}
				}
				err = errors.Join(err, record(operation, func() *history.Result { return readArchive(ctx, host, operation.Ref) }))
			}
			return err
		})
	}
	return errors.Join(group.Wait(), ctx.Err())
}

func listWorkspaces(operations []*history.Operation) (names []string) {
	isListed := map[string]bool{"": true}
	for _, o := range operations {
		if !isListed[o.Workspace] {
			names, isListed[o.Workspace] = append(names, o.Workspace), true
		}
	}
	return names
}

func verifyStore(ctx context.Context, host *client.Client) *history.Result {
	response, err := host.Verify(ctx, &tinev1.VerifyRequest{All: true})
	result := history.NewResult(err)
	result.WrongPaths = response.GetErrors()
	return result
}

func readLog(ctx context.Context, host *client.Client, workspace string) *history.Result {
	var checkpoints []*tinev1.Checkpoint
	for request := (&tinev1.ListCheckpointsRequest{Name: workspace}); ; {
		page, err := host.ListCheckpoints(ctx, request)
		checkpoints = append(checkpoints, page.GetCheckpoints()...)
		if request.PageToken = page.GetNextPageToken(); request.GetPageToken() == "" {
			return history.NewResult(err, checkpoints...)
		}
	}
}

func readArchive(ctx context.Context, host *client.Client, ref string) *history.Result {
	var buffer bytes.Buffer
	if err := host.WriteArchive(ctx, &tinev1.StreamArchiveRequest{Ref: ref}, &buffer); err != nil {
		return history.NewResult(err)
	}
	files := history.Files{}
	for archive := tar.NewReader(&buffer); ; {
		header, err := archive.Next()
		if errors.Is(err, io.EOF) {
			return &history.Result{Files: files}
		}
		var content []byte
		if err == nil {
			content, err = io.ReadAll(archive)
		}
		if err != nil {
			return history.NewFileResult(err)
		}
		if header.Typeflag != tar.TypeDir {
			files[strings.TrimPrefix(header.Name, "./")] = history.HashContent(content)
		}
	}
}
