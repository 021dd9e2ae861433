package gc

import (
	"context"
	"errors"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/nuvola-labs/tine/api/controlv1"
	"github.com/nuvola-labs/tine/internal/server/consensus"
)

type viewlessCatalog struct{ Catalog }

func (viewlessCatalog) OpenView(context.Context) (*consensus.View, error) {
	return nil, errors.New("a view was opened during another cycle")
}

func TestDryRunOpensNoViewWhileAnotherCycleRuns(t *testing.T) {
	t.Parallel()
	c := &Collector{config: Config{Catalog: viewlessCatalog{}}, cycleSlot: make(chan struct{}, 1)}
	c.cycleSlot <- struct{}{}
	ctx, cancel := context.WithCancel(t.Context())
	cancel()
	_, err := c.Collect(ctx, &controlv1.CollectRequest{DryRun: true})
	require.ErrorIs(t, err, context.Canceled)
}
