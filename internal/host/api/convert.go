package api

import (
	"cmp"
	"encoding/hex"
	"strings"
	"unicode/utf8"

	"google.golang.org/protobuf/types/known/timestamppb"

	"github.com/nuvola-labs/tine/api/controlv1"
	"github.com/nuvola-labs/tine/api/tinev1"
	"github.com/nuvola-labs/tine/internal/format/object"
	"github.com/nuvola-labs/tine/internal/host/mount"
	"github.com/nuvola-labs/tine/internal/protocol/naming"
	"github.com/nuvola-labs/tine/internal/snapshot"
	"github.com/nuvola-labs/tine/internal/snapshot/exclude"
)

// omitZero returns nil for the zero value, which leaves an optional field absent.
func omitZero[T comparable](value T) *T {
	if value == *new(T) {
		return nil
	}
	return &value
}

func convertCheckpoint(checkpoint *controlv1.Checkpoint) *tinev1.Checkpoint {
	if checkpoint == nil {
		return nil
	}
	return &tinev1.Checkpoint{
		Workspace: checkpoint.GetWorkspace(), Sequence: checkpoint.GetSequence(),
		Digest: object.DigestPrefix + hex.EncodeToString(checkpoint.GetDigest()),
		Epoch:  checkpoint.GetEpoch(), CreatedAt: checkpoint.GetCreatedAt(), Message: checkpoint.GetMessage(),
		GitCommit: omitZero(naming.GetCommit(checkpoint)), ForkedFrom: omitZero(checkpoint.GetForkedFrom()),
		Corrupt: omitZero(checkpoint.GetCorrupt()), MountPath: omitZero(checkpoint.GetMountPath()),
		Staged: omitZero(checkpoint.GetIncomplete()), Labels: checkpoint.GetLabels(),
	}
}

func convertWorkspace(workspace *controlv1.Workspace) *tinev1.Workspace {
	options := workspace.GetOptions()
	return &tinev1.Workspace{
		Name: workspace.GetName(), Head: convertCheckpoint(workspace.GetHead()), CreatedAt: workspace.GetCreatedAt(),
		Holder: omitZero(workspace.GetHolder().GetHostName()), Labels: options.GetLabels(),
		KeepLast: omitZero(options.GetKeepLast()),
		Ttl:      options.GetTtl(), Exclude: options.GetExcludePatterns(), Protected: options.GetProtect(),
	}
}

// convertOptions also checks the exclude patterns, which the control service stores without parsing.
func convertOptions(options *tinev1.WorkspaceOptions) (*controlv1.WorkspaceOptions, error) {
	err := exclude.CheckPatterns(options.GetExclude())
	return &controlv1.WorkspaceOptions{
		Labels: options.GetLabels(), KeepLast: options.GetKeepLast(), Ttl: options.GetTtl(),
		ExcludePatterns: exclude.TrimLineEnds(options.GetExclude()),
	}, err
}

func convertChanges(changes []snapshot.PathChange) []*tinev1.Change {
	converted := make([]*tinev1.Change, len(changes))
	for index, change := range changes {
		path, exactPath := convertName(cmp.Or(change.Path, "."))
		converted[index] = &tinev1.Change{Path: path, PathBytes: exactPath, Kind: string(change.Kind)}
	}
	return converted
}

// convertName returns name as UTF-8, and its exact bytes if they differ from that.
func convertName(name string) (text string, exact []byte) {
	if utf8.ValidString(name) {
		return name, nil
	}
	return strings.ToValidUTF8(name, "\uFFFD"), []byte(name)
}

func convertMount(info mount.Info) *tinev1.Mount {
	head := convertCheckpoint(info.Head)
	if head != nil {
		head.Epoch = max(head.GetEpoch(), info.Epoch)
	}
	converted := &tinev1.Mount{Checkpoint: head, Path: info.Path, JobPath: info.JobPath, State: info.State}
	if info.ID != "" {
		converted.MountId = &info.ID
	}
	return converted
}

func convertLocalMounts(infos []mount.Info) []*tinev1.Workspace {
	var workspaces []*tinev1.Workspace
	for _, info := range infos {
		workspace := &tinev1.Workspace{Name: info.Name}
		if info.Head != nil {
			workspace = convertWorkspace(&controlv1.Workspace{Name: info.Name, Head: info.Head, Options: info.Options})
		}
		workspace.Path = omitZero(info.Path)
		workspace.State = new(info.State)
		if origin := info.Origin; origin != nil {
			workspace.OwnerUid = &origin.OwnerUID
			workspace.OwnerPid = omitZero(origin.OwnerProcessID)
			if !origin.CreatedAt.IsZero() {
				workspace.MountedAt = timestamppb.New(origin.CreatedAt)
			}
		}
		workspaces = append(workspaces, workspace)
	}
	return workspaces
}
