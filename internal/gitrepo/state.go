package gitrepo

import (
	"context"
	"encoding/json"
	"io"

	"golang.org/x/sync/errgroup"

	"github.com/nuvola-labs/tine/internal/tree"
)

const (
	stateFileName = "tine-import.json"
	stateVersion  = 1

	maxStateSize            = 16 << 20
	readSegmentSize         = 1 << 20
	maxParallelSegmentCount = 16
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
	file, err := m.openHeadFile(ctx, ".git/"+stateFileName)
	if err != nil {
		return importState{}, err
	}
	data, err := io.ReadAll(io.LimitReader(file, maxStateSize))
	if err != nil {
		return importState{}, err
	}
	var state importState
	if json.Unmarshal(data, &state) != nil || state.Version != stateVersion || state.Commit != m.request.HeadCommit {
		return importState{}, nil
	}
	return state, nil
}

// openHeadFile returns an empty reader if the head has no such file.
func (m *importer) openHeadFile(ctx context.Context, path string) (*io.SectionReader, error) {
	entry, err := m.request.Reader.ResolvePath(ctx, *m.request.Head, path)
	if err != nil || entry == nil || entry.Type != tree.File {
		return io.NewSectionReader(nil, 0, 0), err
	}
	content, err := m.request.Reader.OpenFile(ctx, entry.Ref)()
	return io.NewSectionReader(parallelReader{content}, 0, int64(entry.Ref.Size)), err
}

// parallelReader decompresses and verifies the segments of one read on several cores.
type parallelReader struct{ content io.ReaderAt }

func (r parallelReader) ReadAt(buffer []byte, offset int64) (int, error) {
	var group errgroup.Group
	group.SetLimit(maxParallelSegmentCount)
	for start := 0; start < len(buffer); start += readSegmentSize {
		group.Go(func() error {
			_, err := r.content.ReadAt(buffer[start:min(start+readSegmentSize, len(buffer))], offset+int64(start))
			return err
		})
	}
	if err := group.Wait(); err != nil {
		return 0, err
	}
	return len(buffer), nil
}
