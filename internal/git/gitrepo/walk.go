package gitrepo

import (
	"bytes"
	"cmp"
	"context"
	"encoding/hex"
	"fmt"

	"github.com/nuvola-labs/tine/internal/base/errcode"
	"github.com/nuvola-labs/tine/internal/format/tree"
	"github.com/nuvola-labs/tine/internal/git/gitindex"
	"github.com/nuvola-labs/tine/internal/git/gitmount"
)

// walker merges the commit's trees with the head's index, which gives the new index's entries and the worktree's
// changes at once. It reads a tree only if the head's cache tree has another ID for it or its attributes may differ,
// and never needs the head's commit in the source.
type walker struct {
	*importer
	ctx        context.Context
	previous   importState
	oldEntries *gitindex.Scanner
	newEntries *gitindex.Writer
	delta      *worktreeDelta
	// requestSize is called for each element of delta.blobs.
	requestSize func(objectID []byte)
	predictor   gitmount.StatPredictor
	// emptyTrees has the IDs of the trees with no file at any depth, and emptyTreeCount counts the paths to them.
	emptyTrees     map[string]bool
	emptyTreeCount int
}

// maxEmptyTreeCount bounds the directories that the size of the index does not bound. git itself commits none.
const maxEmptyTreeCount = 1 << 20

// position is a directory of the walk.
type position struct {
	// prefix is the path with its final slash, or empty for the root.
	prefix string
	depth  int
	// isStale says that the attributes of the files at and below it may differ from those in the head.
	isStale bool
}

// walkCommit adds the commit's entries to index, and returns its cache tree and how it differs from the head.
func (m *importer) walkCommit(
	ctx context.Context, index *gitindex.Writer, previous importState,
) (root *gitindex.Directory, delta *worktreeDelta, err error) {
	treeHex, err := m.repository.run(ctx, "", "rev-parse", "--verify", m.source.commit+"^{tree}")
	if err != nil {
		return nil, nil, err
	}
	treeID, err := hex.DecodeString(treeHex)
	if err != nil {
		return nil, nil, err
	}
	delta = &worktreeDelta{
		hashSize: m.source.format.Size, attributeFiles: map[string]treeEntry{}, ignoreFiles: map[string]treeEntry{},
	}
	w := &walker{
		importer: m, ctx: ctx, previous: previous, oldEntries: &gitindex.Scanner{}, newEntries: index, delta: delta,
		emptyTrees: map[string]bool{},
	}
	var oldRoot *gitindex.Directory
	if previous.Commit != "" {
		oldRoot, err = w.openOldIndex()
		if err != nil {
			return nil, nil, fmt.Errorf("read the head's .git/index: %w", err)
		}
	}
	delta.sizes, err = m.repository.querySizes(ctx, func(add func([]byte)) (err error) {
		w.requestSize = add
		start := position{isStale: previous.Version == unconvertedStateVersion}
		root, delta.root, err = w.walkTree(start, treeEntry{objectID: treeID}, oldRoot)
		return cmp.Or(err, w.oldEntries.Err())
	})
	if err == nil && len(delta.sizes) != len(delta.blobs) {
		err = fmt.Errorf("git cat-file gave %d sizes for %d blobs", len(delta.sizes), len(delta.blobs))
	}
	return root, delta, err
}

// openOldIndex positions oldEntries at the head's first entry, and returns the head's cache tree.
func (w *walker) openOldIndex() (*gitindex.Directory, error) {
	index, err := storedRepository{w.request.Reader, *w.request.Head}.openIndex(w.ctx)
	if err != nil {
		return nil, err
	}
	w.oldEntries = index.NewScanner()
	w.oldEntries.Scan()
	return index.ReadCacheTree()
}

// walkTree handles one directory. old is nil if the head lacks it.
func (w *walker) walkTree(
	at position, self treeEntry, old *gitindex.Directory,
) (*gitindex.Directory, *directoryDelta, error) {
	entries, err := w.readEntries(self.objectID, at.depth)
	if err != nil {
		return nil, nil, fmt.Errorf("directory %.300q: %w", at.prefix, err)
	}
	attributeFile := findEntry(entries, attributeFileName)
	at.isStale = at.isStale || !w.previous.hasAttributeFile(at.prefix+attributeFileName, attributeFile.objectID)
	node := &gitindex.Directory{Name: self.getName(), ObjectID: string(self.objectID)}
	delta := &directoryDelta{name: node.Name, isNew: old == nil, isChanged: old == nil || old.ObjectID != node.ObjectID}
	var listed []deltaFile
	for _, entry := range entries {
		isInHead := w.skipDeletedEntries(at.prefix, entry.key, delta)
		if entry.mode == gitindex.ModeTree {
			var oldChild *gitindex.Directory
			if isInHead && old != nil {
				oldChild = old.FindChild(entry.getName())
			}
			err = w.addSubtree(at, entry, oldChild, node, delta)
		} else {
			listed, err = w.addFile(at, entry, isInHead, listed)
			node.EntryCount++
		}
		if err != nil {
			return nil, nil, err
		}
	}
	w.skipDeletedEntries(at.prefix, "", delta)
	w.recordFiles(delta, listed)
	node.SortChildren()
	return node, delta, nil
}

// addFile adds an entry that is no tree to the index, and appends it to listed if the head's file may differ.
// isInHead says that oldEntries is at the same path.
func (w *walker) addFile(at position, entry treeEntry, isInHead bool, listed []deltaFile) ([]deltaFile, error) {
	added := gitindex.Entry{Path: []byte(at.prefix + entry.key), Mode: entry.mode, ObjectID: entry.objectID}
	previous := &w.oldEntries.Entry
	isSame := isInHead && previous.Mode == entry.mode && bytes.Equal(previous.ObjectID, entry.objectID)
	if isSame {
		added.Stat = previous.Stat
	}
	if isSame && w.previous.Version == unconvertedStateVersion && entry.mode != gitindex.ModeSubmodule {
		stored, err := w.request.Reader.ResolvePath(w.ctx, *w.request.Head, string(added.Path))
		if err != nil || stored == nil {
			return nil, cmp.Or(err, errcode.Corrupt.Errorf("the head lacks %q, which its git index lists", added.Path))
		}
		added.Stat = w.predictor.Predict(at.prefix, stored)
	}
	if !isSame || (at.isStale && entry.isRegular()) {
		wasConverted := added.Stat.Device == gitindex.ConvertedDevice
		slot := blobSlot{indexOffset: w.newEntries.GetOffset(), isInHead: isSame && !wasConverted}
		listed = append(listed, deltaFile{treeEntry: entry, blobSlot: slot})
	}
	if isInHead {
		w.oldEntries.Scan()
	}
	w.recordControlFile(&added)
	return listed, w.newEntries.Add(added)
}

func (w *walker) recordFiles(delta *directoryDelta, files []deltaFile) {
	delta.firstBlobIndex = len(w.delta.blobs)
	for _, file := range files {
		delta.files = appendTreeEntry(delta.files, file.treeEntry)
		if file.mode != gitindex.ModeSubmodule {
			w.delta.blobs = append(w.delta.blobs, file.blobSlot)
			w.requestSize(file.objectID)
		}
	}
	delta.files = bytes.Clone(delta.files) // This drops the spare capacity.
}

// recordControlFile notes an entry of the new index if it is a .gitattributes or a .gitignore.
func (w *walker) recordControlFile(entry *gitindex.Entry) {
	found := treeEntry{mode: entry.Mode}
	var files map[string]treeEntry
	switch name := entry.Path[bytes.LastIndexByte(entry.Path, '/')+1:]; {
	case string(name) == attributeFileName && entry.Mode != gitindex.ModeSubmodule:
		files = w.delta.attributeFiles
	case string(name) == gitindex.IgnoreFileName && found.isRegular():
		files = w.delta.ignoreFiles
	default:
		return
	}
	found.objectID = bytes.Clone(entry.ObjectID)
	files[string(entry.Path)] = found
}

// copyEntries adds the head's next count entries to the index.
func (w *walker) copyEntries(count int) error {
	for range count {
		if err := w.newEntries.Copy(w.oldEntries); err != nil {
			return err
		}
		w.recordControlFile(&w.oldEntries.Entry)
		w.oldEntries.Scan()
	}
	return nil
}

func (w *walker) readEntries(treeID []byte, depth int) ([]treeEntry, error) {
	if depth > tree.MaxDepth {
		return nil, errcode.LimitExceeded.Errorf("it is nested more than %d deep", tree.MaxDepth)
	}
	if err := w.ctx.Err(); err != nil {
		return nil, err
	}
	w.objects.repository.reportActivity()
	data, err := w.objects.readTree(treeID)
	if err != nil {
		return nil, err
	}
	return parseTree(data, w.delta.hashSize)
}

func (w *walker) addSubtree(
	at position, entry treeEntry, old, parent *gitindex.Directory, parentDelta *directoryDelta,
) error {
	if old == nil && w.emptyTrees[string(entry.objectID)] {
		return w.skipEmptyTree(entry, parentDelta)
	}
	child := old
	if old != nil && old.ObjectID == string(entry.objectID) && !at.isStale {
		if err := w.copyEntries(old.EntryCount); err != nil {
			return err
		}
	} else {
		var delta *directoryDelta
		var err error
		inner := position{prefix: at.prefix + entry.key, depth: at.depth + 1, isStale: at.isStale}
		child, delta, err = w.walkTree(inner, entry, old)
		if err != nil {
			return err
		}
		if child.EntryCount == 0 {
			w.emptyTrees[string(entry.objectID)] = true
			return w.skipEmptyTree(entry, parentDelta)
		}
		parentDelta.children = append(parentDelta.children, delta)
	}
	parent.Children = append(parent.Children, child)
	parent.EntryCount += child.EntryCount
	return nil
}

// skipEmptyTree leaves out a tree with no file, which git does not check out.
func (w *walker) skipEmptyTree(entry treeEntry, parentDelta *directoryDelta) error {
	if w.emptyTreeCount++; w.emptyTreeCount > maxEmptyTreeCount {
		return errcode.LimitExceeded.Errorf("the commit has more than %d directories with no file", maxEmptyTreeCount)
	}
	parentDelta.deletedNames = append(parentDelta.deletedNames, entry.getName())
	return nil
}

// skipDeletedEntries records as deleted the head's names in the directory that precede key, or all that remain if key
// is "". It reports whether the head's next name is key.
func (w *walker) skipDeletedEntries(prefix, key string, delta *directoryDelta) bool {
	for {
		oldKey, isInside := bytes.CutPrefix(w.oldEntries.Entry.Path, []byte(prefix))
		if !isInside || len(oldKey) == 0 {
			return false
		}
		name, _, isDirectory := bytes.Cut(oldKey, []byte("/"))
		if isDirectory {
			oldKey = oldKey[:len(name)+1]
		}
		if key != "" && string(oldKey) >= key {
			return string(oldKey) == key
		}
		if count := len(delta.deletedNames); count == 0 || delta.deletedNames[count-1] != string(name) {
			delta.deletedNames = append(delta.deletedNames, string(name))
		}
		w.oldEntries.Scan()
	}
}
