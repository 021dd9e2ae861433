package lowerfs

import (
	"testing"

	"github.com/hanwen/go-fuse/v2/fuse"

	"github.com/nuvola-labs/tine/internal/base/readstat"
	"github.com/nuvola-labs/tine/internal/format/tree"
)

// BenchmarkMeter is what metering adds to a request that reads one extent, apart from the cache's two clock reads.
func BenchmarkMeter(b *testing.B) {
	f := &Filesystem{callers: callers{requests: map[*request]struct{}{}}}
	for tag := range uint32(1000) {
		f.AddMeter(&readstat.Meter{}, 1<<31|tag, tree.Entry{Type: tree.Directory}, 0, 0)
	}
	header := &fuse.InHeader{Caller: fuse.Caller{Owner: fuse.Owner{Gid: 1<<31 | 500}}}
	r := f.beginRequest(header)
	for b.Loop() {
		r.meter = f.findMeter(header).Meter
		readstat.Report(r, readstat.Disk, 4096, 1)
	}
}
