package host

import "os"

// minHeapBytes is the least that the worker allocates between two garbage collections. The runtime's own minimum is
// 4 MiB. A cold host allocates that for every few blocks that it fetches, and each collection wakes every processor,
// and empties the buffer pools.
const minHeapBytes = 64 << 20

// allocateBallast returns memory that counts as live while the caller keeps it, and is never touched, so it takes no
// pages. The runtime has no setting for a minimum heap. An operator's own settings of the collector turn it off.
func allocateBallast() []byte {
	if os.Getenv("GOGC") != "" || os.Getenv("GOMEMLIMIT") != "" {
		return nil
	}
	return make([]byte, minHeapBytes)
}
