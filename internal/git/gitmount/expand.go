package gitmount

import (
	"bytes"
	"context"
	"errors"
	"io"
	"os"
	"strings"

	"golang.org/x/sync/semaphore"
	"golang.org/x/sys/unix"
)

const (
	// placeholderName is reported inside a directory to make git list that directory again. It need not exist.
	placeholderName = "tine-placeholder"
	// maxAddedBytes bounds the paths that one expansion adds.
	maxAddedBytes          = 64 << 20
	maxIndexReaderCount    = 8
	readDirectoryBatchSize = 1024
)

// indexReadSlots bounds the expansions that hold parts of an index in memory, over all mounts.
var indexReadSlots = semaphore.NewWeighted(maxIndexReaderCount)

var errTooManyPaths = errors.New("too many paths to report")

// expansion adds to a list of changes the paths that git needs in order to draw the right conclusions.
type expansion struct {
	root       *os.File
	ctx        context.Context
	paths      []string
	addedBytes int
}

func (e *expansion) addPath(path string) error {
	e.addedBytes += len(path)
	if e.addedBytes > maxAddedBytes {
		return errTooManyPaths
	}
	e.paths = append(e.paths, path)
	return e.ctx.Err()
}

// expandChanges returns the paths to report for known changes. index is the one that git asks about, or nil if it is
// not at hand.
func (a *attachment) expandChanges(ctx context.Context, changedPaths []string, index *openIndex) ([]string, error) {
	e := &expansion{root: a.root, ctx: ctx}
	replaced := map[string]bool{}
	merged := map[string]bool{}
	for _, path := range changedPaths {
		if path == mergedSuffix || strings.HasSuffix(path, "/"+mergedSuffix) {
			prefix := strings.TrimSuffix(path, mergedSuffix)
			merged[prefix] = true
			path = prefix + placeholderName
		} else if strings.HasSuffix(path, "/") {
			replaced[path] = true
		}
		e.paths = append(e.paths, path)
	}
	if len(merged)+len(replaced) == 0 {
		return e.paths, nil
	}
	if err := indexReadSlots.Acquire(ctx, 1); err != nil {
		return nil, err
	}
	defer indexReadSlots.Release(1)
	if len(merged) > 0 {
		if err := e.addVanishedNames(merged, index); err != nil {
			return nil, err
		}
	}
	// For "dir/", git invalidates the cached listing of dir's parent only. It would go on trusting those of whatever
	// directories were at and below that name before.
	var err error
	if len(replaced) > 0 && index != nil {
		err = e.addCachedDirectories(replaced, index)
	} else {
		err = e.addExistingDirectories(replaced)
	}
	return e.paths, err
}

// listEverything returns paths that make git check every entry and every cached directory of index.
//
// The protocol's reply "/" will not do: a command that lists no untracked files, such as `git add FILE`, would save the
// new token beside the unchecked untracked cache.
func listEverything(ctx context.Context, index *openIndex) ([]string, error) {
	if err := indexReadSlots.Acquire(ctx, 1); err != nil {
		return nil, err
	}
	defer indexReadSlots.Release(1)
	e := &expansion{ctx: ctx}
	if err := e.addTopLevelNames(index); err != nil {
		return nil, err
	}
	err := e.addCachedDirectories(map[string]bool{"": true}, index)
	return e.paths, err
}

func (e *expansion) addTopLevelNames(index *openIndex) error {
	var previous string
	entries := index.NewScanner()
	for entries.Scan() {
		name := entries.Entry.Path
		if end := bytes.IndexByte(name, '/'); end >= 0 {
			name = name[:end+1]
		}
		if string(name) == previous {
			continue
		}
		previous = string(name)
		if err := e.addPath(previous); err != nil {
			return err
		}
	}
	return entries.Err()
}

func (e *expansion) addCachedDirectories(replaced map[string]bool, index *openIndex) error {
	var current []byte
	return index.VisitCachedDirectories(func(prefix []byte) error {
		if replaced[string(prefix)] {
			current = bytes.Clone(prefix)
		} else if current == nil || !bytes.HasPrefix(prefix, current) {
			return nil
		}
		return e.addPath(string(prefix) + placeholderName)
	})
}

func (e *expansion) addExistingDirectories(replaced map[string]bool) error {
	start := len(e.paths)
	for prefix := range replaced {
		if err := e.addPath(prefix + placeholderName); err != nil {
			return err
		}
	}
	for index := start; index < len(e.paths); index++ {
		if err := e.addSubdirectories(strings.TrimSuffix(e.paths[index], placeholderName)); err != nil {
			return err
		}
	}
	return nil
}

func (e *expansion) addSubdirectories(prefix string) error {
	directory, err := openBeneath(e.root, strings.TrimSuffix(prefix, "/"), unix.O_DIRECTORY)
	if isAbsent(err) {
		return nil
	} else if err != nil {
		return err
	}
	defer closeFile(directory)
	for {
		entries, err := directory.ReadDir(readDirectoryBatchSize)
		for _, entry := range entries {
			if err == nil && entry.IsDir() && entry.Name() != gitDirectoryName {
				err = e.addPath(prefix + entry.Name() + "/" + placeholderName)
			}
		}
		if errors.Is(err, io.EOF) {
			return nil
		} else if err != nil {
			return err
		}
	}
}

// addVanishedNames adds each name in a merged directory that the index tracks and the mount lacks. A file that was
// created, added and deleted leaves no other trace once the layer's log is lost.
func (e *expansion) addVanishedNames(merged map[string]bool, index *openIndex) error {
	if index == nil {
		return errors.New("the index is needed to find deleted files")
	}
	var previous []byte
	entries := index.NewScanner()
	for entries.Scan() {
		path := entries.Entry.Path
		// The parent of a merged directory is merged, so only the names up to the first that is not need a look.
		for start := 0; start < len(path) && merged[string(path[:start])]; {
			name, _, _ := bytes.Cut(path[start:], []byte("/"))
			end := start + len(name)
			isRepeated := len(previous) > end && previous[end] == '/' && bytes.HasPrefix(previous, path[:end])
			if !isRepeated {
				if err := e.addIfAbsent(string(path[:end])); err != nil {
					return err
				}
			}
			start = end + 1
		}
		previous = append(previous[:0], path...)
	}
	return entries.Err()
}

func (e *expansion) addIfAbsent(path string) error {
	file, err := openBeneath(e.root, path, unix.O_PATH)
	if err == nil {
		closeFile(file)
		return e.ctx.Err()
	}
	return errors.Join(e.addPath(path), e.addPath(path+"/"))
}
