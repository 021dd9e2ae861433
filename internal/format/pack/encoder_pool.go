package pack

import (
	"runtime"
	"sync"

	"github.com/klauspost/compress/zstd"
)

var encoders encoderPool

type frameEncoder struct {
	compressor *zstd.Encoder
	buffer     []byte
	// isTemporary keeps the encoder out of the pool.
	isTemporary bool
}

// encoderPool is a stack of at most GOMAXPROCS idle encoders, each with 1.3 MB of hash tables. The most recently used
// one is the likeliest to be in a CPU cache. A sync.Pool would drop idle encoders at each garbage collection, and the
// page faults of their replacements would dominate the p99 of a checkpoint.
type encoderPool struct {
	mutex sync.Mutex
	idle  []*frameEncoder
	// isPreallocated makes every new encoder temporary.
	isPreallocated bool
}

// PreallocateCodecs creates the decoder and every encoder that later calls share. Their channels can be used only in
// the testing/synctest bubble that created them, if any, so tests with bubbles call this from an init function.
func PreallocateCodecs() {
	getDecoder()
	encoders.mutex.Lock()
	defer encoders.mutex.Unlock()
	encoders.isPreallocated = true
	for len(encoders.idle) < runtime.GOMAXPROCS(0) {
		compressor := newCompressor()
		compressor.EncodeAll(nil, nil) // The first call creates the channel.
		encoders.idle = append(encoders.idle, &frameEncoder{compressor: compressor})
	}
}

func (p *encoderPool) acquireEncoder() *frameEncoder {
	p.mutex.Lock()
	if last := len(p.idle) - 1; last >= 0 {
		defer p.mutex.Unlock()
		encoder := p.idle[last]
		p.idle[last] = nil
		p.idle = p.idle[:last]
		return encoder
	}
	isTemporary := p.isPreallocated
	p.mutex.Unlock()
	return &frameEncoder{compressor: newCompressor(), isTemporary: isTemporary}
}

func newCompressor() *zstd.Encoder {
	// The constructor fails only on invalid options, and these are constants. Digests make zstd's checksum redundant.
	compressor, _ := zstd.NewWriter(
		nil, zstd.WithEncoderCRC(false), zstd.WithWindowSize(512<<10), zstd.WithEncoderConcurrency(1),
	)
	return compressor
}

func (p *encoderPool) releaseEncoder(encoder *frameEncoder) {
	maxIdleCount := runtime.GOMAXPROCS(0)
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if len(p.idle) < maxIdleCount && !encoder.isTemporary {
		p.idle = append(p.idle, encoder)
	}
}
