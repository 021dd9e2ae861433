package pack

import (
	"slices"
	"sync"

	"github.com/klauspost/compress/zstd"

	"github.com/nuvola-labs/tine/internal/errcode"
)

const (
	// MaxFrameSize bounds a frame, stored or decoded.
	MaxFrameSize = 4 << 20
	// minCompressedSize is the size below which compression saves too little to repay a decoder's set-up.
	minCompressedSize = 256

	codecRaw  = 0
	codecZstd = 1
)

// The constructors fail only on invalid options, and these are constants. Digests make zstd's checksum redundant.
var (
	// An encoder has 1.3 MB of hash tables. A sync.Pool keeps each on one core, and so in that core's cache,
	// where zstd's own pool hands them out in rotation. See journal/write-path.md.
	encoderPool = sync.Pool{New: func() any {
		compressor, _ := zstd.NewWriter(nil, zstd.WithEncoderCRC(false), zstd.WithWindowSize(512<<10), zstd.WithEncoderConcurrency(1))
		return &frameEncoder{compressor: compressor}
	}}
	getDecoder = sync.OnceValue(func() *zstd.Decoder {
		decoder, _ := zstd.NewReader(nil, zstd.WithDecoderConcurrency(0), zstd.WithDecoderMaxMemory(MaxFrameSize))
		return decoder
	})
)

type frameEncoder struct {
	compressor *zstd.Encoder
	buffer     []byte
}

// EncodeFrame returns the stored form of data, which is one or more objects: a codec byte, then the payload.
func EncodeFrame(data []byte) []byte {
	if len(data) >= minCompressedSize {
		encoder := encoderPool.Get().(*frameEncoder)
		defer encoderPool.Put(encoder)
		encoder.buffer = encoder.compressor.EncodeAll(data, append(encoder.buffer[:0], codecZstd))
		if len(encoder.buffer) < len(data)-len(data)/16 {
			return slices.Clone(encoder.buffer)
		}
	}
	return append([]byte{codecRaw}, data...)
}

// DecodeFrame is the inverse of EncodeFrame. The result does not share memory with frame.
func DecodeFrame(frame []byte) ([]byte, error) {
	if len(frame) == 0 {
		return nil, errcode.Corrupt.Errorf("frame is empty")
	}
	switch codec, payload := frame[0], frame[1:]; codec {
	case codecRaw:
		return append([]byte(nil), payload...), nil
	case codecZstd:
		data, err := getDecoder().DecodeAll(payload, nil)
		if err != nil {
			return nil, errcode.Corrupt.Errorf("decompress frame: %w", err)
		}
		return data, nil
	default:
		return nil, errcode.Corrupt.Errorf("frame has unknown codec %d", codec)
	}
}
