package scenario

import (
	"errors"
	"fmt"
	"os"
	"strings"

	"github.com/nuvola-labs/tine/internal/store/storeid"
	"github.com/nuvola-labs/tine/test/fault/validate"
)

// findFalseAlarms returns the first report of a missing pack in each of logPaths as an error. No fault sends a PUT to
// another store: the marker rejects a node that has one. Only a restored catalog may refer to a collected pack.
func findFalseAlarms(report *validate.Report, logPaths []string) (alarms error) {
	if report.FaultCounts["catalog-restore"] > 0 {
		return nil
	}
	for _, path := range logPaths {
		log, err := os.ReadFile(path)
		if _, rest, isFound := strings.Cut(string(log), storeid.MissingPackMessage); isFound {
			attributes, _, _ := strings.Cut(rest, "\n")
			err = fmt.Errorf("false alarm in %s: \"%s%s", path, storeid.MissingPackMessage, attributes)
		}
		alarms = errors.Join(alarms, err)
	}
	return alarms
}
