package gitrepo

import (
	"context"
	"encoding/hex"
	"errors"
	"strconv"

	"github.com/nuvola-labs/tine/internal/base/errcode"
)

const (
	stateFileName = "tine-import.json"
	stateVersion  = 2
	// An import of unconvertedStateVersion converted no file, and its index has no stat data.
	unconvertedStateVersion = 1
)

// importState is what an import leaves in .git for the next one, and for an advance.
type importState struct {
	Version int    `json:"version"`
	Commit  string `json:"commit"`
	Branch  string `json:"branch"`
	// Tree is the ID of the commit's root tree.
	Tree    string  `json:"tree,omitempty"`
	History History `json:"history,omitempty"`
	// Shallow is the content of .git/shallow.
	Shallow string `json:"shallow,omitempty"`
	// ShallowParents has the parents of each commit in Shallow, which the packs lack. Release 0.2.0 did not write it.
	ShallowParents map[string][]string `json:"shallow_parents,omitempty"`
	Packs          []packState         `json:"packs"`
	// AttributeFiles maps the path of each .gitattributes, quoted because JSON holds only UTF-8, to its blob's ID.
	AttributeFiles map[string]string `json:"attribute_files,omitempty"`
}

func (s *importState) setAttributeFiles(files map[string]treeEntry) {
	s.AttributeFiles = make(map[string]string, len(files))
	for path, entry := range files {
		s.AttributeFiles[strconv.Quote(path)] = hex.EncodeToString(entry.objectID)
	}
}

// hasAttributeFile reports whether the file at path had that blob, or did not exist if objectID is nil.
func (s *importState) hasAttributeFile(path string, objectID []byte) bool {
	return s.AttributeFiles[strconv.Quote(path)] == hex.EncodeToString(objectID)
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
	state, err := storedRepository{m.request.Reader, *m.request.Head}.readState(ctx)
	if m.request.IsHeadCorrupt && (err == nil || errors.Is(err, errcode.Corrupt)) {
		return importState{Branch: state.Branch}, nil
	}
	if err != nil || state.Commit != m.request.HeadCommit ||
		(state.Version != stateVersion && state.Version != unconvertedStateVersion) {
		return importState{}, err
	}
	return state, nil
}
