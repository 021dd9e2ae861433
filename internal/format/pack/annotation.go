package pack

import (
	"encoding/binary"
	"hash/crc32"

	"github.com/nuvola-labs/tine/internal/base/errcode"
)

// An annotation is a skippable zstd frame (RFC 8878, section 3.1.2) before the frame's data, so a reader that does not
// know it decodes the data alone. The magic number is the version: zstd reserves 15 more.
const (
	annotationMagic = 0x184D2A50
	// annotationHeaderBytes covers the codec, the magic number, the length and the CRC-32 of the annotation.
	annotationHeaderBytes = 13
	checksumBytes         = 4
)

// EncodeAnnotatedFrame is EncodeFrame with further bytes, which GetAnnotation returns and DecodeFrame ignores.
func EncodeAnnotatedFrame(data, annotation []byte) []byte {
	if len(annotation) == 0 {
		return EncodeFrame(data)
	}
	frame := append(make([]byte, 0, annotationHeaderBytes+len(annotation)+len(data)), codecZstd)
	frame = binary.LittleEndian.AppendUint32(frame, annotationMagic)
	frame = binary.LittleEndian.AppendUint32(frame, uint32(checksumBytes+len(annotation)))
	frame = binary.LittleEndian.AppendUint32(frame, crc32.ChecksumIEEE(annotation))
	encoder := encoders.acquireEncoder()
	defer encoders.releaseEncoder(encoder)
	return encoder.compressor.EncodeAll(data, append(frame, annotation...))
}

// GetAnnotation returns the annotation of a stored frame, which is empty if it has none.
func GetAnnotation(frame []byte) ([]byte, error) {
	if len(frame) < annotationHeaderBytes || frame[0] != codecZstd ||
		binary.LittleEndian.Uint32(frame[1:]) != annotationMagic {
		return nil, nil
	}
	length := int64(binary.LittleEndian.Uint32(frame[5:])) - checksumBytes
	annotation := frame[annotationHeaderBytes:]
	if length < 0 || length > int64(len(annotation)) ||
		crc32.ChecksumIEEE(annotation[:length]) != binary.LittleEndian.Uint32(frame[9:]) {
		return nil, errcode.Corrupt.Errorf(
			"a frame's annotation of %d bytes is truncated or fails its checksum", length,
		)
	}
	return annotation[:length], nil
}
