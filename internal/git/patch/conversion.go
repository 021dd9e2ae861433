package patch

import (
	"bufio"
	"bytes"
	"cmp"
	"errors"
	"io"
	"regexp"
	"strings"
	"sync"
	"unicode/utf8"

	"github.com/nuvola-labs/tine/internal/base/errcode"
	"github.com/nuvola-labs/tine/internal/git/gitattr"
)

// `git apply` takes a patch as one of blobs. It converts the file that it reads, and the result that it writes, by
// their attributes. So a patch has each file as `git add` would store it.

// alternatives ends the message about a file that no patch can carry.
const alternatives = "carry the change with `tine export` or as a commit"

var compileExpandedIdent = sync.OnceValue(func() *regexp.Regexp { return regexp.MustCompile(`\$Id:[^$\n]*\$`) })

// findConversions sets the attributes of the regular files among before and after.
func (w *writer) findConversions(path string, before, after *blob) error {
	oldConversion, oldErr := w.oldAttributes.FindConversion(w.ctx, path)
	newConversion, newErr := w.newAttributes.FindConversion(w.ctx, path)
	if err := errors.Join(oldErr, newErr); err != nil {
		return err
	}
	if before.exists() && before.mode != symlinkMode {
		before.conversion = oldConversion
	}
	if after.exists() && after.mode != symlinkMode {
		after.conversion = newConversion
		if oldConversion.Encoding != newConversion.Encoding {
			return errcode.Unsupported.Errorf("its working-tree-encoding changes too, and `git apply` may use " +
				"either; " + alternatives)
		}
	}
	return nil
}

func (b blob) isConverted() bool {
	return b.conversion.Encoding != "" || b.conversion.Ident == gitattr.Set
}

// readBlob calls visit with consecutive parts of the blob of side.
func (w *writer) readBlob(side blob, visit func(data []byte) error) error {
	if !side.isConverted() {
		return w.reader.ReadChunks(w.ctx, side.content, func(data []byte, _ bool) error { return visit(data) })
	}
	charset, err := findCharset(side.conversion.Encoding)
	if err != nil {
		return err
	}
	content, err := w.reader.OpenFile(w.ctx, side.content)()
	if err != nil {
		return err
	}
	defer content.Close()
	buffered := bufio.NewReaderSize(io.NewSectionReader(content, 0, int64(side.content.Size)), 1<<20)
	var input io.Reader = buffered
	if charset != nil {
		if input, err = charset.newReader(buffered); err != nil {
			return err
		}
	}
	lines := bufio.NewScanner(input)
	lines.Buffer(nil, 2*MaxTextSize)
	lines.Split(splitAfterLastLine)
	for lines.Scan() {
		data := lines.Bytes()
		if charset != nil && bytes.Contains(data, []byte(string(utf8.RuneError))) {
			return errcode.Unsupported.Errorf("it is not valid in its encoding %.100q, or has a character that git "+
				"may not write back; "+alternatives, side.conversion.Encoding)
		}
		if side.conversion.Ident == gitattr.Set {
			data = compileExpandedIdent().ReplaceAllLiteral(data, []byte("$Id$"))
		}
		if err := visit(data); err != nil {
			return err
		}
	}
	return lines.Err()
}

// splitAfterLastLine is a bufio.SplitFunc for whole lines. It cuts a line that exceeds MaxTextSize, but no CRLF.
func splitAfterLastLine(data []byte, isAtEnd bool) (length int, token []byte, _ error) {
	length = bytes.LastIndexByte(data, '\n') + 1
	if isAtEnd {
		length = len(data)
	} else if length == 0 && len(data) > MaxTextSize {
		length = len(data) - 1
	}
	if length == 0 {
		return 0, nil, nil
	}
	return length, data[:length], nil
}

// isNormalizedByGit reports whether `git apply` removes CRs from file before it compares it with a binary patch.
func (w *writer) isNormalizedByGit(file inspection) (bool, error) {
	if !file.hasCRLF {
		return false, nil
	}
	switch cmp.Or(file.conversion.Text, file.conversion.CRLF) {
	case gitattr.Unset:
		return false, nil
	case gitattr.Set, "input":
		return true, nil
	case "auto":
		return w.detectText(file.blob)
	default:
		return file.conversion.EOL == "lf" || file.conversion.EOL == "crlf", nil
	}
}

var errBinary = errors.New("the file is binary")

// detectText is git's test for text=auto: no NUL, no CR outside a CRLF, and few control characters.
func (w *writer) detectText(side blob) (bool, error) {
	var printableCount, controlCount int64
	var previous byte
	err := w.readBlob(side, func(data []byte) error {
		for _, character := range data {
			switch {
			case character == 0, previous == '\r' && character != '\n':
				return errBinary
			case character == '\r' || character == '\n':
			case character >= ' ' && character != 0x7f, strings.IndexByte("\b\t\f\x1b", character) >= 0:
				printableCount++
			default:
				controlCount++
			}
			previous = character
		}
		return w.ctx.Err()
	})
	if errors.Is(err, errBinary) {
		return false, nil
	}
	if previous == 0x1a { // The end-of-file mark of DOS.
		controlCount--
	}
	return previous != '\r' && printableCount/128 >= controlCount, err
}
