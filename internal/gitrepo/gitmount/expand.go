package gitmount

import (
	"bytes"
	"context"
	"errors"
	"io"
	"strings"

	"golang.org/x/sync/semaphore"
	"golang.org/x/sys/unix"
)

const (
	// placeholderName is reported inside a directory to make git list that directory again. It need not exist.
	placeholderName = "tine-placeholder"
	// maxAddedBytes bounds the paths that one expansion adds.
	maxAddedBytes          = 4 << 20
	readDirectoryBatchSize = 1024
)

// indexReadSlots bounds the expansions that hold parts of an index in memory, over all mounts.
var indexReadSlots = semaphore.NewWeighted(8)

var errTooManyPaths = errors.New("too many paths to report")

// expansion adds to a list of changes the paths that git needs in order to draw the right conclusions.
type expansion struct {
	*attachment
	ctx        context.Context
	paths      []string
	addedBytes int
}

func (e *expansion) addPath(path string) error {
	if e.addedBytes += len(path); e.addedBytes > maxAddedBytes {
		return errTooManyPaths
	}
	e.paths = append(e.paths, path)
	return e.ctx.Err()
}

// expandChanges returns the reply for known changes. index is the one that git asks about, or nil if it is not at hand.
func (a *attachment) expandChanges(ctx context.Context, changes changeList, index *openIndex) (reply, error) {
	e := &expansion{attachment: a, ctx: ctx}
	replaced, merged := map[string]bool{}, map[string]bool{}
	for _, path := range changes.paths {
		if path == mergedSuffix || strings.HasSuffix(path, "/"+mergedSuffix) {
			prefix := strings.TrimSuffix(path, mergedSuffix)
			merged[prefix], path = true, prefix+placeholderName
		} else if strings.HasSuffix(path, "/") {
			replaced[path] = true
		}
		e.paths = append(e.paths, path)
	}
	if len(merged)+len(replaced) > 0 {
		if err := indexReadSlots.Acquire(ctx, 1); err != nil {
			return reply{}, err
		}
		defer indexReadSlots.Release(1)
	}
	if len(merged) > 0 {
		if err := e.addVanishedNames(merged, index); err != nil {
			return reply{}, err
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
	return reply{token: changes.nextToken, paths: e.paths, resetsUntrackedCache: err != nil}, ctx.Err()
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
			if isRepeated := len(previous) > end && previous[end] == '/' && bytes.HasPrefix(previous, path[:end]); !isRepeated {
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
