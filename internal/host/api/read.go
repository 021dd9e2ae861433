package api

import (
	"cmp"
	"context"
	"fmt"
	"hash/crc32"

	"connectrpc.com/connect"
	"google.golang.org/protobuf/types/known/timestamppb"

	"github.com/nuvola-labs/tine/api/controlv1"
	"github.com/nuvola-labs/tine/api/tinev1"
	"github.com/nuvola-labs/tine/internal/base/errcode"
	"github.com/nuvola-labs/tine/internal/format/tree"
)

const (
	defaultDirectoryPageSize = 1000
	maxDirectoryPageSize     = 10_000
)

var entryTypeNames = map[tree.Type]string{tree.File: "file", tree.Directory: "directory", tree.Symlink: "symlink"}

// pathRequest is a request for one path of a snapshot.
type pathRequest interface {
	GetFilePath() string
	GetFilePathBytes() []byte
}

func parseFilePath(request pathRequest) (string, error) {
	if request.GetFilePath() != "" && len(request.GetFilePathBytes()) > 0 {
		return "", errcode.InvalidArgument.Errorf("give either file_path or file_path_bytes")
	}
	return cmp.Or(request.GetFilePath(), string(request.GetFilePathBytes())), nil
}

// directoryToken is a page token of ListDirectory. A job may forge one, so it names no workspace.
type directoryToken struct {
	sequence uint64
	// digestHash identifies the content of the directory.
	digestHash uint32
	nextIndex  uint64
}

const directoryTokenFormat = "%x-%x-%x"

func (t directoryToken) format() string {
	return fmt.Sprintf(directoryTokenFormat, t.sequence, t.digestHash, t.nextIndex)
}

// parseDirectoryToken returns nil for the first page.
func parseDirectoryToken(text string) (*directoryToken, error) {
	if text == "" {
		return nil, nil
	}
	var token directoryToken
	_, err := fmt.Sscanf(text, directoryTokenFormat, &token.sequence, &token.digestHash, &token.nextIndex)
	if err != nil || token.format() != text {
		return nil, errcode.InvalidArgument.Errorf("page_token %.100q is not the next_page_token of a response", text)
	}
	return &token, nil
}

// ListDirectory implements the API.
func (s *Service) ListDirectory(
	ctx context.Context, request *connect.Request[tinev1.ListDirectoryRequest],
) (*connect.Response[tinev1.ListDirectoryResponse], error) {
	path, pathErr := parseFilePath(request.Msg)
	token, tokenErr := parseDirectoryToken(request.Msg.GetPageToken())
	if err := cmp.Or(pathErr, tokenErr); err != nil {
		return nil, err
	}
	ref := request.Msg.GetRef()
	if token != nil {
		ref = fixRef(ref, token.sequence)
	}
	pageSize := int(min(cmp.Or(request.Msg.GetPageSize(), defaultDirectoryPageSize), maxDirectoryPageSize))
	response := &tinev1.ListDirectoryResponse{}
	err := s.Catalog.ReadPinned(ctx, getCall(ctx), ref, func(pinned *controlv1.Checkpoint, root tree.Entry) error {
		response.Checkpoint = convertCheckpoint(pinned)
		listed, err := s.Data.Reader.FollowPath(ctx, root, path, false)
		if err != nil {
			return err
		}
		next := directoryToken{sequence: pinned.GetSequence(), digestHash: crc32.ChecksumIEEE(listed.Ref.Digest[:])}
		if token != nil {
			if token.digestHash != next.digestHash {
				return errcode.InvalidArgument.Errorf("page_token belongs to another directory: start again")
			}
			next = *token
		}
		if listed.Type != tree.Directory {
			entry, err := s.describeEntry(ctx, listed)
			response.Entries = []*tinev1.Entry{entry}
			return err
		}
		response.Entries, err = s.describeEntries(ctx, listed.Ref, next.nextIndex, pageSize)
		if next.nextIndex += uint64(len(response.GetEntries())); next.nextIndex < listed.Ref.Size {
			response.NextPageToken = next.format()
		}
		return err
	})
	return connect.NewResponse(response), err
}

// describeEntries returns at most limit entries of directory, from index start on.
func (s *Service) describeEntries(
	ctx context.Context, directory tree.Ref, start uint64, limit int,
) (described []*tinev1.Entry, _ error) {
	for len(described) < limit {
		entries, err := s.Data.Reader.ReadEntries(ctx, directory, start+uint64(len(described)))
		if len(entries) == 0 {
			return described, err
		}
		for index := range min(len(entries), limit-len(described)) {
			entry, err := s.describeEntry(ctx, &entries[index])
			if err != nil {
				return nil, err
			}
			described = append(described, entry)
		}
	}
	return described, nil
}

func (s *Service) describeEntry(ctx context.Context, entry *tree.Entry) (*tinev1.Entry, error) {
	described := &tinev1.Entry{Type: entryTypeNames[entry.Type], Mode: entry.Mode, Size: entry.Ref.Size}
	described.Name, described.NameBytes = convertName(cmp.Or(entry.Name, "."))
	modifiedAt := timestamppb.New(entry.ModTime.Time())
	if entry.ModTime != (tree.Timestamp{}) && modifiedAt.IsValid() {
		described.ModifiedAt = modifiedAt
	}
	if entry.Type != tree.Symlink {
		return described, nil
	}
	target, err := s.Data.Reader.ReadBlob(ctx, entry.Ref)
	text, exact := convertName(string(target))
	described.Target = &text
	described.TargetBytes = exact
	return described, err
}

// StreamFile implements the API.
func (s *Service) StreamFile(
	ctx context.Context, request *connect.Request[tinev1.StreamFileRequest],
	stream *connect.ServerStream[tinev1.StreamFileResponse],
) error {
	path, err := parseFilePath(request.Msg)
	if err != nil {
		return err
	}
	sendFile := func(pinned *controlv1.Checkpoint, root tree.Entry) error {
		file, err := s.Data.Reader.FollowPath(ctx, root, path, true)
		if err != nil {
			return err
		}
		if file.Type == tree.Directory {
			return errcode.InvalidArgument.Errorf("path %.300q is a directory; `tine ls` lists it", path)
		}
		entry, err := s.describeEntry(ctx, file)
		if err != nil {
			return err
		}
		first := &tinev1.StreamFileResponse{Checkpoint: convertCheckpoint(pinned), Entry: entry}
		if err := stream.Send(first); err != nil {
			return err
		}
		return s.sendContent(ctx, stream, file.Ref, request.Msg.GetOffset(), request.Msg.GetMaxBytes())
	}
	return s.Catalog.ReadPinned(ctx, getCall(ctx), request.Msg.GetRef(), sendFile)
}

// sendContent sends file from offset on, and at most maxBytes of it unless that is 0.
func (s *Service) sendContent(
	ctx context.Context, stream *connect.ServerStream[tinev1.StreamFileResponse],
	file tree.Ref, offset, maxBytes uint64,
) error {
	offset = min(offset, file.Size)
	end := offset + min(cmp.Or(maxBytes, file.Size), file.Size-offset)
	buffer := make([]byte, min(end-offset, streamMessageBytes))
	for offset < end {
		count, err := s.Data.Reader.ReadAt(ctx, file, buffer[:min(end-offset, streamMessageBytes)], offset)
		if err != nil {
			return err
		}
		if err := stream.Send(&tinev1.StreamFileResponse{Data: buffer[:count]}); err != nil {
			return err
		}
		offset += uint64(count)
	}
	return nil
}
