package archive

import (
	"archive/tar"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"syscall"

	"github.com/nuvola-labs/tine/internal/base/errcode"
)

type fileID struct{ device, inode uint64 }

// Write writes the tree at directory to output. It passes each socket, FIFO and device to skip instead, and does not
// open what isExcluded selects.
func Write(
	output io.Writer, directory string, isExcluded func(name string, isDirectory bool) bool, skip func(name string),
) error {
	directory, err := filepath.EvalSymlinks(directory)
	if err != nil {
		return err
	}
	writer := tar.NewWriter(output)
	firstNames := map[fileID]string{}
	err = filepath.WalkDir(directory, func(path string, entry fs.DirEntry, err error) error {
		if err != nil {
			return err
		}
		name, _ := filepath.Rel(directory, path) // path is below directory.
		if name == "." && !entry.IsDir() {
			return errcode.InvalidArgument.Errorf("%q is not a directory", directory)
		}
		if name != "." && isExcluded(name, entry.IsDir()) {
			if entry.IsDir() {
				return fs.SkipDir
			}
			return nil
		}
		if entry.Type()&^(fs.ModeDir|fs.ModeSymlink) != 0 {
			skip(name)
			return nil
		}
		info, err := os.Lstat(path)
		if err != nil {
			return err
		}
		header, err := newHeader(path, name, info, firstNames)
		if err != nil {
			return err
		}
		return writeMember(writer, header, path, info)
	})
	if err != nil {
		return err
	}
	return writer.Close()
}

// newHeader adds the first name of each hard link to firstNames, and describes the others as links to it.
func newHeader(path, name string, info fs.FileInfo, firstNames map[fileID]string) (header *tar.Header, err error) {
	status := info.Sys().(*syscall.Stat_t)
	header = &tar.Header{Format: tar.FormatPAX, Name: name, Mode: int64(status.Mode & 0o7777), ModTime: info.ModTime()}
	id := fileID{status.Dev, status.Ino}
	switch {
	case info.IsDir():
		header.Typeflag = tar.TypeDir
		return header, nil
	case firstNames[id] != "":
		header.Typeflag = tar.TypeLink
		header.Linkname = firstNames[id]
	case info.Mode().IsRegular():
		header.Typeflag = tar.TypeReg
		header.Size = info.Size()
	default:
		header.Typeflag = tar.TypeSymlink
		header.Linkname, err = os.Readlink(path)
	}
	if status.Nlink > 1 && firstNames[id] == "" {
		firstNames[id] = name
	}
	return header, err
}

// writeMember fails if the file at path has changed since info, from which header was made.
func writeMember(writer *tar.Writer, header *tar.Header, path string, info fs.FileInfo) error {
	if err := writer.WriteHeader(header); err != nil || header.Typeflag != tar.TypeReg {
		return err
	}
	file, err := os.Open(path)
	if err != nil {
		return err
	}
	defer func() { _ = file.Close() }() // It was opened read-only.
	count, err := io.Copy(writer, file)
	var current fs.FileInfo
	if err == nil {
		current, err = file.Stat()
	}
	if errors.Is(err, tar.ErrWriteTooLong) || (err == nil && (count != header.Size || !isSameVersion(info, current))) {
		return errcode.FailedPrecondition.Errorf("%q changed while it was read", path)
	} else if err != nil {
		return fmt.Errorf("archive %q: %w", path, err)
	}
	return nil
}

func isSameVersion(before, after fs.FileInfo) bool {
	return os.SameFile(before, after) && before.ModTime().Equal(after.ModTime()) &&
		before.Sys().(*syscall.Stat_t).Ctim == after.Sys().(*syscall.Stat_t).Ctim
}
