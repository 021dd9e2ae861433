// Package output prints results for people and for scripts.
package output

import (
	"fmt"
	"io"
	"strconv"
	"strings"
	"text/tabwriter"
	"time"
	"unicode/utf8"

	"github.com/dustin/go-humanize"
	"golang.org/x/text/runes"
	"golang.org/x/text/transform"
)

// Quote returns text unchanged if a terminal would show it as it is, and as a Go string literal otherwise.
// So a file name cannot move the cursor, reorder a line or pass for two names.
func Quote(text string) string {
	if utf8.ValidString(text) && !strings.HasPrefix(text, `"`) && !strings.ContainsFunc(text, isUnprintable) {
		return text
	}
	return strconv.Quote(text)
}

// Escape makes a message that may embed user text safe for a terminal. It keeps line breaks.
func Escape(message string) string {
	var escaped strings.Builder
	for _, character := range message {
		if isControl(character) {
			escaped.WriteString(strings.Trim(strconv.QuoteRune(character), "'"))
		} else {
			escaped.WriteRune(character)
		}
	}
	return escaped.String()
}

// NewEscapingWriter returns a writer that replaces what Escape would escape with U+FFFD. Close flushes it.
func NewEscapingWriter(writer io.Writer) io.WriteCloser {
	return transform.NewWriter(writer, newEscaper())
}

func newEscaper() transform.Transformer {
	return runes.Map(func(character rune) rune {
		if isControl(character) {
			return utf8.RuneError
		}
		return character
	})
}

func isControl(character rune) bool {
	return character != '\n' && character != '\t' && isUnprintable(character)
}

func isUnprintable(character rune) bool { return !strconv.IsPrint(character) }

// FormatBytes returns a size such as "1.5 MiB".
func FormatBytes[T int64 | uint64](size T) string { return humanize.IBytes(uint64(size)) }

// FormatTime returns a local time to the second.
func FormatTime(instant time.Time) string { return instant.Local().Format(time.DateTime) }

// Table aligns rows under a header.
type Table struct {
	writer *tabwriter.Writer
}

// NewTable starts a table. Nothing is written before Flush.
func NewTable(writer io.Writer, header ...any) *Table {
	table := &Table{writer: tabwriter.NewWriter(writer, 0, 0, 2, ' ', 0)}
	if len(header) > 0 {
		table.AddRow(header...)
	}
	return table
}

// AddRow quotes each cell, and shows an empty one as "-".
func (t *Table) AddRow(cells ...any) {
	texts := make([]string, len(cells))
	for index, cell := range cells {
		texts[index] = Quote(fmt.Sprint(cell))
		if texts[index] == "" {
			texts[index] = "-"
		}
	}
	fmt.Fprintln(t.writer, strings.Join(texts, "\t"))
}

// Flush writes the table. Like other text for people, it is printed without a check.
func (t *Table) Flush() { _ = t.writer.Flush() }
