package lowerfs

import "github.com/nuvola-labs/tine/internal/snapshot"

// predictor_test.go sets these from package prefetch.
var (
	NewPredictor  func(*snapshot.Reader) Observer
	ListingCredit int
)
