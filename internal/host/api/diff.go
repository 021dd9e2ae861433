package api

import (
	"context"
	"fmt"
	"io"
	"path"
	"slices"

	"connectrpc.com/connect"

	"github.com/nuvola-labs/tine/api/controlv1"
	"github.com/nuvola-labs/tine/api/tinev1"
	"github.com/nuvola-labs/tine/internal/base/errcode"
	"github.com/nuvola-labs/tine/internal/format/tree"
	"github.com/nuvola-labs/tine/internal/git/gitmount"
	"github.com/nuvola-labs/tine/internal/git/patch"
	"github.com/nuvola-labs/tine/internal/host/call"
	"github.com/nuvola-labs/tine/internal/host/checkpoint"
	"github.com/nuvola-labs/tine/internal/protocol/naming"
	"github.com/nuvola-labs/tine/internal/snapshot"
)

// maxStatPageSize keeps a page within a call's timeout when its files must come from the store.
const maxStatPageSize = 2000

// comparison is two pinned checkpoints.
type comparison struct {
	older, newer     *controlv1.Checkpoint
	oldRoot, newRoot tree.Entry
}

// comparePinned calls compare with two refs. An empty oldRef is the checkpoint before newRef.
func (s *Service) comparePinned(
	ctx context.Context, c *call.Call, oldRef, newRef string, compare func(comparison) error,
) error {
	return s.Catalog.ReadPinned(ctx, c, newRef, func(newer *controlv1.Checkpoint, newRoot tree.Entry) error {
		compareWith := func(older *controlv1.Checkpoint, oldRoot tree.Entry) error {
			return compare(comparison{older: older, newer: newer, oldRoot: oldRoot, newRoot: newRoot})
		}
		if oldRef != "" {
			return s.Catalog.ReadPinned(ctx, c, oldRef, compareWith)
		}
		if ref, _ := naming.ParseRef(newRef); ref.Digest != nil && newer.GetAuthor() != nil {
			return errcode.NotFound.Errorf("the workspace that saved %s no longer retains it: give two refs", newRef)
		}
		// A fork's first checkpoint equals its source.
		if newer.GetForkedFrom() != "" {
			return compareWith(newer, newRoot)
		}
		previousSequence := newer.GetSequence() - 1
		if newer.PreviousSequence != nil {
			previousSequence = newer.GetPreviousSequence()
		}
		err := s.Catalog.ReadPinned(ctx, c, fmt.Sprintf("%s@%d", newer.GetWorkspace(), previousSequence), compareWith)
		if errcode.Classify(err) == errcode.NotFound {
			return errcode.NotFound.Errorf("no checkpoint before %s is retained: give two refs",
				checkpoint.FormatRef(newer))
		}
		return err
	})
}

// Diff implements the API.
func (s *Service) Diff(
	ctx context.Context, request *connect.Request[tinev1.DiffRequest],
) (*connect.Response[tinev1.DiffResponse], error) {
	page, token, err := parseChangePage(request.Msg.GetPageSize(), request.Msg.GetPageToken())
	if err != nil {
		return nil, err
	}
	if page.Selection, err = parseSelection(request.Msg); err != nil {
		return nil, err
	}
	if request.Msg.GetStat() {
		page.Limit = min(page.Limit, maxStatPageSize)
	}
	oldRef := request.Msg.GetOldRef()
	newRef := request.Msg.GetNewRef()
	if token != nil {
		oldRef = fixRef(oldRef, token.OldSequence)
		newRef = fixRef(newRef, token.NewSequence)
	}
	response := &tinev1.DiffResponse{}
	err = s.comparePinned(ctx, getCall(ctx), oldRef, newRef, func(compared comparison) error {
		next := newDiffToken(compared.older, compared.newer)
		if token != nil && token.Digests != next.Digests {
			return errcode.InvalidArgument.Errorf("page_token belongs to a comparison of other snapshots: start again")
		}
		if err := s.checkAbsolutePaths(ctx, compared, request.Msg); err != nil {
			return err
		}
		changes, hasMore, err := s.Data.Reader.SummarizePage(ctx, compared.oldRoot, compared.newRoot, page)
		if err != nil {
			return err
		}
		var stats map[string]patch.Stat
		if request.Msg.GetStat() {
			var count int
			stats, count, err = patch.Measure(ctx, s.Data.Reader, compared.oldRoot, compared.newRoot, changes)
			hasMore = hasMore || count < len(changes)
			changes = changes[:count]
		}
		if hasMore {
			response.ChangesTruncated = true
			response.NextPageToken = next.formatAfter(changes)
		}
		response.Changes = convertChangesWithStats(omitGitRecord(changes), stats)
		return err
	})
	return connect.NewResponse(response), err
}

// StreamPatch implements the API.
func (s *Service) StreamPatch(
	ctx context.Context, request *connect.Request[tinev1.StreamPatchRequest],
	stream *connect.ServerStream[tinev1.StreamPatchResponse],
) error {
	selection, err := parseSelection(request.Msg)
	if err != nil {
		return err
	}
	options := patch.Options{Selection: selection, MaxBytes: request.Msg.GetMaxBytes()}
	send := func(data []byte) error { return stream.Send(&tinev1.StreamPatchResponse{Data: data}) }
	writePatch := func(compared comparison) error {
		if err := s.checkAbsolutePaths(ctx, compared, request.Msg); err != nil {
			return err
		}
		return writeStream(send, func(output io.Writer) error {
			return options.Write(ctx, output, s.Data.Reader, compared.oldRoot, compared.newRoot)
		})
	}
	return s.comparePinned(ctx, getCall(ctx), request.Msg.GetOldRef(), request.Msg.GetNewRef(), writePatch)
}

// omitGitRecord removes Tine's own file from a list of changes.
func omitGitRecord(changes []snapshot.PathChange) []snapshot.PathChange {
	return slices.DeleteFunc(changes,
		func(change snapshot.PathChange) bool { return change.Path == gitmount.RecordPath })
}

// selectingRequest is a request for a comparison.
type selectingRequest interface {
	GetFilePaths() []string
	GetFilePathsBytes() [][]byte
}

func listSelectedPaths(request selectingRequest) []string {
	paths := slices.Clone(request.GetFilePaths())
	for _, exact := range request.GetFilePathsBytes() {
		paths = append(paths, string(exact))
	}
	return paths
}

func parseSelection(request selectingRequest) (snapshot.Selection, error) {
	return snapshot.NewSelection(listSelectedPaths(request))
}

// checkAbsolutePaths rejects a path with a leading slash that neither snapshot has below its root. It is probably one
// of the caller's machine, and an empty result would pass for "unchanged".
func (s *Service) checkAbsolutePaths(ctx context.Context, compared comparison, request selectingRequest) error {
	for _, given := range listSelectedPaths(request) {
		if !path.IsAbs(given) || path.Clean(given) == "/" {
			continue
		}
		found, err := s.Data.Reader.ComparePath(ctx, compared.oldRoot, compared.newRoot, path.Clean(given)[1:])
		if err != nil {
			return err
		}
		if found.Old == nil && found.New == nil {
			return errcode.InvalidArgument.Errorf(
				"neither snapshot has a path %.300q: give one that is relative to the snapshot's root", given)
		}
	}
	return nil
}

func convertChangesWithStats(changes []snapshot.PathChange, stats map[string]patch.Stat) []*tinev1.Change {
	converted := convertChanges(changes)
	for index, change := range changes {
		if stat, exists := stats[change.Path]; exists {
			converted[index].Stat = &tinev1.ChangeStat{
				AddedLineCount: stat.AddedLineCount, DeletedLineCount: stat.DeletedLineCount, Binary: stat.IsBinary,
				OldSize: stat.OldSize, NewSize: stat.NewSize,
			}
		}
	}
	return converted
}
