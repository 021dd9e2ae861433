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
		save(State{CatalogVersion: c.GetCatalogVersion()})
		sleepWithJitter(ctx, stateSaveInterval)
	}
}
