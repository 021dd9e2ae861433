package localdir

import (
	"archive/tar"
	"context"
	"io"
	"slices"

	"github.com/nuvola-labs/tine/internal/format/tree"
	"github.com/nuvola-labs/tine/internal/snapshot"
)

// WriteArchive writes a snapshot to output as a tar archive in PAX format, which keeps long names and nanoseconds.
func WriteArchive(ctx context.Context, reader *snapshot.Reader, root tree.Entry, output io.Writer) error {
	archive := tar.NewWriter(output)
	// No stored root has this mode, so the root is always a difference.
	empty := tree.Entry{Type: tree.Directory, Mode: ^uint32(0), Ref: tree.EmptyDirectory}
	firstNames := map[tree.FileID]string{}
	err := reader.Diff(ctx, empty, root, func(d snapshot.Difference) error {
		return addPath(writeMember(ctx, reader, archive, firstNames, d.Path, d.New), d.Path)
	})
	if err != nil {
		return err
	}
	return archive.Close()
}

// writeMember adds the first name of each hard link to firstNames, and writes the others as links to it.
func writeMember(
	ctx context.Context, reader *snapshot.Reader, archive *tar.Writer, firstNames map[tree.FileID]string,
	path string, entry *tree.Entry,
) error {
	header := &tar.Header{
		Format:  tar.FormatPAX,
		Name:    "./" + path,
		Mode:    int64(entry.Mode),
		ModTime: entry.ModTime.Time(),
	}
	switch entry.Type {
	case tree.Directory:
		header.Typeflag = tar.TypeDir
		if path != "" {
			header.Name += "/"
		}
		if entry.Layout != nil {
			reader.Prefetch(slices.Concat(entry.Layout.Trees, entry.Layout.Data)...)
		}
	case tree.Symlink:
		target, err := reader.ReadBlob(ctx, entry.Ref)
		if err != nil {
			return err
		}
		header.Typeflag = tar.TypeSymlink
		header.Linkname = string(target)
	case tree.File:
		header.Typeflag = tar.TypeReg
		header.Size = int64(entry.Ref.Size)
		header.Mode &= exportedFileModeMask
	}
	if entry.Link != nil {
		id := entry.ComputeFileID()
		if first, isWritten := firstNames[id]; isWritten {
			header.Typeflag = tar.TypeLink
			header.Linkname = first
			header.Size = 0
		} else {
			firstNames[id] = header.Name
		}
	}
	if err := archive.WriteHeader(header); err != nil || header.Typeflag != tar.TypeReg {
		return err
	}
	return reader.ReadChunks(ctx, entry.Ref, func(data []byte, _ bool) error {
		_, err := archive.Write(data)
		return err
	})
}
