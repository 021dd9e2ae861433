// Package object defines content digests and content-defined chunking. It does no I/O.
package object

import (
	"crypto/sha256"
	"encoding/hex"
)

// DigestPrefix starts the text form of a Digest.
const DigestPrefix = "sha256:"

// Digest is the SHA-256 hash of an object's canonical bytes.
type Digest [sha256.Size]byte

// Hash returns the digest of data.
func Hash(data []byte) Digest { return sha256.Sum256(data) }

// String returns the digest as "sha256:HEX".
func (d Digest) String() string { return DigestPrefix + hex.EncodeToString(d[:]) }
