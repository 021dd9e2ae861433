package server

import (
	"context"
	"sync"
	"time"

	"golang.org/x/sys/unix"

	"github.com/nuvola-labs/tine/api/controlv1"
	"github.com/nuvola-labs/tine/internal/base/tick"
)

const (
	growthSampleInterval = 10 * time.Minute
	growthWindow         = 24 * time.Hour
	// Over less than minGrowthWindow, compactions change the size more than new rows do.
	minGrowthWindow = time.Hour
)

type sizeSample struct {
	time  time.Time
	bytes uint64
}

// catalogGrowth holds the sizes of this replica's catalog over the last growthWindow. It is safe for concurrent use.
type catalogGrowth struct {
	mutex   sync.Mutex
	samples []sizeSample
}

func (g *catalogGrowth) addSample(sample sizeSample) {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	g.samples = append(g.samples, sample)
	for sample.time.Sub(g.samples[0].time) > growthWindow {
		g.samples = g.samples[1:]
	}
}

// getBytesPerDay returns nil unless a sample is at least minGrowthWindow older than current.
func (g *catalogGrowth) getBytesPerDay(current sizeSample) *float64 {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	if len(g.samples) == 0 || current.time.Sub(g.samples[0].time) < minGrowthWindow {
		return nil
	}
	dayCount := current.time.Sub(g.samples[0].time).Hours() / 24
	return new((float64(current.bytes) - float64(g.samples[0].bytes)) / dayCount)
}

func (s *server) measureCatalog() sizeSample {
	return sizeSample{time: time.Now(), bytes: s.node.GetStateBytes()}
}

func (s *server) runGrowthSampling(ctx context.Context) {
	for tick.Sleep(ctx, growthSampleInterval) {
		s.growth.addSample(s.measureCatalog())
	}
}

func (s *server) readFreeBytes() (uint64, error) {
	var disk unix.Statfs_t
	err := unix.Statfs(s.config.Directory, &disk)
	return disk.Bavail * uint64(disk.Bsize), err
}

func (s *server) describeGrowth(status *controlv1.GetClusterStatusResponse) {
	current := s.measureCatalog()
	status.CatalogBytes = current.bytes
	status.CatalogGrowthBytesPerDay = s.growth.getBytesPerDay(current)
	status.DiskFreeBytes, _ = s.readFreeBytes() // The replica stops on a disk that fails.
}
