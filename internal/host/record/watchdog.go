package record

import "github.com/nuvola-labs/tine/internal/host/read/lowerfs/fusedev"

// Watchdog tells the next supervisor which process holds the FUSE connection after a crash.
type Watchdog struct {
	Holder        fusedev.Holder `json:"holder"`
	SupervisorPID int            `json:"supervisor_pid"`
	// InstanceID identifies the boot and the data directory.
	InstanceID string `json:"instance_id"`
}

// SaveWatchdog writes watchdog to path, with no flush.
func SaveWatchdog(path string, watchdog Watchdog) error { return writeHint(path, watchdog) }

// LoadWatchdog reads the result of SaveWatchdog.
func LoadWatchdog(path string) (watchdog Watchdog, err error) {
	err = readFile(path, &watchdog)
	return watchdog, err
}
