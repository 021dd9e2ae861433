package traffic

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path"

	"golang.org/x/sys/unix"

	"github.com/nuvola-labs/tine/test/fault/history"
)

// temporarySuffix names the file that is renamed over a replaced one.
const temporarySuffix = ".new"

// useMount calls use with the overlay at mountPath. While a daemon rebuilds its mounts, that path is a plain directory.
func useMount(mountPath string, use func(root *os.Root) error) error {
	root, err := os.OpenRoot(mountPath)
	if err != nil {
		return err
	}
	defer func() { _ = root.Close() }() // It is a directory.
	directory, err := root.Open(".")
	if err != nil {
		return err
	}
	var filesystem unix.Statfs_t
	if err := errors.Join(unix.Fstatfs(int(directory.Fd()), &filesystem), directory.Close()); err != nil {
		return err
	}
	if filesystem.Type != unix.OVERLAYFS_SUPER_MAGIC {
		return fmt.Errorf("%s is not mounted", mountPath)
	}
	return use(root)
}

// fileChange removes path if content is nil.
type fileChange struct {
	path       string
	content    []byte
	isReplaced bool
}

func (c fileChange) describe(files history.Files) {
	files[c.path] = ""
	if c.content != nil {
		files[c.path] = history.HashContent(c.content)
	}
	if c.isReplaced {
		files[c.path+temporarySuffix] = ""
	}
}

func (c fileChange) apply(root *os.Root, isSynced bool) (err error) {
	if err := root.MkdirAll(path.Dir(c.path), 0o755); err != nil {
		return err
	}
	switch {
	case c.content == nil:
		// A job that finds nothing to remove goes on, as `rm -f` does.
		err = root.Remove(c.path)
		if errors.Is(err, fs.ErrNotExist) {
			err = nil
		}
	case c.isReplaced:
		err = writeFile(root, c.path+temporarySuffix, c.content, isSynced)
		if err == nil {
			err = root.Rename(c.path+temporarySuffix, c.path)
		}
	default:
		err = writeFile(root, c.path, c.content, isSynced)
	}
	if err != nil || !isSynced {
		return err
	}
	// Each ancestor may be new.
	for parent := path.Dir(c.path); err == nil; parent = path.Dir(parent) {
		err = syncDirectory(root, parent)
		if parent == "." {
			break
		}
	}
	return err
}

func syncDirectory(root *os.Root, name string) error {
	directory, err := root.Open(name)
	if err != nil {
		return err
	}
	return errors.Join(directory.Sync(), directory.Close())
}

func writeFile(root *os.Root, name string, content []byte, isSynced bool) error {
	file, err := root.OpenFile(name, os.O_WRONLY|os.O_CREATE|os.O_TRUNC, 0o644)
	if err != nil {
		return err
	}
	_, err = file.Write(content)
	if err == nil && isSynced {
		err = file.Sync()
	}
	return errors.Join(err, file.Close())
}

// findStagingDirectory returns the directory that a restore's lock names, if that exists.
func findStagingDirectory(root *os.Root, lockName string) (name string, isFound bool) {
	name, err := root.Readlink(lockName)
	if err != nil {
		return "", false
	}
	info, err := root.Lstat(name)
	return name, err == nil && info.IsDir()
}

func scanMount(mountPath string) *history.Result {
	files := history.Files{}
	err := useMount(mountPath, func(root *os.Root) error {
		return fs.WalkDir(root.FS(), ".", func(name string, entry fs.DirEntry, err error) error {
			if err != nil || entry.IsDir() {
				return err
			}
			if entry.Type() == fs.ModeSymlink && (path.Ext(name) == ".lock" || path.Base(name) == "commondir") {
				if stagingName, isLock := findStagingDirectory(root, name); isLock {
					files[stagingName+"/"+name] = "lock"
					return nil
				}
			}
			content, err := root.ReadFile(name)
			files[name] = history.HashContent(content)
			if name == secondLinkPath && isPairLinked(root) {
				files[name] = history.LinkPrefix + files[name]
			}
			if errors.Is(err, fs.ErrNotExist) {
				files[name] = "listed but absent"
				err = nil
			}
			return err
		})
	})
	if err != nil {
		return history.NewFileResult(err)
	}
	return &history.Result{Files: files}
}

func applyChanges(mountPath string, changes []change, isSynced bool) *history.Result {
	return history.NewFileResult(useMount(mountPath, func(root *os.Root) error {
		for _, change := range changes {
			if err := change.apply(root, isSynced); err != nil {
				return err
			}
		}
		return nil
	}))
}
