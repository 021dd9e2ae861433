package patch

import (
	"bytes"
	"context"
	"errors"
	"slices"

	"golang.org/x/sync/errgroup"

	"github.com/nuvola-labs/tine/internal/base/errcode"
	"github.com/nuvola-labs/tine/internal/format/tree"
	"github.com/nuvola-labs/tine/internal/snapshot"
)

const (
	// maxMeasuredBytes bounds the content that one call of Measure reads.
	maxMeasuredBytes = 64 << 20
	// measureConcurrency overlaps the reads of files that are not cached.
	measureConcurrency = 8
)

// Stat is the size of one file's patch.
type Stat struct {
	AddedLineCount, DeletedLineCount uint64
	IsBinary                         bool
	OldSize, NewSize                 uint64
}

type measuredFile struct {
	path          string
	before, after blob
	stat          Stat
}

// Measure returns, by path, a Stat for each file and symlink outside of a .git among the first changeCount of changes.
// It stops early, after at least one change, if the files are large.
func Measure(
	ctx context.Context, reader *snapshot.Reader, oldRoot, newRoot tree.Entry, changes []snapshot.PathChange,
) (stats map[string]Stat, changeCount int, err error) {
	var files []measuredFile
	var byteCount uint64
	for ; changeCount < len(changes) && byteCount < maxMeasuredBytes; changeCount++ {
		path := changes[changeCount].Path
		if isInGitDirectory(path) {
			continue
		}
		difference, err := reader.ComparePath(ctx, oldRoot, newRoot, path)
		if err != nil {
			return nil, 0, err
		}
		file := measuredFile{path: path, before: getBlob(difference.Old), after: getBlob(difference.New)}
		file.stat = Stat{OldSize: file.before.content.Size, NewSize: file.after.content.Size}
		if file.before.exists() || file.after.exists() {
			files = append(files, file)
			byteCount += min(file.stat.OldSize, MaxTextSize) + min(file.stat.NewSize, MaxTextSize)
		}
	}
	group, ctx := errgroup.WithContext(ctx)
	// Neighboring files share their frames and attributes, so each goroutine takes a range.
	for part := range slices.Chunk(files, len(files)/measureConcurrency+1) {
		group.Go(func() (err error) {
			w := newWriter(ctx, reader, oldRoot, newRoot)
			for index := 0; index < len(part) && err == nil; index++ {
				file := &part[index]
				err = w.addLineCounts(&file.stat, file.path, file.before, file.after)
			}
			return err
		})
	}
	err = group.Wait()
	stats = make(map[string]Stat, len(files))
	for _, file := range files {
		stats[file.path] = file.stat
	}
	return stats, changeCount, err
}

// addLineCounts adds to stat what writeDifference would write.
func (w *writer) addLineCounts(stat *Stat, path string, before, after blob) error {
	if changesType(before, after) {
		err := errors.Join(w.addLineCounts(stat, path, before, blob{}), w.addLineCounts(stat, path, blob{}, after))
		if stat.IsBinary {
			stat.AddedLineCount, stat.DeletedLineCount = 0, 0
		}
		return err
	}
	if before.hasSameContent(after) {
		return nil
	}
	if max(before.content.Size, after.content.Size) > MaxTextSize {
		stat.IsBinary = true
		return nil
	}
	oldFile, newFile, err := w.inspectChange(path, before, after)
	if errors.Is(err, errcode.Unsupported) { // Its encoding has no lines that a patch could carry.
		stat.IsBinary = true
		return nil
	} else if err != nil {
		return err
	}
	if isBinaryChange(oldFile, newFile) {
		stat.IsBinary = true
		return nil
	}
	unified, err := compareLines(w.ctx, oldFile.text, newFile.text)
	_, hunks, _ := bytes.Cut(unified, []byte("\n@@"))
	stat.AddedLineCount += uint64(bytes.Count(hunks, []byte("\n+")))
	stat.DeletedLineCount += uint64(bytes.Count(hunks, []byte("\n-")))
	return err
}
