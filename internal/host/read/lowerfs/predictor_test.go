package lowerfs_test

import (
	"github.com/nuvola-labs/tine/internal/format/pack"
	"github.com/nuvola-labs/tine/internal/host/read/lowerfs"
	"github.com/nuvola-labs/tine/internal/host/read/prefetch"
	"github.com/nuvola-labs/tine/internal/snapshot"
)

// The tests inside package lowerfs use the real predictor, but cannot import it, because it imports lowerfs.
func init() {
	lowerfs.ListingCredit = prefetch.ListingCredit
	lowerfs.NewPredictor = func(reader *snapshot.Reader) lowerfs.Observer {
		return prefetch.New(reader, 0, func(...pack.Extent) {})
	}
}
