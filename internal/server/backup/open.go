package backup

import (
	"bytes"
	"context"
	"encoding/json"
	"fmt"
	"io"

	"github.com/nuvola-labs/tine/internal/base/errcode"
	"github.com/nuvola-labs/tine/internal/store"
)

// ReadManifest returns the manifest of a backup. The empty name selects the newest, and fails with errcode.NotFound if
// there is none.
func (r Repository) ReadManifest(ctx context.Context, name string) (*Manifest, error) {
	if name == "" {
		names, err := r.ListNames(ctx)
		if err != nil {
			return nil, err
		}
		if len(names) == 0 {
			return nil, errcode.NotFound.Errorf(
				"the store has no backup of cluster %s; check the store's settings", r.ClusterID,
			)
		}
		name = names[len(names)-1]
	}
	encoded, err := store.GetConfirmed(ctx, r.Store, r.GetManifestKey(name), 0, store.ToEnd)
	if err != nil {
		return nil, fmt.Errorf("read the manifest of backup %q: %w", name, err)
	}
	manifest := &Manifest{}
	if err := json.Unmarshal(encoded, manifest); err != nil {
		return nil, errcode.Corrupt.Errorf(
			"the manifest of backup %q is corrupt; restore an older backup: %w", name, err,
		)
	}
	if manifest.FormatVersion < formatVersion || manifest.FormatVersion > logFormatVersion {
		return nil, errcode.Unsupported.Errorf(
			"backup %q has format version %d, and this release reads up to %d",
			name, manifest.FormatVersion, logFormatVersion,
		)
	}
	return manifest, nil
}

// OpenParts returns the verified contents of the parts of manifest, which are readable until ctx ends.
func (r Repository) OpenParts(ctx context.Context, manifest *Manifest) io.Reader {
	return &partReader{partCount: len(manifest.PartDigests), download: func(index int) ([]byte, error) {
		return r.readPart(ctx, manifest, index)
	}}
}

func (r Repository) readPart(ctx context.Context, manifest *Manifest, index int) ([]byte, error) {
	owner, ownerName := r.getBackups(), manifest.Name
	if manifest.Log != nil {
		owner, ownerName = r.GetBases(), manifest.Log.BaseName
	}
	return store.GetVerified(ctx, r.Store, owner.getPartKey(ownerName, index), 0, store.ToEnd, func(part []byte) error {
		if hashPart(part) == manifest.PartDigests[index] {
			return nil
		}
		return errcode.Corrupt.Errorf(
			"part %d of backup %q does not match its digest; restore an older backup", index, ownerName,
		)
	})
}

type partReader struct {
	part                 bytes.Reader
	nextIndex, partCount int
	download             func(index int) ([]byte, error)
}

func (r *partReader) Read(buffer []byte) (int, error) {
	for r.part.Len() == 0 && r.nextIndex < r.partCount {
		part, err := r.download(r.nextIndex)
		if err != nil {
			return 0, err
		}
		r.part.Reset(part)
		r.nextIndex++
	}
	return r.part.Read(buffer)
}
