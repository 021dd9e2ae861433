package control

import (
	"context"
	"time"
)

// stateSaveInterval is the least time between two saves of the State, which changes with every command.
const stateSaveInterval = 100 * time.Millisecond

// State is what a client has learned of the control service, for the client of the next process.
type State struct {
	CatalogVersion CatalogVersion `json:"catalog_version"`
	// Members are the servers that are not among the configured ones.
	Members []Member `json:"members,omitempty"`
}

// SetState continues from what an earlier client has saved. It must precede the first call.
func (c *Client) SetState(state State) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.state = state
	c.setMembers(state.Members)
}

// GetState returns the current State. The caller must not modify its Members.
func (c *Client) GetState() State {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return c.state
}

func (c *Client) signalStateChange() {
	select {
	case c.stateSignal <- struct{}{}:
	default:
	}
}

// RunStateSaver calls save after each change of the State, until ctx ends.
func (c *Client) RunStateSaver(ctx context.Context, save func(State)) {
	for isStopping := false; !isStopping; {
		select {
		case <-c.stateSignal:
		case <-ctx.Done():
			isStopping = true
		}
		save(c.GetState())
		sleepWithJitter(ctx, stateSaveInterval)
	}
}
