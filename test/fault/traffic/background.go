package traffic

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"time"

	"github.com/nuvola-labs/tine/api/tinev1"
	"github.com/nuvola-labs/tine/client"
	"github.com/nuvola-labs/tine/test/fault/history"
)

// collectionInterval spaces the collections that a recorder asks for. Those of even shards are full scans, which
// compact every object of a bundle that has a dead pack.
const collectionInterval = 2 * time.Second

func (r *recorder) getSourcePath(workspace string) string {
	return filepath.Join(r.Directory, "sources", workspace)
}

// importTrees creates the trunk and the bulk tree, unless an earlier process did.
func (r *recorder) importTrees(ctx context.Context, earlier []*history.Operation) error {
	for _, name := range []string{r.getName("trunk"), GetBulkName(r.Seed)} {
		if slices.ContainsFunc(earlier, func(o *history.Operation) bool {
			return o.Kind == history.Import && o.Workspace == name && o.IsAcknowledged()
		}) {
			continue
		}
		contents := generateTree(r.Seed, trunkFileCount, getTrunkPath)
		maps.Copy(contents, generateTree(r.Seed, rootFileCount, getRootPath))
		files := history.Files{}
		if name == GetBulkName(r.Seed) {
			contents = generateTree(r.Seed, bulkFileCount, getBulkPath)
		}
		if err := writeTree(r.getSourcePath(name), contents); err != nil {
			return err
		}
		for path, content := range contents {
			files[path] = history.HashContent(content)
		}
		if name != GetBulkName(r.Seed) {
			if err := addSpecialFiles(r.getSourcePath(name), r.Seed, files); err != nil {
				return err
			}
		}
		for isImported := false; !isImported && sleep(ctx, retryDelay); {
			operation := &history.Operation{Kind: history.Import, Agent: serviceAgent, Workspace: name, Files: files}
			err := r.writer.Begin(operation)
			if err == nil {
				err = r.resolveCall(ctx, operation, false)
			}
			if err != nil && ctx.Err() == nil {
				return err
			}
			isImported = operation.IsAcknowledged()
		}
	}
	return os.RemoveAll(r.getSourcePath(""))
}

func (r *recorder) runCollections(ctx context.Context) error {
	for sleep(ctx, collectionInterval) {
		// The read-back shows what it did.
		_, _ = r.client.CollectGarbage(ctx, &tinev1.CollectGarbageRequest{FullScan: r.Shard%2 == 0})
	}
	return nil
}

// discardUnownedMounts removes the service mounts of an earlier process, and mounts that an old disk brought back.
func (r *recorder) discardUnownedMounts(ctx context.Context, ownedMountIDs map[string]bool) error {
	for {
		listing, err := r.client.ListWorkspaces(ctx, &tinev1.ListWorkspacesRequest{Local: true})
		for _, workspace := range listing.GetWorkspaces() {
			id := filepath.Base(workspace.GetPath())
			if workspace.GetPath() == r.getMountPath(id) && !ownedMountIDs[id] {
				err = errors.Join(err, r.discardServiceMount(ctx, id))
			}
		}
		if err == nil {
			return nil
		}
		if !sleep(ctx, retryDelay) {
			return fmt.Errorf("%w: list the daemon's mounts: %w", context.Cause(ctx), err)
		}
	}
}

func (r *recorder) discardServiceMount(ctx context.Context, mountID string) error {
	for {
		_, err := r.client.Discard(ctx, &tinev1.DiscardRequest{Mount: r.getMountPath(mountID)})
		if err == nil || errors.Is(err, client.NotFound) {
			return nil
		}
		if !sleep(ctx, retryDelay) {
			return fmt.Errorf("%w: discard mount %s: %w", context.Cause(ctx), mountID, err)
		}
	}
}

// runServiceMounts calls use with one new fork of ref after another, until loadCtx ends. Those forks are not recorded.
func (r *recorder) runServiceMounts(ctx, loadCtx context.Context, ref string, use func(mountPath string) error) error {
	for sleep(loadCtx, retryDelay) {
		if err := r.useTemporaryFork(ctx, ref, use); err != nil {
			return err
		}
	}
	return nil
}

// useTemporaryFork is useServiceFork followed by the deletion of the workspace.
func (r *recorder) useTemporaryFork(ctx context.Context, ref string, use func(mountPath string) error) error {
	name, err := r.useServiceFork(ctx, ref, use)
	if err == nil && name != "" {
		_, _ = r.client.Delete(ctx, &tinev1.DeleteRequest{Name: name}) // A leftover workspace affects no check.
	}
	return err
}

// useServiceFork calls use with a new fork of ref, if that succeeds, and discards the mount. It returns the name of the
// workspace, or "" if the fork was rejected.
func (r *recorder) useServiceFork(ctx context.Context, ref string, use func(mountPath string) error) (string, error) {
	id := client.NewRequestID()
	name := r.getName("service-" + id)
	path := r.getMountPath(id)
	_, err := r.client.Fork(ctx, &tinev1.ForkRequest{Ref: ref, Name: name, Path: path})
	if errors.Is(err, client.NotFound) || errors.Is(err, client.Unavailable) {
		return "", nil
	}
	if err == nil {
		if err := use(path); err != nil {
			return "", err
		}
	}
	return name, r.discardServiceMount(ctx, id)
}
