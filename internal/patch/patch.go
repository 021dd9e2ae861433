// Package patch writes the difference of two snapshots in the format that `git apply` reads.
package patch

import (
	"bufio"
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"path"
	"strings"

	"github.com/nuvola-labs/tine/internal/gitrepo/gitattr"
	"github.com/nuvola-labs/tine/internal/snapshot"
	"github.com/nuvola-labs/tine/internal/tree"
)

// MaxTextSize is the size of the largest file that is compared by lines, which takes both versions in memory.
// A larger one is streamed as a binary patch.
const MaxTextSize = 4 << 20

// Write writes a patch that turns oldRoot's files into newRoot's. It leaves out what git does not track:
// anything named .git, empty directories, mtimes, and permissions other than the owner's execute bit.
// After an error, output may hold part of the patch.
func Write(ctx context.Context, output io.Writer, reader *snapshot.Reader, oldRoot, newRoot tree.Entry) error {
	w := &writer{
		ctx: ctx, reader: reader, output: bufio.NewWriterSize(output, 64<<10),
		oldAttributes: gitattr.NewMatcher(reader, oldRoot), newAttributes: gitattr.NewMatcher(reader, newRoot),
	}
	err := reader.Diff(ctx, oldRoot, newRoot, func(difference snapshot.Difference) error {
		if strings.EqualFold(path.Base(difference.Path), ".git") {
			return fs.SkipDir
		}
		if err := w.writeDifference(difference.Path, getBlob(difference.Old), getBlob(difference.New)); err != nil {
			return fmt.Errorf("patch of %q: %w", difference.Path, err)
		}
		_, err := w.output.Write(nil) // A bufio.Writer keeps its first error.
		return err
	})
	if err != nil {
		return err
	}
	return w.output.Flush()
}

type writer struct {
	ctx    context.Context
	reader *snapshot.Reader
	output *bufio.Writer

	oldAttributes, newAttributes *gitattr.Matcher
}

// blob is one side of a file's patch. The zero value is an absent file.
type blob struct {
	mode    string
	content tree.Ref
	// conversion and normalizesLineEnds say how git's blob differs from content.
	conversion         gitattr.Conversion
	normalizesLineEnds bool
}

const symlinkMode = "120000"

func getBlob(entry *tree.Entry) blob {
	switch {
	case entry == nil || entry.Type == tree.Directory:
		return blob{}
	case entry.Type == tree.Symlink:
		return blob{mode: symlinkMode, content: entry.Ref}
	case entry.Mode&0o100 != 0:
		return blob{mode: "100755", content: entry.Ref}
	default:
		return blob{mode: "100644", content: entry.Ref}
	}
}

func (b blob) exists() bool { return b.mode != "" }

func (w *writer) writeDifference(path string, before, after blob) error {
	isContentEqual := before.content.Digest == after.content.Digest && before.content.Level == after.content.Level
	if before.mode == after.mode && isContentEqual {
		return nil
	}
	if before.exists() && after.exists() && (before.mode == symlinkMode) != (after.mode == symlinkMode) {
		if err := w.writeDifference(path, before, blob{}); err != nil {
			return err
		}
		return w.writeDifference(path, blob{}, after)
	}
	if isContentEqual && before.exists() && after.exists() {
		w.writeHeader(path, before, after)
		return nil
	}
	return w.writeContentChange(path, before, after)
}

func (w *writer) writeHeader(path string, before, after blob) {
	fmt.Fprintf(w.output, "diff --git %s %s\n", quoteName("a/"+path), quoteName("b/"+path))
	switch {
	case !before.exists():
		fmt.Fprintf(w.output, "new file mode %s\n", after.mode)
	case !after.exists():
		fmt.Fprintf(w.output, "deleted file mode %s\n", before.mode)
	case before.mode != after.mode:
		fmt.Fprintf(w.output, "old mode %s\nnew mode %s\n", before.mode, after.mode)
	}
}

func (w *writer) writeContentChange(path string, before, after blob) error {
	if err := w.findConversions(path, &before, &after); err != nil {
		return err
	}
	oldFile, err := w.inspectBlob(before)
	if err != nil {
		return err
	}
	newFile, err := w.inspectBlob(after)
	if err != nil {
		return err
	}
	isBinary := oldFile.isBinary || newFile.isBinary || countLines(oldFile.text, newFile.text) > MaxLineCount
	if isBinary {
		if err := errors.Join(w.normalizeLineEnds(&oldFile), w.normalizeLineEnds(&newFile)); err != nil {
			return err
		}
	}
	if oldFile.objectID != newFile.objectID || before.mode != after.mode {
		w.writeHeader(path, before, after)
	}
	if oldFile.objectID == newFile.objectID { // The files differ only in what git converts.
		return nil
	}
	unchangedMode := ""
	if before.mode == after.mode {
		unchangedMode = " " + before.mode
	}
	fmt.Fprintf(w.output, "index %x..%x%s\n", oldFile.objectID, newFile.objectID, unchangedMode)
	if isBinary {
		return w.writeBinaryHunks(oldFile, newFile)
	}
	unified, err := compareLines(w.ctx, oldFile.text, newFile.text)
	if unified != nil {
		_, hunks, _ := bytes.Cut(unified, []byte("\n@@"))
		fmt.Fprintf(
			w.output, "--- %s\n+++ %s\n@@%s", formatLabel("a/"+path, before), formatLabel("b/"+path, after), hunks,
		)
	}
	return err
}

func formatLabel(name string, side blob) string {
	switch {
	case !side.exists():
		return "/dev/null"
	case strings.Contains(name, " "):
		return quoteName(name) + "\t"
	default:
		return quoteName(name)
	}
}

// quoteName puts a name that is not plain printable ASCII in double quotes, with C escapes.
func quoteName(name string) string {
	var escaped strings.Builder
	for _, character := range []byte(name) {
		switch {
		case character == '"' || character == '\\':
			escaped.Write([]byte{'\\', character})
		case character < ' ' || character > '~':
			fmt.Fprintf(&escaped, `\%03o`, character)
		default:
			escaped.WriteByte(character)
		}
	}
	if escaped.Len() == len(name) {
		return name
	}
	return `"` + escaped.String() + `"`
}
