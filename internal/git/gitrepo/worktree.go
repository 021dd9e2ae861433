package gitrepo

import (
	"context"
	"encoding/hex"
	"errors"
	"io"
	"os"
	"slices"
	"time"

	"github.com/nuvola-labs/tine/internal/base/errcode"
	"github.com/nuvola-labs/tine/internal/format/tree"
	"github.com/nuvola-labs/tine/internal/git/gitindex"
	"github.com/nuvola-labs/tine/internal/git/gitmount"
	"github.com/nuvola-labs/tine/internal/snapshot"
)

// checkout turns a delta into the changes of a snapshot, and gives each file's index entry its stat data once the
// build has hashed that file.
type checkout struct {
	*importer
	delta  *worktreeDelta
	treeID string
	*conversions
	index     *gitindex.Writer
	predictor gitmount.StatPredictor
}

// prepare finds and converts the changed files, and returns the change of the index, which c.index writes at indexPath.
func (c *checkout) prepare(ctx context.Context, previous importState, indexPath string) (snapshot.Change, error) {
	root, delta, err := c.walkCommit(ctx, c.index, previous)
	if err != nil {
		return snapshot.Change{}, err
	}
	c.delta = delta
	c.treeID = hex.EncodeToString([]byte(root.ObjectID))
	c.conversions, err = c.convertFiles(ctx, delta)
	if err != nil {
		return snapshot.Change{}, err
	}
	c.prune("", delta.root)
	index := c.newFile("index", "")
	index.ModTime = tree.NewTimestamp(time.Now())
	caches := gitindex.Caches{Root: root, IgnoreFileIDs: c.ignoreFileIDs, Token: formatToken(c.source.commit)}
	index.Size, err = c.index.WriteExtensions(caches)
	index.Open = func() (snapshot.Content, error) {
		if err := c.index.WriteChecksum(); err != nil {
			return nil, err
		}
		return os.Open(indexPath)
	}
	return index, err
}

func (c *checkout) isWritten(prefix string, file deltaFile) bool {
	return !file.isInHead || c.outputPaths[prefix+file.key] != ""
}

// prune removes the directories below directory in which nothing is written, and reports whether it is one too.
func (c *checkout) prune(prefix string, directory *directoryDelta) (isUnchanged bool) {
	directory.children = slices.DeleteFunc(directory.children, func(child *directoryDelta) bool {
		return c.prune(prefix+child.name+"/", child)
	})
	isWritten := func(file deltaFile) bool { return c.isWritten(prefix, file) }
	return !directory.isChanged && len(directory.children) == 0 &&
		!slices.ContainsFunc(c.delta.listFiles(directory), isWritten)
}

// convertDirectory returns the change for a directory of the worktree, with extra added to its entries.
func (c *checkout) convertDirectory(
	prefix string, directory *directoryDelta, extra ...snapshot.Change,
) snapshot.Change {
	change := c.newDirectory(directory.name)
	if directory.isNew {
		change.Origin.Kind = snapshot.FromNothing
	}
	change.List = func() ([]snapshot.Change, error) {
		files := c.delta.listFiles(directory)
		changes := append(make([]snapshot.Change, 0, len(extra)+len(files)+len(directory.children)), extra...)
		blobs := &blobOpener{objects: c.objects}
		for _, file := range files {
			if !c.isWritten(prefix, file) {
				continue
			}
			converted, err := c.convertFile(prefix, file, blobs)
			if err != nil {
				return nil, err
			}
			changes = append(changes, converted)
		}
		for _, child := range directory.children {
			changes = append(changes, c.convertDirectory(prefix+child.name+"/", child))
		}
		return appendDeletions(changes, directory.deletedNames), nil
	}
	return change
}

func (c *checkout) convertFile(prefix string, file deltaFile, blobs *blobOpener) (change snapshot.Change, err error) {
	if file.mode == gitindex.ModeSubmodule {
		change = c.newDirectory(file.key)
		change.Origin.Kind = snapshot.FromNothing
		return change, nil
	}
	device := uint32(gitindex.PortableDevice)
	if outputPath, isConverted := c.outputPaths[prefix+file.key]; isConverted {
		device = gitindex.ConvertedDevice
		change, err = c.newOutputFile(file.key, outputPath)
	} else {
		change = snapshot.Change{Name: file.key, Type: tree.File, ModTime: c.modTime, Size: file.size}
		change.Open = blobs.addBlob(file.objectID, file.size)
	}
	change.Mode = file.mode & 0o777
	if file.mode == gitindex.ModeSymlink {
		change.Type = tree.Symlink
		change.Mode = 0o777
		change.Open = checkSymlinkTarget(prefix+file.key, change.Size, change.Open)
	}
	change.ReportEntry = func(entry *tree.Entry) error {
		stat := c.predictor.Predict(prefix, entry)
		stat.Device = device
		return c.index.SetStat(file.indexOffset, stat, file.mode)
	}
	return change, err
}

// checkSymlinkTarget returns open, which then fails for a target with a NUL byte. No filesystem can return that one.
func checkSymlinkTarget(
	path string, size int64, open func() (snapshot.Content, error),
) func() (snapshot.Content, error) {
	return func() (snapshot.Content, error) {
		content, err := open()
		if err != nil {
			return nil, err
		}
		target, err := io.ReadAll(io.NewSectionReader(content, 0, min(size, tree.MaxSymlinkLength)))
		if err == nil && slices.Contains(target, 0) {
			err = errcode.InvalidArgument.Errorf("the target of symlink %.300q has a NUL byte", path)
		}
		if err != nil {
			return nil, errors.Join(err, content.Close())
		}
		return content, nil
	}
}

// appendDeletions deletes each of names that changes does not mention.
func appendDeletions(changes []snapshot.Change, names []string) []snapshot.Change {
	if len(names) == 0 {
		return changes
	}
	isListed := make(map[string]bool, len(changes))
	for index := range changes {
		isListed[changes[index].Name] = true
	}
	for _, name := range names {
		if !isListed[name] {
			changes = append(changes, snapshot.Change{Name: name, Deleted: true})
			isListed[name] = true
		}
	}
	return changes
}

func (m *importer) newDirectory(name string, children ...snapshot.Change) snapshot.Change {
	return snapshot.Change{
		Name: name, Type: tree.Directory, Mode: 0o755, ModTime: m.modTime,
		List: func() ([]snapshot.Change, error) { return children, nil },
	}
}

func (m *importer) newFile(name string, content string) snapshot.Change {
	return snapshot.Change{
		Name:    name,
		Type:    tree.File,
		Mode:    0o644,
		ModTime: m.modTime,
		Size:    int64(len(content)),
		Open:    snapshot.OpenBytes([]byte(content)),
	}
}

// newOutputFile returns a file whose content git wrote at path.
func (m *importer) newOutputFile(name, path string) (snapshot.Change, error) {
	file, size, err := m.repository.openOutput(path)
	if err != nil {
		return snapshot.Change{}, err
	}
	change := m.newFile(name, "")
	change.Size = size
	change.Open = func() (snapshot.Content, error) {
		file, _, err := m.repository.openOutput(path)
		return file, err
	}
	return change, file.Close()
}
