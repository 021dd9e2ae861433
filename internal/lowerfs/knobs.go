package lowerfs

import (
	"os"
	"strconv"
	"time"

	"github.com/nuvola-labs/tine/internal/lowerfs/fusedev"
)

// Switches for the comparison in journal/kernel-cache-population.md. A later commit removes them with the losers.
var (
	knobLibrary  = readKnob("LIBRARY", 0) == 1
	knobPopulate = readKnob("POPULATE", 1) == 1
	knobList     = readKnob("LIST", 1) == 1
	knobStore    = readKnob("STORE", 1) == 1
	knobSubtree  = readKnob("SUBTREE", 1) == 1
	knobHold     = readKnob("HOLD", 0)
	knobHoldTime = time.Duration(readKnob("HOLDTIME", 3000)) * time.Microsecond
	knobThread   = readKnob("THREAD", 0)
	knobPrefault = readKnob("PREFAULT", 1)
	knobParallel = readKnob("PARALLEL", 0)
	knobReads    = readKnob("READS", denseReadCount)
	knobLookups  = readKnob("LOOKUPS", denseLookupCount)
)

func init() { fusedev.Spin = time.Duration(readKnob("SPIN", 0)) * time.Microsecond }

func readKnob(name string, fallback int) int {
	if value, err := strconv.Atoi(os.Getenv("TINE_FUSE_" + name)); err == nil {
		return value
	}
	return fallback
}
