package gitrepo

import (
	"bytes"
	"context"
	"encoding/hex"
	"errors"
	"fmt"
	"os"

	"github.com/nuvola-labs/tine/internal/errcode"
	"github.com/nuvola-labs/tine/internal/gitrepo/gitindex"
	"github.com/nuvola-labs/tine/internal/tree"
)

// worktreeDelta is how the commit's files differ from the head's.
type worktreeDelta struct {
	root *directoryDelta
	// sizes has one element per changed blob.
	sizes []int64
}

type directoryDelta struct {
	name  string
	isNew bool
	// files holds the changed files, symlinks and submodules, in a tree object's encoding: 40 bytes each.
	files []byte
	// firstSizeIndex is where the sizes of those blobs start.
	firstSizeIndex int
	// deletedNames may include a name that files or children use for an entry of another type.
	deletedNames []string
	children     []*directoryDelta
}

// walker merges the commit's trees with the head's index, which gives the new index and the worktree's changes at once.
// It reads a tree only if the head's cache tree has another ID for it, and never needs the head's commit in the source.
type walker struct {
	ctx         context.Context
	objects     *objectPool
	hashSize    int
	oldEntries  *gitindex.Scanner
	newEntries  *gitindex.Writer
	requestSize func(objectID []byte)
	sizeCount   int
}

// writeIndex creates the commit's index at path. hasIndex says that the head has the index of an earlier import.
func (m *importer) writeIndex(ctx context.Context, path string, hasIndex bool) (_ *worktreeDelta, err error) {
	treeHex, err := m.repository.run(ctx, "", "rev-parse", "--verify", m.source.commit+"^{tree}")
	if err != nil {
		return nil, err
	}
	treeID, err := hex.DecodeString(treeHex)
	if err != nil {
		return nil, err
	}
	w := &walker{ctx: ctx, objects: m.objects, hashSize: m.source.format.Size, oldEntries: &gitindex.Scanner{}}
	var oldRoot *gitindex.Directory
	if hasIndex {
		var oldIndex *gitindex.File
		content, err := m.openHeadFile(ctx, ".git/index")
		if err == nil {
			oldIndex, err = gitindex.Open(content, content.Size())
		}
		if err == nil {
			oldRoot, err = oldIndex.ReadCacheTree()
		}
		if err != nil {
			return nil, fmt.Errorf("read the head's .git/index: %w", err)
		}
		w.oldEntries = oldIndex.NewScanner()
		w.oldEntries.Scan()
	}
	file, err := os.OpenFile(path, os.O_RDWR|os.O_CREATE|os.O_EXCL, 0o600)
	if err != nil {
		return nil, err
	}
	defer func() { err = errors.Join(err, file.Close()) }()
	w.newEntries = gitindex.NewWriter(file, m.source.format)
	delta := &worktreeDelta{}
	delta.sizes, err = m.repository.querySizes(ctx, func(add func([]byte)) (err error) {
		w.requestSize = add
		var root *gitindex.Directory
		if root, delta.root, err = w.walkTree("", treeEntry{objectID: treeID}, oldRoot, 0); err != nil {
			return err
		}
		return errors.Join(w.newEntries.Finish(root, m.getToken()), w.oldEntries.Err())
	})
	if err == nil && len(delta.sizes) != w.sizeCount {
		err = fmt.Errorf("git cat-file gave %d sizes for %d blobs", len(delta.sizes), w.sizeCount)
	}
	return delta, err
}

// walkTree handles the directory whose path, with its final slash, is prefix. old is nil if the head lacks it.
func (w *walker) walkTree(prefix string, self treeEntry, old *gitindex.Directory, depth int) (*gitindex.Directory, *directoryDelta, error) {
	entries, err := w.readEntries(self.objectID, depth)
	if err != nil {
		return nil, nil, fmt.Errorf("directory %.300q: %w", prefix, err)
	}
	node := &gitindex.Directory{Name: self.getName(), ObjectID: string(self.objectID)}
	delta := &directoryDelta{name: node.Name, isNew: old == nil}
	var changedBlobs [][]byte
	for _, entry := range entries {
		isInHead := w.skipDeletedEntries(prefix, entry.key, delta)
		if entry.mode == gitindex.ModeTree {
			var oldChild *gitindex.Directory
			if isInHead && old != nil {
				oldChild = old.FindChild(entry.getName())
			}
			if err := w.addSubtree(prefix, entry, oldChild, node, delta, depth); err != nil {
				return nil, nil, err
			}
			continue
		}
		if previous := &w.oldEntries.Entry; !isInHead || previous.Mode != entry.mode || !bytes.Equal(previous.ObjectID, entry.objectID) {
			if delta.files = appendTreeEntry(delta.files, entry); entry.mode != gitindex.ModeSubmodule {
				changedBlobs = append(changedBlobs, entry.objectID)
			}
		}
		if isInHead {
			w.oldEntries.Scan()
		}
		if err := w.newEntries.Add(gitindex.Entry{Path: []byte(prefix + entry.key), Mode: entry.mode, ObjectID: entry.objectID}); err != nil {
			return nil, nil, err
		}
		node.EntryCount++
	}
	w.skipDeletedEntries(prefix, "", delta)
	delta.firstSizeIndex, delta.files = w.sizeCount, bytes.Clone(delta.files)
	for _, objectID := range changedBlobs {
		w.requestSize(objectID)
	}
	w.sizeCount += len(changedBlobs)
	node.SortChildren()
	return node, delta, nil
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
	return parseTree(data, w.hashSize)
}

func (w *walker) addSubtree(prefix string, entry treeEntry, old, parent *gitindex.Directory, parentDelta *directoryDelta, depth int) error {
	child := old
	if old != nil && old.ObjectID == string(entry.objectID) {
		if err := w.newEntries.Copy(w.oldEntries, old.EntryCount); err != nil {
			return err
		}
	} else {
		var delta *directoryDelta
		var err error
		if child, delta, err = w.walkTree(prefix+entry.key, entry, old, depth+1); err != nil {
			return err
		}
		if child.EntryCount == 0 { // git does not check out an empty tree.
			parentDelta.deletedNames = append(parentDelta.deletedNames, entry.getName())
			return nil
		}
		parentDelta.children = append(parentDelta.children, delta)
	}
	parent.Children = append(parent.Children, child)
	parent.EntryCount += child.EntryCount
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
