package history

import (
	"fmt"
	"os"
	"time"

	"golang.org/x/sys/unix"
)

// Instant is a reading of a clock that cannot be stepped. Only readings with equal Boot are comparable.
type Instant struct {
	Boot      string        `json:"boot"`
	SinceBoot time.Duration `json:"since_boot"`
	// StartIndex is the index, among its shard's Start operations, of the process that took the reading.
	StartIndex int `json:"start_index"`
}

// GetTimeSinceBoot reads CLOCK_BOOTTIME, which all processes of a machine share.
func GetTimeSinceBoot() time.Duration {
	var now unix.Timespec
	_ = unix.ClockGettime(unix.CLOCK_BOOTTIME, &now) // It fails only for an invalid clock.
	return time.Duration(now.Nano())
}

func readBootID() (string, error) {
	const length = 8
	content, err := os.ReadFile("/proc/sys/kernel/random/boot_id")
	if err != nil || len(content) < length {
		return "", fmt.Errorf("read the boot id: got %q: %w", content, err)
	}
	return string(content[:length]), nil
}
