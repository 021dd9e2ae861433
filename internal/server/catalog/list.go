package catalog

import (
	"cmp"
	"encoding/hex"
	"time"

	"github.com/nuvola-labs/tine/api/controlv1"
	"github.com/nuvola-labs/tine/internal/base/errcode"
	"github.com/nuvola-labs/tine/internal/protocol/access"
	"github.com/nuvola-labs/tine/internal/protocol/limits"
	"github.com/nuvola-labs/tine/internal/server/catalog/catalogv1"
)

const (
	defaultPageSize = 100
	maxPageSize     = 1000
	// maxScannedRowCount bounds the work for one page when few rows match.
	maxScannedRowCount = 10_000
	// maxSummedPackCount ends a page of workspaces early if those so far have more packs.
	maxSummedPackCount = 100_000
)

func getPageSize(requested uint32) int {
	return int(min(cmp.Or(requested, defaultPageSize), maxPageSize))
}

func newPageTokenError(token string) error {
	return errcode.InvalidArgument.Errorf("page token %.200q is not one that this listing returned", token)
}

func checkNameToken(token string) error {
	if token != "" && limits.CheckName(token) != nil {
		return newPageTokenError(token)
	}
	return nil
}

func encodeCheckpointToken(workspaceID, sequence uint64) string {
	return hex.EncodeToString(key(nil).addNumbers(workspaceID, sequence))
}

// decodeCheckpointToken returns nil for the empty token.
func decodeCheckpointToken(token string) (*controlv1.CheckpointID, error) {
	if token == "" {
		return nil, nil
	}
	decoded, err := hex.DecodeString(token)
	if err != nil || len(decoded) != 2*numberLength {
		return nil, newPageTokenError(token)
	}
	return &controlv1.CheckpointID{WorkspaceId: key(decoded).getNumber(0), Sequence: key(decoded).getNumber(1)}, nil
}

// ListWorkspaces returns one page of the workspaces that pass a filter at the steady time now.
func (r *Reader) ListWorkspaces(
	request *controlv1.ListWorkspacesRequest, now time.Time,
) (*controlv1.ListWorkspacesResponse, error) {
	parsed, err := parseNewFilter(request.GetFilter())
	err = cmp.Or(err, checkNameToken(request.GetPageToken()))
	if err != nil {
		return nil, err
	}
	matches, nextName := r.selectWorkspaces(
		parsed, access.Read, now.UnixNano(), request.GetPageToken(), getPageSize(request.GetPageSize()),
	)
	response := &controlv1.ListWorkspacesResponse{NextPageToken: nextName}
	packCount := 0
	for _, workspace := range matches {
		if packCount > maxSummedPackCount {
			response.NextPageToken = workspace.GetName()
			break
		}
		var storedBytes uint64
		var row catalogv1.Pack
		for _, value := range r.scan(newKey(packTable, workspace.GetId())) {
			row.Reset()
			r.decode(value, &row)
			storedBytes += row.GetSize()
			packCount++
		}
		described := r.describeWorkspace(workspace)
		described.StoredBytes = &storedBytes
		response.Workspaces = append(response.Workspaces, described)
	}
	return response, r.err
}

// ListCheckpoints returns one page of a workspace's history, newest first.
func (r *Reader) ListCheckpoints(
	request *controlv1.ListCheckpointsRequest,
) (*controlv1.ListCheckpointsResponse, error) {
	workspace, err := r.requireWorkspace(request.GetName())
	start, tokenErr := decodeCheckpointToken(request.GetPageToken())
	matchLabels, selectorErr := ParseSelector(request.GetSelector())
	err = cmp.Or(limits.CheckName(request.GetName()), tokenErr, selectorErr, err)
	if err != nil {
		return nil, r.finish(err)
	}
	sequence := workspace.GetHeadSequence()
	if start != nil {
		if start.GetWorkspaceId() != workspace.GetId() {
			return nil, errcode.NotFound.Errorf(
				"the page token is of an earlier workspace named %q; list from the start", request.GetName(),
			)
		}
		sequence = start.GetSequence()
	}
	response := &controlv1.ListCheckpointsResponse{}
	sequence, isFound := r.findRetainedAtOrBefore(workspace, sequence)
	for scannedCount := 0; isFound; scannedCount++ {
		if len(response.Checkpoints) == getPageSize(request.GetPageSize()) || scannedCount == maxScannedRowCount {
			response.NextPageToken = encodeCheckpointToken(workspace.GetId(), sequence)
			break
		}
		if checkpoint := r.getCheckpoint(workspace, sequence); matchLabels(checkpoint.GetLabels()) {
			response.Checkpoints = append(response.Checkpoints, checkpoint)
		}
		if sequence == 0 {
			break
		}
		sequence, isFound = r.findRetainedAtOrBefore(workspace, sequence-1)
	}
	return response, r.err
}

// ListRetained returns one page of all retained or pinned checkpoints.
func (r *Reader) ListRetained(request *controlv1.ListRetainedRequest) (*controlv1.ListRetainedResponse, error) {
	start, err := decodeCheckpointToken(request.GetPageToken())
	if err != nil {
		return nil, err
	}
	page, next := r.listHeld(start, newKey(checkpointTable).getPrefixEnd(), getPageSize(request.GetPageSize()))
	response := &controlv1.ListRetainedResponse{Checkpoints: page}
	if next != nil {
		response.NextPageToken = encodeCheckpointToken(next.GetWorkspaceId(), next.GetSequence())
	}
	return response, r.err
}

// listHeld returns up to limit retained or pinned checkpoints from start on.
// next is where to continue, or nil if it reached end.
func (r *Reader) listHeld(
	start *controlv1.CheckpointID, end key, limit int,
) (page []*controlv1.Checkpoint, next *controlv1.CheckpointID) {
	var workspace *catalogv1.Workspace
	var pinned map[uint64]bool
	scannedCount := 0
	for suffix := range r.scanRange(1, newCheckpointKey(start), end) {
		id := suffix.getNumber(0)
		sequence := suffix.getNumber(1)
		scannedCount++
		if scannedCount > maxScannedRowCount || len(page) == limit {
			return page, &controlv1.CheckpointID{WorkspaceId: id, Sequence: sequence}
		}
		if workspace.GetId() != id {
			workspace = r.getWorkspace(id)
			pinned = nil
		}
		if !r.isRetained(workspace, sequence) && pinned == nil {
			pinned = r.findPinnedSequences(id)
		}
		if r.isRetained(workspace, sequence) || pinned[sequence] {
			page = append(page, r.getCheckpoint(workspace, sequence))
		}
	}
	return page, nil
}
