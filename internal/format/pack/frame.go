package pack

import (
	"slices"
	"sync"

	"github.com/klauspost/compress/zstd"

	"github.com/nuvola-labs/tine/internal/base/errcode"
)

const (
	// MaxFrameSize bounds a frame, stored or decoded.
	MaxFrameSize = 4 << 20
	// minCompressedSize is the size below which compression saves too little to repay a decoder's set-up.
	minCompressedSize = 256

	codecRaw  = 0
	codecZstd = 1
)

// The constructor fails only on invalid options, and these are constants.
var getDecoder = sync.OnceValue(func() *zstd.Decoder {
	decoder, _ := zstd.NewReader(nil, zstd.WithDecoderConcurrency(0), zstd.WithDecoderMaxMemory(MaxFrameSize))
	return decoder
})

// EncodeFrame returns the stored form of data, which is one or more objects: a codec byte, then the payload.
func EncodeFrame(data []byte) []byte {
	if len(data) >= minCompressedSize {
		encoder := encoders.acquireEncoder()
		defer encoders.releaseEncoder(encoder)
		encoder.buffer = encoder.compressor.EncodeAll(data, append(encoder.buffer[:0], codecZstd))
		if len(encoder.buffer) < len(data)-len(data)/16 {
			return slices.Clone(encoder.buffer)
		}
	}
	return append([]byte{codecRaw}, data...)
}

// DecodeFrame is the inverse of EncodeFrame. The result does not share memory with frame.
func DecodeFrame(frame []byte) ([]byte, error) { return DecodeFrameInto(nil, frame) }

// DecodeFrameInto is DecodeFrame with a result that uses the capacity of buffer, if that is enough.
func DecodeFrameInto(buffer, frame []byte) ([]byte, error) {
	if len(frame) == 0 {
		return nil, errcode.Corrupt.Errorf("frame is empty")
	}
	switch codec, payload := frame[0], frame[1:]; codec {
	case codecRaw:
		return append(buffer[:0], payload...), nil
	case codecZstd:
		data, err := getDecoder().DecodeAll(payload, buffer[:0])
		if err != nil {
			return nil, errcode.Corrupt.Errorf("decompress frame: %w", err)
		}
		return data, nil
	default:
		return nil, errcode.Corrupt.Errorf("frame has unknown codec %d", codec)
	}
}
