package gc

import (
	"context"
	"errors"

	"github.com/nuvola-labs/tine/internal/server/catalog"
	"github.com/nuvola-labs/tine/internal/server/catalog/catalogv1"
	"github.com/nuvola-labs/tine/internal/store"
)

// view is one committed state of the catalog.
type view struct {
	index uint64
	// lastWorkspaceID is the highest id that the view can know of.
	lastWorkspaceID uint64
	// newReader gives each goroutine its own Reader.
	newReader func() *catalog.Reader
}

// target is what a cycle reads and changes: the cluster, or a simulation of it.
type target interface {
	// readView calls use with the latest view, unless collection is suspended.
	readView(ctx context.Context, use func(view) error) error
	executeCommand(ctx context.Context, command *catalogv1.Command, rowCount int) (any, error)
	// deleteKeys returns, by index, the errors of the groups that alone cannot be deleted. err means that none can.
	deleteKeys(ctx context.Context, keyGroups [][]string) (failures map[int]error, err error)
	abortUpload(ctx context.Context, upload store.Upload) error
}

type liveTarget struct{ *Collector }

func (t liveTarget) readView(ctx context.Context, use func(view) error) (err error) {
	opened, err := t.config.Catalog.OpenView(ctx)
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, opened.Close()) }()
	if err := catalog.NewReader(opened).CheckCollectionEnabled(); err != nil {
		return err
	}
	return use(view{
		index:           opened.Index,
		lastWorkspaceID: opened.Index,
		newReader:       func() *catalog.Reader { return catalog.NewReader(opened) },
	})
}

func (t liveTarget) executeCommand(ctx context.Context, command *catalogv1.Command, rowCount int) (any, error) {
	if err := t.pacer.waitForOperations(ctx, rowCount); err != nil {
		return nil, err
	}
	return t.config.Catalog.Execute(ctx, command)
}

func (t liveTarget) abortUpload(ctx context.Context, upload store.Upload) error {
	if err := t.pacer.waitForOperations(ctx, 1); err != nil {
		return err
	}
	return t.config.Store.AbortUpload(ctx, upload)
}

type simulatedTarget struct {
	simulation *catalog.Simulation
	startIndex uint64
	readClock  func() catalog.ClockReading
}

func (t *simulatedTarget) readView(ctx context.Context, use func(view) error) error {
	if ctx.Err() != nil {
		return ctx.Err()
	}
	// The real catalog gives the simulated indexes to other commands, which may create workspaces.
	return use(view{index: t.simulation.GetIndex(), lastWorkspaceID: t.startIndex, newReader: t.simulation.NewReader})
}

func (t *simulatedTarget) executeCommand(_ context.Context, command *catalogv1.Command, _ int) (any, error) {
	t.readClock().StampCommand(command)
	return t.simulation.Execute(command)
}

func (*simulatedTarget) deleteKeys(context.Context, [][]string) (map[int]error, error) {
	return map[int]error{}, nil
}

func (*simulatedTarget) abortUpload(context.Context, store.Upload) error { return nil }
