package workload

import (
	"compress/gzip"
	"encoding/gob"
	"io"
	"path/filepath"

	"github.com/nuvola-labs/tine/internal/errcode"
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
	compressor := gzip.NewWriter(output)
	if err := gob.NewEncoder(compressor).Encode(saved); err != nil {
		return err
	}
	return compressor.Close()
}

// ReadManifest is the inverse of WriteManifest. It refuses paths that leave the tree, because jobs edit them.
func ReadManifest(input io.Reader) (*Corpus, error) {
	var saved manifest
	decompressor, err := gzip.NewReader(input)
	if err == nil {
		err = gob.NewDecoder(decompressor).Decode(&saved)
	}
	if err != nil {
		return nil, errcode.InvalidArgument.Errorf("not a file that `tine bench manifest` wrote: %w", err)
	}
	if saved.Version != manifestVersion {
		return nil, errcode.Unsupported.Errorf("the manifest has version %d, and this build reads version %d", saved.Version, manifestVersion)
	}
	for _, p := range saved.Packages {
		for _, file := range p.Files {
			if !filepath.IsLocal(file.Path) {
				return nil, errcode.Corrupt.Errorf("manifest path %q is outside the tree", file.Path)
			}
		}
	}
	return newListedCorpus(saved.Packages)
}
