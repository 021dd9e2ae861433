package gc

import (
	"context"
	"maps"
	"slices"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/nuvola-labs/tine/internal/format/pack"
	"github.com/nuvola-labs/tine/internal/server/catalog/catalogv1"
)

const (
	// maxCommandRowCount and baseCommandCount keep collection from delaying the checkpoints behind its commands.
	maxCommandRowCount = 64
	baseCommandCount   = 8
	// However slow commits are, up to extraCommandCount further commands carry 24,000 rows a second.
	extraCommandCount    = 56
	extraCommandInterval = maxCommandRowCount * time.Second / 24_000
	// workspaceRowCount is the cost of a workspace's own rows, task and references.
	workspaceRowCount = 3
	// bundleRowCount is that of a bundle's row, its queue entry, and the content of an object.
	bundleRowCount = 4
	// frontierBytesPerRow counts frontiers against maxCommandRowCount.
	frontierBytesPerRow = 4 << 10
)

// commitPlans removes the dead rows of plans. Concurrent commands commit in any order, so the completions wait for
// all other parts.
func (c *cycle) commitPlans(ctx context.Context, viewIndex uint64, plans []*plan) error {
	var earlierParts, completions []*catalogv1.WorkspaceCollection
	for _, p := range plans {
		earlierParts = append(earlierParts, p.splitIntoParts()...)
		completions = append(completions, p.completion)
	}
	if err := c.commitCollections(ctx, groupParts(viewIndex, earlierParts)...); err != nil {
		return err
	}
	return c.commitCollections(ctx, groupParts(viewIndex, completions)...)
}

// splitIntoParts adds to p.completion the dead rows that fit it, and returns the parts with the others.
// The completion gets a dead checkpoint: as long as one remains, the next cycle traces again.
func (p *plan) splitIntoParts() (parts []*catalogv1.WorkspaceCollection) {
	id := p.completion.GetWorkspaceId()
	deadPacks := slices.SortedFunc(maps.Keys(p.deadPacks), pack.ID.Compare)
	if len(deadPacks)+len(p.deferredPacks)+len(p.deadSequences) <= maxCommandRowCount {
		p.completion.DeadPacks = encodePackIDs(deadPacks)
		p.completion.DeferredPacks = encodePackIDs(p.deferredPacks)
		p.completion.DeadSequences = p.deadSequences
		return nil
	}
	for chunk := range slices.Chunk(deadPacks, maxCommandRowCount) {
		parts = append(parts, &catalogv1.WorkspaceCollection{WorkspaceId: id, DeadPacks: encodePackIDs(chunk)})
	}
	for chunk := range slices.Chunk(p.deferredPacks, maxCommandRowCount) {
		parts = append(parts, &catalogv1.WorkspaceCollection{WorkspaceId: id, DeferredPacks: encodePackIDs(chunk)})
	}
	remaining := p.deadSequences
	for ; len(remaining) > maxCommandRowCount; remaining = remaining[maxCommandRowCount:] {
		parts = append(parts, &catalogv1.WorkspaceCollection{
			WorkspaceId:   id,
			DeadSequences: remaining[:maxCommandRowCount],
		})
	}
	p.completion.DeadSequences = remaining
	return parts
}

// groupParts returns commands of up to maxCommandRowCount rows, or of one part.
func groupParts(viewIndex uint64, parts []*catalogv1.WorkspaceCollection) (commands []*catalogv1.Collect) {
	commandRowCount := 0
	for _, part := range parts {
		rowCount := countPartRows(part)
		if len(commands) == 0 || commandRowCount+rowCount > maxCommandRowCount {
			commands = append(commands, &catalogv1.Collect{ViewIndex: viewIndex})
			commandRowCount = 0
		}
		command := commands[len(commands)-1]
		command.Workspaces = append(command.Workspaces, part)
		commandRowCount += rowCount
	}
	return commands
}

func countPartRows(part *catalogv1.WorkspaceCollection) int {
	count := len(part.GetDeadPacks()) + len(part.GetDeadSequences()) + len(part.GetDependantsToNarrow()) +
		len(part.GetSparsePacks()) + len(part.GetDeferredPacks())
	if part.GetIsComplete() {
		count += workspaceRowCount + len(part.GetFrontiers()) + proto.Size(part)/frontierBytesPerRow
	}
	return count
}

func countCommandRows(command *catalogv1.Collect) int {
	count := len(command.GetReleasedPacks()) + bundleRowCount*len(command.GetBundles())
	for _, part := range command.GetWorkspaces() {
		count += countPartRows(part)
	}
	return max(count, 1)
}

// commitCollections commits commands in any order.
func (c *cycle) commitCollections(ctx context.Context, commands ...*catalogv1.Collect) error {
	return runWithSlots(ctx, c.commandSlots, len(commands), func(ctx context.Context, index int) error {
		operation := &catalogv1.Command_Collect{Collect: commands[index]}
		rowCount := countCommandRows(commands[index])
		response, err := c.target.executeCommand(ctx, &catalogv1.Command{Operation: operation}, rowCount)
		queuedIDs, _ := response.([]uint64)
		c.stateMutex.Lock()
		defer c.stateMutex.Unlock()
		c.followUps = append(c.followUps, queuedIDs...)
		return err
	})
}
