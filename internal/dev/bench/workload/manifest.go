package workload

import (
	"compress/gzip"
	"encoding/gob"
	"io"
	"path/filepath"

	"github.com/nuvola-labs/tine/internal/base/errcode"
)

const manifestVersion = 1

// manifest is stored with gob, which unlike JSON keeps names that are not UTF-8.
type manifest struct {
	Version  int
	Packages []scannedPackage
}

// WriteManifest saves the corpus, for machines that lack the tree. It takes about 25 bytes a file.
func (c *Corpus) WriteManifest(output io.Writer) error {
	saved := manifest{Version: manifestVersion}
	for index, files := range c.ListAll() {
		saved.Packages = append(saved.Packages, scannedPackage{c.packages[index].path, files})
	}
	return writeCompressed(output, saved)
}

func writeCompressed(output io.Writer, value any) error {
	compressor := gzip.NewWriter(output)
	if err := gob.NewEncoder(compressor).Encode(value); err != nil {
		return err
	}
	return compressor.Close()
}

func readCompressed(input io.Reader, value any) error {
	decompressor, err := gzip.NewReader(input)
	if err != nil {
		return err
	}
	return gob.NewDecoder(decompressor).Decode(value)
}

// checkLocalPath rejects a path that leaves the tree, because jobs edit their files.
func checkLocalPath(path string) error {
	if !filepath.IsLocal(path) {
		return errcode.Corrupt.Errorf("path %q is outside the tree", path)
	}
	return nil
}

// ReadManifest is the inverse of WriteManifest.
func ReadManifest(input io.Reader) (*Corpus, error) {
	var saved manifest
	if err := readCompressed(input, &saved); err != nil {
		return nil, errcode.InvalidArgument.Errorf("not a file that `tine bench manifest` wrote: %w", err)
	}
	if saved.Version != manifestVersion {
		return nil, errcode.Unsupported.Errorf(
			"the manifest has version %d, and this build reads version %d", saved.Version, manifestVersion,
		)
	}
	for _, p := range saved.Packages {
		for _, file := range p.Files {
			if err := checkLocalPath(file.Path); err != nil {
				return nil, err
			}
		}
	}
	return newListedCorpus(saved.Packages)
}
