package restore

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"os"
	"path"
	"strconv"

	"golang.org/x/sync/errgroup"
	"golang.org/x/sys/unix"

	"github.com/nuvola-labs/tine/internal/format/tree"
	"github.com/nuvola-labs/tine/internal/host/restore/view"
	"github.com/nuvola-labs/tine/internal/snapshot"
	"github.com/nuvola-labs/tine/internal/snapshot/localdir"
)

// maxConcurrentSlots hides the latency of the store.
const maxConcurrentSlots = 32

func getSlotName(index int) string { return strconv.Itoa(index) }

// stage fills the slots, and copies up what the commit will change, so that the commit waits for no read.
func (p *plan) stage(ctx context.Context, s *staging) (*journal, error) {
	planned := &journal{
		Version: journalVersion, Difference: p.config.formatDifference(), Renames: p.renames,
		Repositories: p.listEditedRepositories(),
	}
	var replaced []*node
	for _, current := range p.nodes {
		if current.action == replaceEntry {
			replaced = append(replaced, current)
		} else {
			planned.Edits = append(planned.Edits, p.newEdit(current))
		}
	}
	planned.Moves = make([]move, len(replaced))
	stager, closeLinks := p.stager.WithOwner(p.config.Owner).WithLinks(s.directory)
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(maxConcurrentSlots)
	for index, current := range replaced {
		group.Go(func() (err error) {
			planned.Moves[index], err = slotStager{p, s, stager}.stageSlot(ctx, getSlotName(index), current)
			return err
		})
	}
	group.Go(func() error { return p.copyUpNodes(ctx) })
	err := group.Wait()
	return planned, errors.Join(err, closeLinks())
}

// copyUpNodes runs one copy-up at a time in each directory. Overlayfs reads the directory's mtime before it takes a
// lock, and sets it again afterwards, so two copy-ups can leave that of the moment between.
func (p *plan) copyUpNodes(ctx context.Context) error {
	byDirectory := map[string][]string{}
	for _, current := range p.nodes {
		if current.live != nil && current.Path != "" {
			oldPath := p.renames.getOldPath(current.Path)
			byDirectory[path.Dir(oldPath)] = append(byDirectory[path.Dir(oldPath)], oldPath)
		}
	}
	var directories []string
	for directory := range byDirectory {
		directories = append(directories, directory+"/.")
	}
	if err := p.copyUpPaths(ctx, directories); err != nil {
		return err
	}
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(maxConcurrentSlots)
	for _, paths := range byDirectory {
		group.Go(func() error { return p.copyUpPaths(ctx, paths) })
	}
	return group.Wait()
}

func (p *plan) copyUpPaths(ctx context.Context, paths []string) error {
	for _, current := range paths {
		p.config.ReportProgress(1, 0)
		err := useParent(p.config.Root, current, func(parent *os.File, name string) error {
			return newPathError("copy up", current, copyUp(parent, name))
		})
		if err := cmp.Or(err, ctx.Err()); err != nil {
			return err
		}
	}
	return nil
}

func (p *plan) newEdit(current *node) edit {
	result := edit{
		Path: []byte(current.Path), IsFile: current.action == editFile,
		Before: current.live.attributes, After: current.live.attributes,
	}
	if current.New == nil {
		result.IsRemoved = true
		result.After.ModTime = p.view.GetResidueTime()
		return result
	}
	if current.Old == nil || current.Old.Mode != current.New.Mode {
		result.After.Mode = current.New.Mode
	}
	if current.hasNewTime() {
		result.After.ModTime = p.withLiveTime(current.Path, current.New).ModTime
	}
	return result
}

// slotStager builds the entry of one slot.
type slotStager struct {
	plan    *plan
	staging *staging
	stager  localdir.Stager
}

func (s slotStager) stageSlot(ctx context.Context, slotName string, current *node) (move, error) {
	result := move{Path: []byte(current.Path), HasOld: current.live != nil, HasNew: current.New != nil}
	if err := ctx.Err(); err != nil || current.New == nil {
		return result, err
	}
	if current.live != nil && current.live.fileType == current.New.Type {
		s.stager = s.stager.WithOwner(current.live.owner)
	}
	added := snapshot.Difference{Path: current.Path, New: current.New}
	if err := s.stageEntry(ctx, s.staging.directory, slotName, added); err != nil {
		return result, err
	}
	var status unix.Stat_t
	err := unix.Fstatat(getDescriptor(s.staging.directory), slotName, &status, unix.AT_SYMLINK_NOFOLLOW)
	result.NewInode = status.Ino
	return result, newPathError("stat the copy of", current.Path, err)
}

// stageEntry turns name from d.Old, which an enclosing graft shows there, into d.New.
func (s slotStager) stageEntry(ctx context.Context, parent *os.File, name string, d snapshot.Difference) error {
	if d.New != nil && s.plan.isOmitted(d.Path, d.New) {
		return nil
	}
	if d.Old != nil && (!isDirectory(d.Old) || !isDirectory(d.New)) {
		if err := newRemover(s.plan.config).removeAll(parent, name); err != nil {
			return fmt.Errorf("remove the base's %q: %w", d.Path, err)
		}
		d.Old = nil
	}
	switch {
	case d.New == nil:
		return nil
	case isDirectory(d.New):
		return s.stageDirectory(ctx, parent, name, d)
	}
	if source := s.plan.findLinkSource(d.New); source != nil {
		return s.plan.createLink(source, parent, name)
	}
	err := s.stager.CreateLeaf(ctx, parent, name, s.plan.withLiveTime(d.Path, d.New))
	if err == nil && d.New.Type == tree.File {
		err = s.staging.addUnsynced(parent, name)
	}
	if err != nil {
		return fmt.Errorf("%q: %w", d.Path, err)
	}
	return nil
}

func (s slotStager) stageDirectory(ctx context.Context, parent *os.File, name string, d snapshot.Difference) error {
	var err error
	if index, isGraft := s.plan.graftIndexes[d.Path]; isGraft {
		d.Old = &s.plan.view.Grafts[index].Entry
		err = renameAt(s.staging.directory, view.GetGraftName(index), parent, name, 0)
		if errors.Is(err, unix.EXDEV) {
			err = unix.ENOSPC // Overlayfs gives EXDEV if it cannot store the redirect, whose length is no cause here.
		}
	} else if d.Old == nil {
		err = unix.Mkdirat(getDescriptor(parent), name, 0o700)
	}
	if err != nil {
		return fmt.Errorf("create directory %q: %w", d.Path, err)
	}
	directory, err := openBeneath(parent, name)
	if err != nil {
		return fmt.Errorf("open the copy of %q: %w", d.Path, err)
	}
	defer closeFile(directory)
	if d.Old != nil {
		// The concurrent calls below then do not wait for this directory's copy-up, which a signal would interrupt.
		if err := copyUp(directory, "."); err != nil {
			return fmt.Errorf("copy up %q: %w", d.Path, err)
		}
	}
	err = s.stager.ForEachChild(ctx, d, func(ctx context.Context, child snapshot.Difference) error {
		return s.stageEntry(ctx, directory, path.Base(child.Path), child)
	})
	if err == nil {
		err = s.stageLinks(ctx, directory, d)
	}
	if err != nil {
		return err
	}
	if err := s.stager.SetMetadata(directory, s.plan.withLiveTime(d.Path, d.New)); err != nil {
		return fmt.Errorf("%q: %w", d.Path, err)
	}
	return nil
}

// stageLinks replaces the hard links that a graft has as the target does, because it shows them as separate files.
func (s slotStager) stageLinks(ctx context.Context, directory *os.File, d snapshot.Difference) error {
	if d.Old == nil || !d.Old.HasLinks() {
		return nil
	}
	reader := s.plan.config.Reader
	for original, err := range reader.ListEntries(ctx, d.Old.Ref) {
		if err != nil {
			return err
		}
		if !original.HasLinks() {
			continue
		}
		child := snapshot.Difference{Path: snapshot.JoinPath(d.Path, original.Name), Old: original}
		child.New, err = reader.Lookup(ctx, d.New.Ref, original.Name)
		if child.New != nil && child.New.IsEquivalent(original) {
			err = s.stageEntry(ctx, directory, original.Name, child)
		}
		if err != nil {
			return err
		}
	}
	return nil
}
