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
	"strings"

	"github.com/nuvola-labs/tine/internal/format/tree"
	"github.com/nuvola-labs/tine/internal/git/gitattr"
	"github.com/nuvola-labs/tine/internal/snapshot"
)

// MaxTextSize is the size of the largest file that is compared by lines, which takes both versions in memory.
// A larger one is streamed whole.
const MaxTextSize = 4 << 20

const outputBufferBytes = 64 << 10

// Options restrict a patch. The zero value gives all of it.
type Options struct {
	Selection snapshot.Selection
	// MaxBytes, unless it is 0, leaves out the files that would make the patch larger. Write then writes the others,
	// and fails with errcode.LimitExceeded.
	MaxBytes uint64
}

// Write is Options.Write for a whole patch.
func Write(ctx context.Context, output io.Writer, reader *snapshot.Reader, oldRoot, newRoot tree.Entry) error {
	return Options{}.Write(ctx, output, reader, oldRoot, newRoot)
}

// Write writes a patch that turns oldRoot's files into newRoot's. It leaves out what git does not track:
// anything named .git, empty directories, mtimes, and permissions other than the owner's execute bit.
// After an error, output may hold part of the patch.
func (o Options) Write(
	ctx context.Context, output io.Writer, reader *snapshot.Reader, oldRoot, newRoot tree.Entry,
) error {
	w := newWriter(ctx, reader, oldRoot, newRoot)
	if o.MaxBytes > 0 {
		return w.writeLimited(output, o)
	}
	w.output = bufio.NewWriterSize(output, outputBufferBytes)
	err := w.visitFiles(o.Selection, func(path string, before, after blob) error {
		if err := w.writeDifference(path, before, after); err != nil {
			return err
		}
		_, err := w.output.Write(nil) // A bufio.Writer keeps its first error.
		return err
	})
	if err != nil {
		return err
	}
	return w.output.Flush()
}

// newWriter returns a writer that has no output yet.
func newWriter(ctx context.Context, reader *snapshot.Reader, oldRoot, newRoot tree.Entry) *writer {
	return &writer{
		ctx: ctx, reader: reader, oldRoot: oldRoot, newRoot: newRoot,
		oldAttributes: gitattr.NewMatcher(reader, oldRoot), newAttributes: gitattr.NewMatcher(reader, newRoot),
	}
}

// visitFiles calls visit for each selected difference outside of a .git.
func (w *writer) visitFiles(selection snapshot.Selection, visit func(path string, before, after blob) error) error {
	return w.reader.DiffSelection(w.ctx, w.oldRoot, w.newRoot, selection, func(difference snapshot.Difference) error {
		if isInGitDirectory(difference.Path) {
			return fs.SkipDir
		}
		if err := visit(difference.Path, getBlob(difference.Old), getBlob(difference.New)); err != nil {
			return fmt.Errorf("patch of %q: %w", difference.Path, err)
		}
		return nil
	})
}

func isInGitDirectory(path string) bool {
	for name := range strings.SplitSeq(path, "/") {
		if strings.EqualFold(name, ".git") {
			return true
		}
	}
	return false
}

type writer struct {
	ctx    context.Context
	reader *snapshot.Reader
	output *bufio.Writer

	oldRoot, newRoot             tree.Entry
	oldAttributes, newAttributes *gitattr.Matcher
}

// blob is one side of a file's patch. The zero value is an absent file.
type blob struct {
	mode    string
	content tree.Ref
	// conversion says how git's blob differs from content.
	conversion gitattr.Conversion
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

func (b blob) hasSameContent(other blob) bool {
	return b.content.Digest == other.content.Digest && b.content.Level == other.content.Level
}

// changesType reports whether a file replaces a symlink, or the reverse. A patch has a deletion and an addition for it.
func changesType(before, after blob) bool {
	return before.exists() && after.exists() && (before.mode == symlinkMode) != (after.mode == symlinkMode)
}

func (w *writer) writeDifference(path string, before, after blob) error {
	isContentEqual := before.hasSameContent(after)
	if before.mode == after.mode && isContentEqual {
		return nil
	}
	if changesType(before, after) {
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

// inspectChange reads both versions of a file as git would store them.
func (w *writer) inspectChange(path string, before, after blob) (oldFile, newFile inspection, err error) {
	if err := w.findConversions(path, &before, &after); err != nil {
		return oldFile, newFile, err
	}
	if oldFile, err = w.inspectBlob(before); err == nil {
		newFile, err = w.inspectBlob(after)
	}
	return oldFile, newFile, err
}

func isBinaryChange(oldFile, newFile inspection) bool {
	return oldFile.isBinary || newFile.isBinary || countLines(oldFile.text, newFile.text) > MaxLineCount
}

func (w *writer) writeContentChange(path string, before, after blob) error {
	oldFile, newFile, err := w.inspectChange(path, before, after)
	if err != nil {
		return err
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
	if isBinaryChange(oldFile, newFile) {
		return w.writeWholeFiles(path, oldFile, newFile)
	}
	unified, err := compareLines(w.ctx, oldFile.text, newFile.text)
	if unified != nil {
		_, hunks, _ := bytes.Cut(unified, []byte("\n@@"))
		w.writeLabels(path, before, after)
		fmt.Fprintf(w.output, "@@%s", hunks)
	}
	return err
}

// writeWholeFiles streams both versions: as a binary patch, unless git would remove the CRs of either. git keeps the
// CRLFs that a text patch has, and no others.
func (w *writer) writeWholeFiles(path string, oldFile, newFile inspection) error {
	isOldNormalized, oldErr := w.isNormalizedByGit(oldFile)
	isNewNormalized, newErr := w.isNormalizedByGit(newFile)
	if err := errors.Join(oldErr, newErr); err != nil {
		return err
	}
	if !isOldNormalized && !isNewNormalized {
		return w.writeBinaryHunks(oldFile, newFile)
	}
	w.writeLabels(path, oldFile.blob, newFile.blob)
	fmt.Fprintf(w.output, "@@ -%s +%s @@\n", oldFile.formatRange(), newFile.formatRange())
	if err := w.writeLines('-', oldFile); err != nil {
		return err
	}
	return w.writeLines('+', newFile)
}

func (w *writer) writeLabels(path string, before, after blob) {
	fmt.Fprintf(w.output, "--- %s\n+++ %s\n", formatLabel("a/"+path, before), formatLabel("b/"+path, after))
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
