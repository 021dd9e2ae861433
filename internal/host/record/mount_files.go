package record

import (
	"bytes"
	"errors"
	"fmt"
	"io/fs"
	"path/filepath"
	"strings"
	"syscall"

	"golang.org/x/sync/errgroup"

	"github.com/nuvola-labs/tine/internal/base/errcode"
	"github.com/nuvola-labs/tine/internal/host/restore/view"
	"github.com/nuvola-labs/tine/internal/linux/fd"
)

// A mount's record is one file, named by its id and its Stage. CreateMount writes its first line, and OpenMount adds a
// second, which replaces the first unless a power loss has torn it. Neither needs a temporary file, so one commit of
// the filesystem's journal makes both durable.

const headSuffix = ".head"

func (s Store) getMountDirectory() string { return filepath.Join(s.directory, "mounts") }

func getName(id string, stage Stage) string { return id + string(stage) }

func (s Store) getStagePath(id string, stage Stage) string {
	return filepath.Join(s.getMountDirectory(), getName(id, stage))
}

// CreateMount sets mount.ID, and writes the record in the stage Requested. That survives the process at once, and a
// power loss after FlushMount. Until then RestoreRequest can write it again from request.
func (s Store) CreateMount(mount *Mount) (request []byte, err error) {
	err = s.ids.create(func(id string) (err error) {
		mount.ID = id
		request, err = encode(mount)
		if err != nil {
			return err
		}
		return s.appendLine(id, "", request)
	})
	if err != nil {
		// Otherwise the next start finds that the mount has no lease.
		_ = s.mounts.Remove(getName(mount.ID, Opening))
		return nil, err
	}
	return request, nil
}

// OpenMount advances mount, which now has its base, from Requested to Opening.
func (s Store) OpenMount(mount *Mount) error {
	data, err := encode(mount)
	if err != nil {
		return err
	}
	return s.appendLine(mount.ID, "\n", data)
}

// FlushMount makes CreateMount and OpenMount durable.
func (s Store) FlushMount(id string) error {
	// A journal commits both at once, and without one they are two writes that need no order.
	var flushes errgroup.Group
	flushes.Go(s.mounts.FlushNames)
	return errors.Join(s.mounts.Flush(getName(id, Opening)), flushes.Wait())
}

// RestoreRequest writes a result of CreateMount durably, if a power loss has taken or torn the record of the mount id.
// Call it before ListMounts.
func (s Store) RestoreRequest(id string, request []byte) error {
	switch _, _, err := s.LoadMount(id); {
	case errors.Is(err, fs.ErrNotExist), errors.Is(err, errcode.Corrupt):
		if err := s.appendLine(id, "\n", request); err != nil {
			return err
		}
	case err != nil:
		return err
	}
	return ignoreMissing(s.FlushMount(id))
}

func (s Store) appendLine(id, separator string, data []byte) error {
	// A power loss can leave zeros after the last flushed byte, so the line ends in the same write.
	return s.mounts.Append(getName(id, Opening), fmt.Appendf(nil, "%s%s\n", separator, data))
}

// MarkMounted advances a mount from Opening to Mounted, with no flush.
func (s Store) MarkMounted(id string) error {
	return ignoreMissing(s.mounts.Rename(getName(id, Opening), getName(id, Mounted)))
}

// SaveMount replaces the record of a mount that has its path, durably. It must not run concurrently with MarkMounted.
func (s Store) SaveMount(mount *Mount) error {
	data, err := encode(mount)
	if err != nil {
		return err
	}
	name := getName(mount.ID, Opening)
	if _, err := s.mounts.Read(name); errors.Is(err, fs.ErrNotExist) {
		name = getName(mount.ID, Mounted)
	}
	return s.mounts.Replace(name, data)
}

// SaveHead replaces a mount's Head. Only one that has a SyncedAttempt is flushed, and is durable with the next stage.
func (s Store) SaveHead(id string, head Head) error {
	data, err := encode(head)
	if err == nil {
		err = s.mounts.Overwrite(id+headSuffix, data)
	}
	if err != nil || head.SyncedAttempt == 0 {
		return err
	}
	return s.mounts.Flush(id + headSuffix)
}

// LoadMount returns a mount's record and its Head, which is its base if no later one can be read.
func (s Store) LoadMount(id string) (*Mount, Head, error) {
	if deletion := s.loadLegacyDeletion(id); deletion != nil {
		return deletion.convert(), Head{SyncedAttempt: deletion.SyncedAttempt}, nil
	}
	var mount *Mount
	err := fs.ErrNotExist
	for _, stage := range stages {
		if errors.Is(err, fs.ErrNotExist) {
			mount, err = s.readMount(id, stage)
		}
	}
	if err != nil {
		return nil, Head{}, err
	}
	var head Head
	if data, err := s.mounts.Read(id + headSuffix); err != nil || decode(id, data, &head) != nil {
		head = Head{Checkpoint: mount.Base}
	}
	return mount, head, nil
}

// readMount returns the last line of the record that is whole.
func (s Store) readMount(id string, stage Stage) (mount *Mount, err error) {
	data, err := s.mounts.Read(getName(id, stage))
	if err != nil {
		return nil, err
	}
	path := s.getStagePath(id, stage)
	for line := range bytes.SplitSeq(bytes.TrimSpace(data), []byte("\n")) {
		decoded := &Mount{}
		err = decode(path, line, decoded)
		// Without a journal, a file that was never flushed may show the earlier content of its blocks.
		if err == nil && decoded.ID != id {
			err = errcode.Corrupt.Errorf("%s has the record of mount %q", path, decoded.ID)
		}
		if err == nil {
			mount = decoded
		} else if !errors.Is(err, errcode.Corrupt) {
			return nil, err
		}
	}
	if mount == nil {
		return nil, err
	}
	return mount, nil
}

// SetStage advances a mount to Unmounted or a later stage durably, or fails and leaves its stage. A layer with no
// record can end too.
func (s Store) SetStage(id string, stage Stage) error {
	name := getName(id, stage)
	for _, earlier := range stages[:min(stage.getIndex(), Removed.getIndex())] {
		earlierName := getName(id, earlier)
		err := s.mounts.Rename(earlierName, name)
		switch {
		case errors.Is(err, fs.ErrNotExist):
			continue
		case errors.Is(err, syscall.ENOSPC) && stage.IsEnded():
			// A crash before the layer is deleted then leaves it listed as unknown.
			return errors.Join(s.mounts.Remove(earlierName), s.mounts.FlushNames())
		case errors.Is(err, syscall.ENOSPC):
			return setOverride(s.getStagePath(id, earlier), true)
		case err != nil:
			return err
		}
		if err := s.mounts.FlushNames(); err != nil {
			return errors.Join(err, s.mounts.Rename(name, earlierName))
		}
		if stage.IsEnded() {
			s.ids.saveEnded(id) // A record that waits for its owner process outlasts its release.
		}
		return nil
	}
	if !stage.IsEnded() {
		return fmt.Errorf("the record of mount %s: %w", id, fs.ErrNotExist)
	}
	if err := s.mounts.Append(name, nil); err != nil {
		return err
	}
	return s.mounts.FlushNames()
}

// GetViews returns the store of the mounts' views. DeleteMount deletes those of its mount.
func (s Store) GetViews() view.Store {
	return view.Store{Directory: filepath.Join(s.directory, "views")}
}

// GetWorktreeDirectory returns the directory for what the host knows of git's linked worktrees.
func (s Store) GetWorktreeDirectory() string { return filepath.Join(s.directory, "worktrees") }

// DeleteMount deletes the files of a mount that has ended, has no layer, and has been released. The latest stage goes
// last, so if a crash interrupts that, recovery repeats it.
func (s Store) DeleteMount(id string) error {
	s.ids.saveEnded(id)
	if err := s.GetViews().DeleteSet(id); err != nil {
		return err
	}
	for _, suffix := range append([]Stage{headSuffix}, stages...) {
		if err := ignoreMissing(s.mounts.Remove(getName(id, suffix))); err != nil {
			return err
		}
	}
	return s.deleteLegacyFiles(id)
}

// ListMounts returns the stage of each mount, and removes the incomplete files of a crash. It flushes what an earlier
// process has left unflushed, since recovery acts on that. Call it before any CreateMount or SaveMount.
func (s Store) ListMounts() (map[string]Stage, error) {
	names, err := s.mounts.List()
	mounts := map[string]Stage{}
	for _, name := range names {
		stage := Stage(filepath.Ext(name))
		id := strings.TrimSuffix(name, string(stage))
		switch {
		case stage == fd.TemporarySuffix:
			err = errors.Join(err, s.mounts.Remove(name))
		case stage == Mounted && !s.recoverLegacyCreation(id):
			continue
		case stage.HasPath() && hasOverride(s.getStagePath(id, stage)):
			stage = Unmounted
		}
		if stage.getIndex() > mounts[id].getIndex() {
			mounts[id] = stage
		}
	}
	s.addLegacyStages(mounts, names)
	for id, stage := range mounts {
		if stage == Opening {
			mounts[id] = s.recoverOpening(id)
		}
	}
	_ = s.mounts.FlushNames() // A host must start on a disk that takes no write.
	return mounts, err
}

// recoverOpening returns the stage of a record that has the suffix of Opening.
func (s Store) recoverOpening(id string) Stage {
	_ = s.mounts.Flush(getName(id, Opening))
	mount, err := s.readMount(id, Opening)
	if mount.HasBase() || err != nil && !errors.Is(err, errcode.Corrupt) {
		return Opening
	}
	return Requested
}

func ignoreMissing(err error) error {
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	}
	return err
}
