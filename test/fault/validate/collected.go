package validate

import (
	"github.com/nuvola-labs/tine/test/fault/history"
)

// checkCollected requires that retention trimmed each log, and that no fault left a pin or a pack behind.
func (c *checker) checkCollected() {
	for _, o := range c.operations {
		if log := c.finalLogs[o.Workspace]; o.Kind == history.Fork && o.KeepLast > 0 && log != nil && uint64(len(log.Result.Checkpoints)) > o.KeepLast {
			c.fail(Collected, "%v keeps the last %d checkpoints, but its final log has %d", o, o.KeepLast, len(log.Result.Checkpoints))
		}
		if o.Kind == history.Leftovers && !o.IsAcknowledged() {
			c.fail(Collected, "%s", o.Result.Message)
		}
	}
}
