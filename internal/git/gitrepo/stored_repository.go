package gitrepo

import (
	"context"
	"encoding/json"
	"io"
	"strings"

	"github.com/nuvola-labs/tine/internal/base/errcode"
	"github.com/nuvola-labs/tine/internal/format/tree"
	"github.com/nuvola-labs/tine/internal/git/gitindex"
	"github.com/nuvola-labs/tine/internal/git/gitmount"
	"github.com/nuvola-labs/tine/internal/snapshot"
)

const (
	maxTextFileSize = 64 << 20
	// maxRefFileSize bounds HEAD and a loose ref, which each checkpoint may read.
	maxRefFileSize = 64 << 10
)

// storedRepository reads the .git of a snapshot without git. A job may have written any of it.
type storedRepository struct {
	reader *snapshot.Reader
	root   tree.Entry
}

// IsCheckedOut reports whether HEAD is at commit in the snapshot at root. It is false if HEAD cannot be read.
func IsCheckedOut(ctx context.Context, reader *snapshot.Reader, root tree.Entry, commit string) bool {
	head, err := storedRepository{reader, root}.resolveHead(ctx)
	return err == nil && head == commit
}

// findEntry returns nil if .git has nothing at path.
func (r storedRepository) findEntry(ctx context.Context, path string) (*tree.Entry, error) {
	return r.reader.ResolvePath(ctx, r.root, ".git/"+path)
}

// openFile returns an empty reader if .git has no file at path.
func (r storedRepository) openFile(ctx context.Context, path string) (*io.SectionReader, error) {
	entry, err := r.findEntry(ctx, path)
	if err != nil || entry == nil || entry.Type != tree.File {
		return io.NewSectionReader(nil, 0, 0), err
	}
	return gitmount.OpenStoredFile(ctx, r.reader, entry.Ref), nil
}

// readText returns "" if .git has no file at path.
func (r storedRepository) readText(ctx context.Context, path string) (string, error) {
	return r.readLimitedFile(ctx, ".git/"+path, maxTextFileSize)
}

// readLimitedFile returns "" if the snapshot has no file at path, which is relative to its root.
func (r storedRepository) readLimitedFile(ctx context.Context, path string, maxSize int64) (string, error) {
	entry, err := r.reader.ResolvePath(ctx, r.root, path)
	if err != nil || entry == nil || entry.Type != tree.File {
		return "", err
	}
	file := gitmount.OpenStoredFile(ctx, r.reader, entry.Ref)
	if file.Size() > maxSize {
		return "", errcode.LimitExceeded.Errorf("%q has %d bytes; the limit is %d", path, file.Size(), maxSize)
	}
	data := make([]byte, file.Size())
	_, err = io.ReadFull(file, data)
	return string(data), err
}

func (r storedRepository) openIndex(ctx context.Context) (*gitindex.File, error) {
	content, err := r.openFile(ctx, "index")
	if err != nil {
		return nil, err
	}
	return gitindex.Open(content, content.Size())
}

// readState returns the zero state if the file is missing or malformed.
func (r storedRepository) readState(ctx context.Context) (importState, error) {
	text, err := r.readText(ctx, stateFileName)
	var state importState
	if err != nil || json.Unmarshal([]byte(text), &state) != nil {
		return importState{}, err
	}
	return state, nil
}

// resolveHead returns "" if HEAD is on a branch with no commit.
func (r storedRepository) resolveHead(ctx context.Context) (string, error) {
	text, err := r.readLimitedFile(ctx, ".git/HEAD", maxRefFileSize)
	name, isSymbolic := strings.CutPrefix(strings.TrimSpace(text), "ref: ")
	if err != nil || !isSymbolic {
		return name, err
	}
	return r.resolveRef(ctx, name)
}

// resolveRef returns "" if there is no such ref.
func (r storedRepository) resolveRef(ctx context.Context, name string) (string, error) {
	loose, err := r.readLimitedFile(ctx, ".git/"+name, maxRefFileSize)
	if err != nil || loose != "" {
		return strings.TrimSpace(loose), err
	}
	return r.findPackedRef(ctx, name)
}

// findPackedRef returns "" if packed-refs lacks name.
func (r storedRepository) findPackedRef(ctx context.Context, name string) (string, error) {
	packed, err := r.readText(ctx, "packed-refs")
	for line := range strings.Lines(packed) {
		if commit, packedName := parsePackedRef(line); packedName == name {
			return commit, nil
		}
	}
	return "", err
}

// parsePackedRef returns no name for a line that peels the tag before it.
func parsePackedRef(line string) (objectID, name string) {
	objectID, name, _ = strings.Cut(strings.TrimSuffix(line, "\n"), " ")
	return objectID, name
}
