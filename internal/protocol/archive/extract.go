// Package archive copies a directory tree through a tar stream, with what a snapshot keeps of it: types, modes,
// mtimes and hard links.
package archive

import (
	"archive/tar"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strings"

	"golang.org/x/sys/unix"

	"github.com/nuvola-labs/tine/internal/base/errcode"
)

const (
	// memberBytes is what a member counts toward the limit besides its content.
	memberBytes = 4096
	// maxMemberBytes exceeds every limit, and keeps a sum of sizes from overflowing.
	maxMemberBytes = 1 << 50
	// maxDirectoryNameBytes bounds the memory for the directories, whose modes are set last.
	maxDirectoryNameBytes = 256 << 20
	modeMask              = fs.ModePerm | fs.ModeSetuid | fs.ModeSetgid | fs.ModeSticky
)

// Extract writes the members of an untrusted archive into the directory of root, and nowhere else.
// It first passes the size of each to reserve, whose error ends it.
func Extract(root *os.Root, input io.Reader, reserve func(byteCount int64) error) error {
	reader := tar.NewReader(io.MultiReader(input, truncationReader{}))
	var directories []*tar.Header
	directoryNameBytes := 0
	for {
		header, err := reader.Next()
		if errors.Is(err, io.EOF) {
			return finishDirectories(root, directories)
		} else if err != nil {
			return classifyError("read the tar archive", err)
		}
		if directoryNameBytes > maxDirectoryNameBytes {
			return errcode.LimitExceeded.Errorf("the archive's directories exceed %d bytes", maxDirectoryNameBytes)
		}
		if err := reserve(min(max(header.Size, 0), maxMemberBytes) + memberBytes); err != nil {
			return fmt.Errorf("extract %.200q: %w", header.Name, err)
		}
		if err := extractMember(root, header, reader); err != nil {
			return classifyError(fmt.Sprintf("extract %.200q", header.Name), err)
		}
		if header.Typeflag == tar.TypeDir {
			directories = append(directories, &tar.Header{
				Name: strings.Clone(header.Name), Mode: header.Mode, ModTime: header.ModTime,
			})
			directoryNameBytes += len(header.Name) + 256 // The rest is the size of a header.
		}
	}
}

// truncationReader follows the input. Package tar accepts an archive that ends between two members, but reads no
// further than the two zero blocks that end a complete one.
type truncationReader struct{}

func (truncationReader) Read([]byte) (int, error) { return 0, io.ErrUnexpectedEOF }

// classifyError takes an error with no class, such as a malformed header or a path that escapes, for bad input.
func classifyError(action string, err error) error {
	code := errcode.Classify(err)
	if code == errcode.Internal || code == errcode.AlreadyExists || code == errcode.NotFound {
		code = errcode.InvalidArgument
	}
	return code.Errorf("%s: %w", action, err)
}

func extractMember(root *os.Root, header *tar.Header, content io.Reader) error {
	if header.Typeflag == tar.TypeXGlobalHeader {
		return nil // `git archive` writes one.
	}
	name := filepath.Clean(header.Name)
	if !filepath.IsLocal(name) {
		return errors.New("the path leaves the archive's root")
	}
	if err := root.MkdirAll(filepath.Dir(name), 0o755); err != nil {
		return err
	}
	var err error
	switch header.Typeflag {
	case tar.TypeDir:
		return root.MkdirAll(name, 0o700)
	case tar.TypeLink:
		return root.Link(header.Linkname, name)
	case tar.TypeSymlink:
		err = root.Symlink(header.Linkname, name)
	case tar.TypeReg, tar.TypeGNUSparse:
		err = writeFile(root, name, header, content)
	default:
		err = fmt.Errorf("type %q is not a file, a directory or a link", header.Typeflag)
	}
	if err != nil {
		return err
	}
	return setModTime(root, name, header)
}

func writeFile(root *os.Root, name string, header *tar.Header, content io.Reader) error {
	file, err := root.OpenFile(name, os.O_WRONLY|os.O_CREATE|os.O_EXCL, 0o600)
	if err != nil {
		return err
	}
	_, err = io.Copy(file, content)
	return errors.Join(err, file.Chmod(header.FileInfo().Mode()&modeMask), file.Close())
}

// setModTime follows no symlink at name, unlike os.Root.Chtimes.
func setModTime(root *os.Root, name string, header *tar.Header) error {
	parent, err := root.Open(filepath.Dir(name))
	if err != nil {
		return err
	}
	defer func() { _ = parent.Close() }() // It was opened read-only.
	modTime := unix.Timespec{Sec: header.ModTime.Unix(), Nsec: int64(header.ModTime.Nanosecond())}
	times := []unix.Timespec{modTime, modTime}
	return unix.UtimesNanoAt(int(parent.Fd()), filepath.Base(name), times, unix.AT_SYMLINK_NOFOLLOW)
}

// finishDirectories comes last, since a new entry changes its directory's mtime and needs the right to write there.
func finishDirectories(root *os.Root, directories []*tar.Header) error {
	for _, header := range slices.Backward(directories) {
		name := filepath.Clean(header.Name)
		err := setModTime(root, name, header)
		if err := errors.Join(err, root.Chmod(name, header.FileInfo().Mode()&modeMask)); err != nil {
			return classifyError(fmt.Sprintf("extract %.200q", name), err)
		}
	}
	return nil
}
