package storage

import (
	"archive/tar"
	"bytes"
	"crypto/sha256"
	"errors"
	"fmt"
	"hash"
	"io"
	"slices"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/nuvola-labs/tine/internal/base/errcode"
	"github.com/nuvola-labs/tine/internal/base/lazyregexp"
)

// An archive carries a state as a snapshot or a backup. It is a tar stream: an empty file that names the format,
// the files of a Pebble checkpoint, and a file with the SHA-256 of their names, sizes and contents.
const (
	archiveFormatName   = "tine-state-archive-1"
	archiveChecksumName = "SHA256"
	copyBufferBytes     = 1 << 20
	// writebackBytes spreads the writing of a large file, so that its final sync does not stall the log's.
	writebackBytes = 1 << 20
)

var checkpointFilePattern = lazyregexp.New(`^[0-9A-Za-z][0-9A-Za-z._-]{0,99}$`)

// WriteArchive writes a consistent copy of everything committed before the call. Commits continue meanwhile.
// A corrupt table fails the call before the checksum is written, and ends the directory's Health.
func (s *State) WriteArchive(writer io.Writer) (err error) {
	d := s.directory
	checkpoint, err := s.createCheckpoint()
	if err != nil {
		return fmt.Errorf("create a checkpoint: %w", err)
	}
	defer func() { err = errors.Join(err, d.fs.RemoveAll(d.join(checkpoint))) }()
	names, err := d.fs.List(d.join(checkpoint))
	if err != nil {
		return err
	}
	slices.Sort(names)
	archive := tar.NewWriter(writer)
	checksum := sha256.New()
	buffer := make([]byte, copyBufferBytes)
	if err := archive.WriteHeader(&tar.Header{Name: archiveFormatName, Mode: 0o600}); err != nil {
		return err
	}
	for _, name := range names {
		if err := archiveFile(archive, checksum, buffer, d.fs, d.join(checkpoint, name)); err != nil {
			return fmt.Errorf("archive %s: %w", name, err)
		}
		if err := d.validateFile(checkpoint, name); err != nil {
			if errors.Is(err, errcode.Corrupt) {
				d.fail(err)
			}
			return err
		}
	}
	if err := archive.WriteHeader(&tar.Header{Name: archiveChecksumName, Mode: 0o600, Size: sha256.Size}); err != nil {
		return err
	}
	if _, err := archive.Write(checksum.Sum(nil)); err != nil {
		return err
	}
	return archive.Flush()
}

func archiveFile(archive *tar.Writer, checksum hash.Hash, buffer []byte, fs vfs.FS, path string) (err error) {
	file, err := fs.Open(path, vfs.SequentialReadsOption)
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, file.Close()) }()
	info, err := file.Stat()
	if err != nil {
		return err
	}
	header := &tar.Header{Name: fs.PathBase(path), Mode: 0o600, Size: info.Size()}
	if err := archive.WriteHeader(header); err != nil {
		return err
	}
	return copyContents(archive, file, header, checksum, buffer)
}

func copyContents(
	destination io.Writer, source io.Reader, header *tar.Header, checksum hash.Hash, buffer []byte,
) error {
	checksum.Write(fmt.Appendf(nil, "%s %d\n", header.Name, header.Size))
	// The checksum comes first because a vfs.File may modify the buffer that it writes.
	_, err := io.CopyBuffer(io.MultiWriter(checksum, destination), io.LimitReader(source, header.Size), buffer)
	return err
}

// ReadArchive stores and verifies an archive, and returns its state, not yet installed. It reads nothing past the
// checksum.
func (d *Directory) ReadArchive(reader io.Reader) (state *State, err error) {
	name := generateStateName()
	err = d.createPath(d.join(name))
	if err == nil {
		input := &failureRecorder{reader: reader}
		if err = d.extractArchive(tar.NewReader(input), name); err != nil && input.failure != nil {
			err = fmt.Errorf("read the archive: %w", input.failure)
		}
	}
	if err == nil {
		state, err = d.openState(name)
	}
	if err != nil {
		return nil, errors.Join(err, d.fs.RemoveAll(d.join(name)))
	}
	return state, nil
}

// failureRecorder keeps an errcode.Unavailable of reader, which must not pass for a truncated archive.
type failureRecorder struct {
	reader  io.Reader
	failure error
}

func (r *failureRecorder) Read(buffer []byte) (int, error) {
	count, err := r.reader.Read(buffer)
	if errors.Is(err, errcode.Unavailable) {
		r.failure = err
	}
	return count, err
}

func (d *Directory) extractArchive(archive *tar.Reader, stateName string) error {
	if header, err := archive.Next(); err != nil {
		return errcode.Corrupt.Errorf("read the start of the archive: %w", err)
	} else if header.Name != archiveFormatName {
		return errcode.Unsupported.Errorf(
			"the archive starts with %q, and this release reads %q", header.Name, archiveFormatName,
		)
	}
	checksum := sha256.New()
	buffer := make([]byte, copyBufferBytes)
	for {
		header, err := archive.Next()
		switch {
		case err != nil:
			return errcode.Corrupt.Errorf("the archive ends before its checksum: %w", err)
		case header.Typeflag != tar.TypeReg || !checkpointFilePattern.MatchString(header.Name):
			return errcode.Corrupt.Errorf("the archive holds %q, which is no file of a checkpoint", header.Name)
		case header.Name == archiveChecksumName:
			expected, err := io.ReadAll(io.LimitReader(archive, sha256.Size))
			if actual := checksum.Sum(nil); err != nil || !bytes.Equal(actual, expected) {
				return errcode.Corrupt.Errorf(
					"the archive has checksum %x, expected %x; use another copy", actual, expected,
				)
			}
			return d.syncPath(d.join(stateName))
		}
		file, err := d.fs.Create(d.join(stateName, header.Name), vfs.WriteCategoryUnspecified)
		if err != nil {
			return err
		}
		file = vfs.NewSyncingFile(file, vfs.SyncingFileOptions{BytesPerSync: writebackBytes})
		err = copyContents(file, archive, header, checksum, buffer)
		if errors.Is(err, io.ErrUnexpectedEOF) {
			err = errcode.Corrupt.Errorf("the archive ends before its checksum: %w", err)
		}
		if err := errors.Join(err, file.Sync(), file.Close()); err != nil {
			return fmt.Errorf("extract %s: %w", header.Name, err)
		}
		if err := d.validateFile(stateName, header.Name); err != nil {
			return err
		}
	}
}
