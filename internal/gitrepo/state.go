package gitrepo

import (
	"context"
	"encoding/json"

	"golang.org/x/sync/errgroup"

	"github.com/nuvola-labs/tine/internal/errcode"
	"github.com/nuvola-labs/tine/internal/tree"
)

const (
	stateFileName = "tine-import.json"
	stateVersion  = 1

	maxHeadFileSize  = 4 << 30
	readSegmentSize  = 4 << 20
	readSegmentLimit = 8
)

// importState is what an import leaves in .git for the next one.
type importState struct {
	Version int    `json:"version"`
	Commit  string `json:"commit"`
	Branch  string `json:"branch"`
	// Shallow is the content of .git/shallow.
	Shallow string      `json:"shallow,omitempty"`
	Packs   []packState `json:"packs"`
}

// packState describes a git pack. With those before it, it holds every object that Tip reaches and no other.
type packState struct {
	Name string `json:"name"`
	Tip  string `json:"tip"`
	// Level says how often the objects were merged into a larger pack.
	Level int `json:"level"`
}

// readPreviousState returns the zero state if the head is not an import that this one can extend.
func (m *importer) readPreviousState(ctx context.Context) (importState, error) {
	if m.request.Head == nil || len(m.request.HeadCommit) != len(m.source.commit) {
		return importState{}, nil
	}
	data, err := m.readHeadFile(ctx, ".git/"+stateFileName)
	if err != nil {
		return importState{}, err
	}
	var state importState
	if json.Unmarshal(data, &state) != nil || state.Version != stateVersion || state.Commit != m.request.HeadCommit {
		return importState{}, nil
	}
	return state, nil
}

// readHeadFile returns nil if the head has no such file.
func (m *importer) readHeadFile(ctx context.Context, path string) ([]byte, error) {
	entry, err := m.request.Reader.ResolvePath(ctx, *m.request.Head, path)
	if err != nil || entry == nil || entry.Type != tree.File {
		return nil, err
	}
	if entry.Ref.Size > maxHeadFileSize {
		return nil, errcode.LimitExceeded.Errorf("%s has %d bytes; the limit is %d", path, entry.Ref.Size, int64(maxHeadFileSize))
	}
	data := make([]byte, entry.Ref.Size)
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(readSegmentLimit)
	for offset := 0; offset < len(data); offset += readSegmentSize {
		group.Go(func() error {
			_, err := m.request.Reader.ReadAt(ctx, entry.Ref, data[offset:min(offset+readSegmentSize, len(data))], uint64(offset))
			return err
		})
	}
	return data, group.Wait()
}
