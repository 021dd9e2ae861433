package api

import (
	"context"
	"io/fs"
	"math"
	"slices"
	"unicode/utf8"

	"connectrpc.com/connect"

	"github.com/nuvola-labs/tine/api/tinev1"
	"github.com/nuvola-labs/tine/internal/base/errcode"
	"github.com/nuvola-labs/tine/internal/host/checkpoint"
	"github.com/nuvola-labs/tine/internal/host/layer"
	"github.com/nuvola-labs/tine/internal/host/search"
)

// maxSearchListLength bounds each list of a FindSearchCandidatesRequest.
const maxSearchListLength = 64

// FindSearchCandidates implements the API.
func (s *Service) FindSearchCandidates(
	ctx context.Context, request *connect.Request[tinev1.FindSearchCandidatesRequest],
) (*connect.Response[tinev1.FindSearchCandidatesResponse], error) {
	query, err := convertSearchQuery(request.Msg)
	if err != nil {
		return nil, err
	}
	ctx, cancel := getCall(ctx).WithIdleTimeout(ctx)
	defer cancel()
	contents, err := s.Mounts.ListChangedPaths(ctx, getCall(ctx), request.Msg.GetMount(), layer.ChangedPathsOptions{
		Directories: query.Directories, ReaderUID: request.Msg.Uid, MaxCount: search.MaxCandidateCount,
	})
	if err != nil {
		return nil, err
	}
	query.IsOwner = request.Msg.Uid != nil && request.Msg.GetUid() == contents.OwnerUID
	query.HasChangedLinks = contents.HasChangedLinks
	found, err := s.Search.FindCandidates(ctx, search.Snapshot{Root: contents.Base, Ref: contents.BaseRef}, query)
	if err != nil {
		return nil, err
	}
	response := &tinev1.FindSearchCandidatesResponse{
		Files:       mergePaths(found.Files, contents.Files),
		Directories: mergePaths(found.Directories, contents.Directories),
	}
	for _, path := range slices.Concat(response.GetFiles(), response.GetDirectories()) {
		if !utf8.ValidString(path) {
			return nil, errcode.Unsupported.Errorf("the candidate %q is not UTF-8", path)
		}
	}
	return connect.NewResponse(response), nil
}

func mergePaths(left, right []string) []string {
	merged := slices.Concat(left, right)
	slices.Sort(merged)
	return slices.Compact(merged)
}

func convertSearchQuery(request *tinev1.FindSearchCandidatesRequest) (search.Query, error) {
	query := search.Query{
		Directories: request.GetDirectories(), SearchesBinary: request.GetBinary(),
		Content: convertSearchTerms(request.GetContentTerms()), Path: convertSearchTerms(request.GetPathTerms()),
	}
	if len(query.Directories) == 0 ||
		max(len(query.Directories), len(query.Content), len(query.Path)) > maxSearchListLength {
		return query, errcode.InvalidArgument.Errorf(
			"the search has %d directories, %d content_terms and %d path_terms: expected a directory, and at most %d "+
				"of each", len(query.Directories), len(query.Content), len(query.Path), maxSearchListLength)
	}
	for _, path := range query.Directories {
		if path != "" && (path == "." || !fs.ValidPath(path)) {
			return query, errcode.InvalidArgument.Errorf(`directory %q is neither "" nor a clean, relative path`, path)
		}
	}
	return query, nil
}

func convertSearchTerms(terms []*tinev1.SearchTerm) (converted []search.Term) {
	for _, term := range terms {
		converted = append(converted, term.GetLiterals())
	}
	return converted
}

// BuildSearchIndex implements the API.
func (s *Service) BuildSearchIndex(
	ctx context.Context, request *connect.Request[tinev1.BuildSearchIndexRequest],
) (*connect.Response[tinev1.BuildSearchIndexResponse], error) {
	c := getCall(ctx)
	resolved, err := s.Catalog.Resolve(ctx, c, request.Msg.GetRef())
	if err != nil {
		return nil, err
	}
	if resolved == nil {
		return nil, errcode.FailedPrecondition.Errorf("%q has no checkpoint yet", request.Msg.GetRef())
	}
	root, err := checkpoint.DecodeRoot(resolved)
	if err != nil {
		return nil, err
	}
	err = s.Search.Build(ctx, search.Snapshot{Root: *root, Ref: checkpoint.FormatRef(resolved)}, c.Progress)
	return connect.NewResponse(&tinev1.BuildSearchIndexResponse{Indexes: s.listSearchIndexes()}), err
}

// ListSearchIndexes implements the API.
func (s *Service) ListSearchIndexes(
	context.Context, *connect.Request[tinev1.ListSearchIndexesRequest],
) (*connect.Response[tinev1.ListSearchIndexesResponse], error) {
	return connect.NewResponse(&tinev1.ListSearchIndexesResponse{Indexes: s.listSearchIndexes()}), nil
}

// DeleteSearchIndexes implements the API.
func (s *Service) DeleteSearchIndexes(
	ctx context.Context, _ *connect.Request[tinev1.DeleteSearchIndexesRequest],
) (*connect.Response[tinev1.DeleteSearchIndexesResponse], error) {
	if err := checkRoot(ctx, "delete the search indexes"); err != nil {
		return nil, err
	}
	s.Search.Free(math.MaxInt64)
	return connect.NewResponse(&tinev1.DeleteSearchIndexesResponse{}), nil
}

func (s *Service) listSearchIndexes() (converted []*tinev1.SearchIndex) {
	for _, index := range s.Search.ListIndexes() {
		converted = append(converted, &tinev1.SearchIndex{
			Ref: index.Ref, FileCount: uint64(index.FileCount), Bytes: uint64(index.ByteCount),
			Building: index.IsBuilding,
		})
	}
	return converted
}
