package cli

import (
	"bytes"
	"cmp"
	"context"
	"encoding/base64"
	"errors"
	"strings"
	"unicode/utf8"

	"github.com/modelcontextprotocol/go-sdk/mcp"

	"github.com/nuvola-labs/tine/api/tinev1"
	"github.com/nuvola-labs/tine/internal/base/errcode"
	"github.com/nuvola-labs/tine/internal/cli/output"
)

const (
	defaultToolRowCount = 100
	// fileDescriptionBytes is the part of a result that is kept for the block which describes a file's content.
	fileDescriptionBytes = 384
)

func (t *toolSet) addTools(server *mcp.Server) {
	newTool := func(name, description string, annotations mcp.ToolAnnotations) *mcp.Tool {
		return &mcp.Tool{Name: name, Description: description, Annotations: &annotations}
	}
	readOnly := mcp.ToolAnnotations{ReadOnlyHint: true, IdempotentHint: true}
	addTool(server, newTool("checkpoint", "Saves the workspace's files durably. Its `sequence` N is the ref \"@N\". "+
		"With no change and no label it returns the latest checkpoint, and does not store the message.",
		mcp.ToolAnnotations{DestructiveHint: new(false)}), t.createCheckpoint)
	addTool(server, newTool("restore", "Sets all of the workspace's files, or only some paths, to a checkpoint, in "+
		"place, and saves that as a new one. It first saves any unsaved changes as a checkpoint, which log lists and "+
		"a restore brings back.",
		mcp.ToolAnnotations{DestructiveHint: new(true)}), t.restoreCheckpoint)
	addTool(server, newTool("status", "Shows the latest checkpoint, whether the workspace is writable, and the paths "+
		"that have changed since.", readOnly), t.getStatus)
	addTool(server, newTool("log", "Lists the checkpoints, newest first.", readOnly), t.listCheckpoints)
	addTool(server, newTool("diff", "Compares two checkpoints: it lists the changed paths, or returns a patch. "+
		"It does not see unsaved changes, so call checkpoint first to include them.", readOnly), t.compareCheckpoints)
	addTool(server, newTool("read_file", "Reads a file as it was in a checkpoint. The first block describes the "+
		"second, which is the content. If it has next_offset, continue there with its ref.", readOnly), t.readFile)
	addTool(server, newTool("list_directory", "Lists a directory as it was in a checkpoint.", readOnly),
		t.listDirectory)
	addTool(server, newTool("search", "Searches the workspace's present files, saved or not, with ripgrep. Without "+
		"pattern it lists files. A literal of 3 characters or more, in pattern or globs, makes it fast. The first "+
		"block describes the second, whose files are in no fixed order.", readOnly), t.searchFiles)
}

func (t *toolSet) expandRefs(ctx context.Context, refs ...*string) error {
	return t.application.expandRefs(ctx, t.mount, refs...)
}

type changeArguments struct {
	Message   string `json:"message,omitempty" jsonschema:"A description of the new checkpoint"`
	RequestID string `json:"request_id,omitempty" jsonschema:"Only to repeat a call whose error had a request_id"`
}

type checkpointArguments struct {
	changeArguments
	Labels map[string]string `json:"labels,omitempty" jsonschema:"Up to 8 short pairs, by which log can select it"`
}

func (t *toolSet) createCheckpoint(ctx context.Context, arguments checkpointArguments) ([]string, error) {
	return encodeBlock(t.application.getClient().CreateCheckpoint(ctx, &tinev1.CreateCheckpointRequest{
		Mount: t.mount, Message: arguments.Message, Labels: arguments.Labels, RequestId: arguments.RequestID,
	}))
}

type restoreArguments struct {
	changeArguments
	Ref             string `json:"ref" jsonschema:"The checkpoint, such as @3"`
	Mtimes          string `json:"mtimes,omitempty" jsonschema:"ordered (the default, safe for make), now or stored"`
	DiscardExcluded bool   `json:"discard_excluded,omitempty" jsonschema:"Also delete the excluded files, for good"`

	Paths []string `json:"paths,omitempty" jsonschema:"Only these files and directories, relative to the root"`
}

func (t *toolSet) restoreCheckpoint(ctx context.Context, arguments restoreArguments) ([]string, error) {
	if arguments.Ref == "" {
		return nil, errcode.InvalidArgument.Errorf(`ref is empty: expected a checkpoint, such as "@3"`)
	}
	if arguments.Paths != nil && len(arguments.Paths) == 0 {
		return nil, errcode.InvalidArgument.Errorf("paths is empty: give a path, or omit it to restore everything")
	}
	if err := t.expandRefs(ctx, &arguments.Ref); err != nil {
		return nil, err
	}
	return encodeBlock(t.application.getClient().Restore(ctx, &tinev1.RestoreRequest{
		Mount: t.mount, Ref: arguments.Ref, Message: arguments.Message, Mtimes: arguments.Mtimes,
		DiscardExcluded: arguments.DiscardExcluded, FilePaths: arguments.Paths, RequestId: arguments.RequestID,
	}))
}

type pageArguments struct {
	Limit     uint32 `json:"limit,omitempty" jsonschema:"The most rows to return; default 100"`
	PageToken string `json:"page_token,omitempty" jsonschema:"The next_page_token of a call with the same arguments"`
}

// fetchPage repeats fetch with fewer rows until the page fits into a result, or has one row. Only the daemon can make
// the token that continues a page, so a page cannot be cut here.
func (t *toolSet) fetchPage(arguments pageArguments, fetch func(rowCount uint32) (any, error)) ([]string, error) {
	rowCount := uint64(min(cmp.Or(arguments.Limit, defaultToolRowCount), maxPageSize))
	for {
		blocks, err := encodeBlock(fetch(uint32(rowCount)))
		if err != nil || rowCount == 1 {
			return blocks, err
		}
		byteCount := uint64(len(blocks[0]))
		if byteCount <= t.maxBytes {
			return blocks, nil
		}
		rowCount = max(1, min(rowCount*3/4, rowCount*t.maxBytes/byteCount))
	}
}

func (t *toolSet) getStatus(ctx context.Context, arguments pageArguments) ([]string, error) {
	return t.fetchPage(arguments, func(rowCount uint32) (any, error) {
		status, err := t.application.getClient().GetStatus(ctx,
			&tinev1.GetStatusRequest{Mount: t.mount, PageSize: rowCount, PageToken: arguments.PageToken})
		if err == nil {
			status.Reads = nil // These counters are for an operator.
		}
		return status, err
	})
}

type logArguments struct {
	pageArguments
	Selector string `json:"selector,omitempty" jsonschema:"Only the checkpoints with these labels, such as turn=3"`
}

func (t *toolSet) listCheckpoints(ctx context.Context, arguments logArguments) ([]string, error) {
	request := &tinev1.ListCheckpointsRequest{PageToken: arguments.PageToken, Selector: arguments.Selector}
	if err := t.expandRefs(ctx, &request.Name); err != nil {
		return nil, err
	}
	return t.fetchPage(arguments.pageArguments, func(rowCount uint32) (any, error) {
		request.PageSize = rowCount
		return t.application.getClient().ListCheckpoints(ctx, request)
	})
}

type diffArguments struct {
	pageArguments
	OldRef string   `json:"old_ref,omitempty" jsonschema:"Such as @start or @3; default: the one before new_ref"`
	NewRef string   `json:"new_ref,omitempty" jsonschema:"Default: the latest checkpoint"`
	Paths  []string `json:"paths,omitempty" jsonschema:"Only these files and directories, relative to the root"`
	Stat   bool     `json:"stat,omitempty" jsonschema:"Count each file's added and deleted lines"`
	Patch  bool     `json:"patch,omitempty" jsonschema:"Return a unified diff in place of the list"`
}

func (t *toolSet) compareCheckpoints(ctx context.Context, arguments diffArguments) ([]string, error) {
	refs := []*string{&arguments.NewRef}
	if arguments.OldRef != "" {
		refs = append(refs, &arguments.OldRef)
	}
	if err := t.expandRefs(ctx, refs...); err != nil {
		return nil, err
	}
	if arguments.Patch {
		return t.readPatch(ctx, arguments)
	}
	return t.fetchPage(arguments.pageArguments, func(rowCount uint32) (any, error) {
		return t.application.getClient().Diff(ctx, &tinev1.DiffRequest{
			OldRef: arguments.OldRef, NewRef: arguments.NewRef, FilePaths: arguments.Paths, Stat: arguments.Stat,
			PageSize: rowCount, PageToken: arguments.PageToken,
		})
	})
}

// readPatch returns the files that fit also with the errcode.LimitExceeded that names the others.
func (t *toolSet) readPatch(ctx context.Context, arguments diffArguments) ([]string, error) {
	if arguments.Stat || arguments.pageArguments != (pageArguments{}) {
		return nil, errcode.InvalidArgument.Errorf("patch conflicts with stat, limit and page_token; paths narrows it")
	}
	var patch strings.Builder
	err := t.application.getClient().WritePatch(ctx, &tinev1.StreamPatchRequest{
		OldRef: arguments.OldRef, NewRef: arguments.NewRef, FilePaths: arguments.Paths, MaxBytes: t.maxBytes,
	}, &patch)
	switch {
	case err == nil && patch.Len() == 0:
		return []string{"The patch is empty: no file differs at those paths."}, nil
	case patch.Len() == 0, err != nil && !errors.Is(err, errcode.LimitExceeded):
		return nil, err
	case !utf8.ValidString(patch.String()):
		return []string{
			"In the next block, ? replaces the bytes that are not UTF-8, so it cannot be applied.",
			strings.ToValidUTF8(patch.String(), "?"),
		}, err
	default:
		return []string{patch.String()}, err
	}
}

type readArguments struct {
	Ref    string `json:"ref,omitempty" jsonschema:"Such as @3; default: the latest checkpoint"`
	Path   string `json:"path" jsonschema:"Relative to the workspace's root"`
	Offset uint64 `json:"offset,omitempty" jsonschema:"The number of bytes to skip"`
}

func (t *toolSet) readFile(ctx context.Context, arguments readArguments) ([]string, error) {
	if err := t.expandRefs(ctx, &arguments.Ref); err != nil {
		return nil, err
	}
	maxBytes := t.maxBytes - fileDescriptionBytes
	var buffer bytes.Buffer
	file, err := t.application.getClient().CopyFile(ctx, &tinev1.StreamFileRequest{
		Ref: arguments.Ref, FilePath: arguments.Path, Offset: arguments.Offset, MaxBytes: maxBytes,
	}, &buffer)
	if err != nil {
		return nil, err
	}
	size := file.GetEntry().GetSize()
	content := buffer.Bytes()
	if arguments.Offset+uint64(len(content)) < size {
		content = trimPartialRune(content)
	}
	encoding, text := "utf-8", string(content)
	if !utf8.Valid(content) || bytes.IndexByte(content, 0) >= 0 {
		content = content[:min(len(content), base64.StdEncoding.DecodedLen(int(maxBytes)))]
		encoding, text = "base64", base64.StdEncoding.EncodeToString(content)
	}
	description := output.Object{
		{Name: "ref", Value: formatRef(file.GetCheckpoint())}, {Name: "size", Value: size},
		{Name: "encoding", Value: encoding},
	}
	if nextOffset := arguments.Offset + uint64(len(content)); nextOffset < size {
		description = append(description, output.Field{Name: "next_offset", Value: nextOffset})
	}
	blocks, err := encodeBlock(description, nil)
	if text != "" { // Some models' APIs reject an empty block.
		blocks = append(blocks, text)
	}
	return blocks, err
}

// trimPartialRune removes the incomplete UTF-8 sequence at the end of content, if there is one.
func trimPartialRune(content []byte) []byte {
	for index := len(content) - 1; index >= max(0, len(content)-utf8.UTFMax); index-- {
		if utf8.RuneStart(content[index]) && !utf8.FullRune(content[index:]) {
			return content[:index]
		}
	}
	return content
}

type directoryArguments struct {
	pageArguments
	Ref  string `json:"ref,omitempty" jsonschema:"Such as @3; default: the latest checkpoint"`
	Path string `json:"path,omitempty" jsonschema:"Relative to the workspace's root, which is the default"`
}

func (t *toolSet) listDirectory(ctx context.Context, arguments directoryArguments) ([]string, error) {
	if err := t.expandRefs(ctx, &arguments.Ref); err != nil {
		return nil, err
	}
	return t.fetchPage(arguments.pageArguments, func(rowCount uint32) (any, error) {
		return t.application.getClient().ListDirectory(ctx, &tinev1.ListDirectoryRequest{
			Ref: arguments.Ref, FilePath: arguments.Path, PageSize: rowCount, PageToken: arguments.PageToken,
		})
	})
}
