package scenario

import (
	"os"
	"regexp"
	"strconv"

	"github.com/nuvola-labs/tine/internal/server/gc"
)

var compactionPattern = regexp.MustCompile(gc.CompactionMessage + `.*?count\W+(\d+)`)

// countCompactions reads the servers' logs, since their metrics restart with each fault.
func countCompactions(logPaths []string) (total int) {
	for _, path := range logPaths {
		log, _ := os.ReadFile(path) // findFalseAlarms reports the error.
		for _, match := range compactionPattern.FindAllSubmatch(log, -1) {
			count, _ := strconv.Atoi(string(match[1]))
			total += count
		}
	}
	return total
}
