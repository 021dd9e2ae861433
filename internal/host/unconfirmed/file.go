package unconfirmed

import (
	"bytes"
	"net/url"
	"os"
	"path/filepath"

	"github.com/nuvola-labs/tine/internal/base/errcode"
	"github.com/nuvola-labs/tine/internal/format/object"
	"github.com/nuvola-labs/tine/internal/format/pack"
)

// A copy is one file: the version byte, the digest of the pack, and the pack. Its name is the pack's escaped key.
// It was not synced, so a power loss may have left a file whose digest does not match.
const (
	formatVersion = 1
	headerBytes   = 1 + len(object.Digest{})
	// pendingSuffix ends the name until a store has acknowledged the PUT. The absence of any other pack from the store
	// is no sign of a wrong store: its process has died or its PUT has failed, and it is staged or was never published.
	pendingSuffix = ".pending"
)

func (p *Packs) getPath(id pack.ID) string {
	return filepath.Join(p.config.Directory, url.PathEscape(id.Key(p.config.ClusterID)))
}

func (p *Packs) parseFileName(name string) (pack.ID, error) {
	key, err := url.PathUnescape(name)
	if err != nil {
		return pack.ID{}, err
	}
	return pack.ParseKey(p.config.ClusterID, key)
}

func encodeHeader(data []byte) []byte {
	digest := object.Hash(data)
	return append([]byte{formatVersion}, digest[:]...)
}

// readCopy returns errcode.Corrupt for a file that is incomplete.
func readCopy(path string) ([]byte, error) {
	content, err := os.ReadFile(path)
	if err != nil {
		return nil, err
	}
	if len(content) <= headerBytes || !bytes.Equal(content[:headerBytes], encodeHeader(content[headerBytes:])) {
		return nil, errcode.Corrupt.Errorf("%s does not match its version %d header", path, formatVersion)
	}
	return content[headerBytes:], nil
}
