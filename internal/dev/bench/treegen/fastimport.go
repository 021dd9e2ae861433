package treegen

import (
	"bufio"
	"fmt"
	"io"
	"io/fs"
)

// firstCommitTime is the Unix time of the first commit. Fixed times make commit ids a function of the seed.
const firstCommitTime = 1_700_000_000

// WriteFastImport writes a stream for `git fast-import`: the tree as the first commit of branch,
// and then the first commitCount commits of its History.
func (t *Tree) WriteFastImport(output io.Writer, branch string, commitCount int) error {
	// A bufio.Writer keeps its first error, which Flush returns.
	writer := bufio.NewWriterSize(output, 1<<20)
	writeCommitHeader(writer, branch, 0)
	var content []byte
	for index := range t.Packages {
		for _, file := range t.ListFiles(index) {
			content = file.AppendContent(content[:0])
			writeChange(writer, Change{Path: file.Path, Mode: file.Mode, Content: content})
		}
		if err := writer.Flush(); err != nil {
			return err
		}
	}
	history := t.NewHistory()
	for number := 1; number <= commitCount; number++ {
		writeCommitHeader(writer, branch, number)
		for _, change := range history.GenerateCommit() {
			writeChange(writer, change)
		}
	}
	return writer.Flush()
}

func writeCommitHeader(writer *bufio.Writer, branch string, number int) {
	message := fmt.Sprintf("Commit %d\n", number)
	fmt.Fprintf(writer, "commit refs/heads/%s\ncommitter Generator <generator@example.com> %d +0000\ndata %d\n%s",
		branch, firstCommitTime+60*number, len(message), message)
}

func writeChange(writer *bufio.Writer, change Change) {
	if change.Removed {
		fmt.Fprintf(writer, "D %s\n", change.Path)
		return
	}
	mode := 0o100000 | change.Mode.Perm()
	if change.Mode&fs.ModeSymlink != 0 {
		mode = 0o120000
	}
	fmt.Fprintf(writer, "M %o inline %s\ndata %d\n%s\n", uint32(mode), change.Path, len(change.Content), change.Content)
}
