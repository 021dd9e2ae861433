package mount

import (
	"context"
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"fmt"
	"slices"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/nuvola-labs/tine/api/controlv1"
	"github.com/nuvola-labs/tine/api/tinev1"
	"github.com/nuvola-labs/tine/internal/base/errcode"
	"github.com/nuvola-labs/tine/internal/base/tick"
	"github.com/nuvola-labs/tine/internal/host/call"
	"github.com/nuvola-labs/tine/internal/host/checkpoint"
	"github.com/nuvola-labs/tine/internal/host/importer"
	"github.com/nuvola-labs/tine/internal/protocol/naming"
)

const refPollInterval = 200 * time.Millisecond

// selectSource returns fork with the ref that the control service is to fork. That is the caller's, unless it stands
// for a checkpoint of a shared workspace: a detached import, or the result of an advance.
func (g *Manager) selectSource(
	ctx context.Context, c *call.Call, message *tinev1.ForkRequest, fork *controlv1.ForkRequest,
) (*controlv1.ForkRequest, error) {
	ref, err := naming.ParseRef(message.GetRef())
	if err != nil {
		return nil, err
	}
	mayBeShared := ref.GitCommit != "" || message.GetAdvanceTo() != ""
	if !mayBeShared && (!message.GetWait() || c.MayHaveCommitted) || g.findOpenedMount(c) != nil {
		return fork, nil
	}
	arguments := sha256.Sum256(fmt.Appendf(nil, "%q %q", message.GetRef(), message.GetAdvanceTo()))
	fork.SourceFingerprint = binary.BigEndian.Uint64(arguments[:])
	source, err := g.findEarlierSource(ctx, c, fork.GetSourceFingerprint())
	if err == nil && source == "" {
		source, err = g.findSource(ctx, c, message)
	}
	if err != nil {
		return nil, err
	}
	if selected, _ := naming.ParseRef(source); !mayBeShared || selected.Name == ref.Name {
		return fork, nil
	}
	// A shared workspace has no exclude patterns, so that each fork gets those which its source has now.
	if ref.Digest == nil {
		ref = naming.Ref{Name: ref.Name}
	}
	named, err := call.Control(ctx, c, g.Catalog.Control.Resolve, &controlv1.ResolveRequest{Ref: ref.String()})
	fork = proto.CloneOf(fork)
	fork.Ref = source
	parentName := named.GetWorkspace().GetName()
	patterns := named.GetWorkspace().GetOptions().GetExcludePatterns()
	if author := named.GetAuthor(); author != nil {
		parentName = naming.GetAuthorName(author)
		patterns = author.GetExcludePatterns()
	}
	if fork.GetName() == "" { // The control service would name the fork after the shared workspace.
		fork.Name = generateForkName(parentName, c.RequestID)
	}
	fork.Options.ExcludePatterns = slices.Concat(patterns, fork.GetOptions().GetExcludePatterns())
	return fork, err
}

// generateForkName returns the same name for each repetition of a request.
func generateForkName(sourceName, requestID string) string {
	digest := sha256.Sum256([]byte(requestID))
	return fmt.Sprintf("%.40s-%x", sourceName, digest[:8])
}

// findEarlierSource returns what an earlier call with c's request id has forked, or "". A new search could find a newer
// checkpoint, and the control service would then reject the request id. A call on another host must match fingerprint.
func (g *Manager) findEarlierSource(ctx context.Context, c *call.Call, fingerprint uint64) (string, error) {
	if c.MayHaveCommitted {
		if err := g.Catalog.WaitForSession(ctx, c); err != nil {
			return "", err
		}
	}
	request := &controlv1.LookupRequestRequest{RequestId: c.RequestID}
	earlier, err := call.Control(ctx, c, g.Catalog.Control.LookupRequest, request)
	isOtherCall := err == nil && !c.MayHaveCommitted && earlier.GetSourceFingerprint() != fingerprint
	if errors.Is(err, errcode.NotFound) || isOtherCall {
		return "", nil
	}
	return earlier.GetCheckpoint().GetForkedFrom(), err
}

func (g *Manager) findSource(ctx context.Context, c *call.Call, message *tinev1.ForkRequest) (string, error) {
	source, err := g.resolveRef(ctx, c, message.GetRef(), message.GetWait())
	if err != nil || message.GetAdvanceTo() == "" {
		return checkpoint.FormatRef(source), err
	}
	target, err := g.resolveTarget(ctx, c, message.GetAdvanceTo(), message.GetWait())
	if err != nil {
		return "", err
	}
	source, author, err := g.Importer.FindCheckout(ctx, c, message.GetRef(), target)
	if err != nil {
		return "", err
	}
	// The source keeps its own changes to tracked files, so a new fork has none to lose.
	advanced, err := g.Importer.PublishAdvance(ctx, c, importer.Advance{
		Checkout: source, Author: author, Target: target, Force: true, Settings: message.GetGitSettings(),
	})
	return checkpoint.FormatRef(advanced), err
}

// resolveRef returns the checkpoint that ref names. If waits is true, a missing one has until the timeout to appear.
func (g *Manager) resolveRef(ctx context.Context, c *call.Call, ref string, waits bool) (*controlv1.Checkpoint, error) {
	if !waits {
		return g.Importer.Resolve(ctx, c, ref)
	}
	deadline, hasDeadline := ctx.Deadline()
	if !hasDeadline {
		deadline = time.Now().Add(c.IdleTimeout)
	}
	for {
		found, err := g.Importer.Resolve(ctx, c, ref)
		if !errors.Is(err, errcode.NotFound) && (ctx.Err() == nil || err == nil) {
			return found, err
		}
		if !tick.Sleep(ctx, min(refPollInterval, time.Until(deadline))) || !time.Now().Before(deadline) {
			return nil, errcode.NotFound.Errorf(
				"%q did not appear before the timeout: check that its import has started", ref)
		}
	}
}
