package naming

import (
	"crypto/rand"
	"fmt"
	"strings"
)

// A numbered mount id has three parts: the random series of the process that made it, a decimal number that grows
// within the series, and a random suffix, which keeps the ids of two copies of a running process apart. Other ids are
// in base 32, which has neither 0 nor 1.
const (
	mountSeriesLength = 8
	mountNumberLength = 10
	mountSuffixLength = 8
	mountIDLength     = mountSeriesLength + mountNumberLength + mountSuffixLength
)

// NewMountSeries returns a random series for NewMountID.
func NewMountSeries() string { return rand.Text()[:mountSeriesLength] }

// NewMountID returns a numbered id. The ids of one series sort by number.
func NewMountID(series string, number uint64) string {
	return fmt.Sprintf("%s%0*d%s", series, mountNumberLength, number, rand.Text()[:mountSuffixLength])
}

// GetMountSeries returns the series of a result of NewMountID, and "" for any other id.
func GetMountSeries(mountID string) string {
	if len(mountID) != mountIDLength || !strings.ContainsRune("01", rune(mountID[mountSeriesLength])) {
		return ""
	}
	return mountID[:mountSeriesLength]
}

// FormatRoutedMountID returns the mount id that a gateway gives its callers. No workspace name has a colon.
func FormatRoutedMountID(hostName, mountID string) string { return hostName + ":" + mountID }
