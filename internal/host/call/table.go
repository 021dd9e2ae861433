package call

import (
	"context"
	"sync"

	"github.com/nuvola-labs/tine/internal/base/errcode"
)

// Table holds the running calls that have a request id.
type Table struct{ calls sync.Map }

// Enter waits for any running call with the same request id, so a retry never overtakes the call that it repeats.
func (t *Table) Enter(ctx context.Context, c *Call) error {
	for {
		running, isRunning := t.calls.LoadOrStore(c.RequestID, c)
		if !isRunning {
			return nil
		}
		select {
		case <-running.(*Call).isDone:
		case <-ctx.Done():
			return errcode.OutcomeUnknown.Errorf("an earlier call with this request id is still running")
		}
	}
}

// Leave ends what Enter began.
func (t *Table) Leave(c *Call) {
	t.calls.Delete(c.RequestID)
	close(c.isDone)
}

// Find returns the running call with requestID, or nil.
func (t *Table) Find(requestID string) *Call {
	value, _ := t.calls.Load(requestID)
	c, _ := value.(*Call)
	return c
}
