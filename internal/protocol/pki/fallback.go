package pki

import (
	"bytes"
	"os"
	"slices"
)

// fallbackSeparator stands between the bundle and the key pair in a fallback file.
const fallbackSeparator = "\x00"

// readFallback returns nil unless path holds usable material.
func readFallback(path string) *material {
	data, _ := os.ReadFile(path) // No data does not decode.
	bundlePEM, keyPairPEM, _ := bytes.Cut(data, []byte(fallbackSeparator))
	decoded, _ := decodeMaterial(bundlePEM, keyPairPEM)
	return decoded
}

// writeFallback does nothing for an empty path.
func writeFallback(path string, m *material) error {
	if path == "" {
		return nil
	}
	return os.WriteFile(path, slices.Concat(m.bundlePEM, []byte(fallbackSeparator), m.keyPairPEM), 0o600)
}
