package gitrepo

import (
	"bytes"
	"context"
	"encoding/binary"
	"errors"
	"maps"
	"slices"
	"strings"

	"github.com/nuvola-labs/tine/internal/snapshot"
)

// mergeFactor packs of one level become one of the next, so n imports leave at most 7 log8(n) packs besides the first,
// and an object is packed log8(n) times.
const mergeFactor = 8

var packSuffixes = []string{".pack", ".idx", ".rev", ".mtimes", ".keep"}

// updatePacks packs the objects that the head lacks, records the result in state,
// and returns the changes in objects/pack.
func (m *importer) updatePacks(
	ctx context.Context, previous importState, state *importState, isFastForward bool,
) ([]snapshot.Change, error) {
	if m.source.isShallow {
		if err := m.findShallowCommits(ctx, state); err != nil {
			return nil, err
		}
	}
	kept := slices.Clone(previous.Packs)
	if state.Shallow != previous.Shallow {
		kept = nil
	}
	// A forced import keeps no object of the commits that it abandons: they may have been rewritten to remove a secret.
	for !isFastForward && len(kept) > 0 && !m.repository.isAncestor(ctx, kept[len(kept)-1].Tip, state.Commit) {
		kept = kept[:len(kept)-1]
	}
	var changes []snapshot.Change
	if len(kept) == 0 || kept[len(kept)-1].Tip != state.Commit {
		added := packState{Tip: state.Commit}
		// Nothing is imported on top of a detached commit, so a merge would cost every such import and help none.
		for !m.request.IsDetached && len(kept) >= mergeFactor && kept[len(kept)-mergeFactor+1].Level == added.Level {
			kept = kept[:len(kept)-mergeFactor+1]
			added.Level++
		}
		var err error
		added.Name, err = m.createPack(ctx, added, kept)
		if err != nil {
			return nil, err
		}
		changes, err = m.listPackFiles(added.Name)
		if err != nil {
			return nil, err
		}
		state.Packs = []packState{added}
	}
	state.Packs = slices.Concat(kept, state.Packs)
	var removedNames []string
	for _, removed := range previous.Packs[len(kept):] {
		for _, suffix := range packSuffixes {
			removedNames = append(removedNames, removed.Name+suffix)
		}
	}
	return appendDeletions(changes, removedNames), nil
}

// findShallowCommits sets state.Shallow and state.ShallowParents. The raw format shows the parents that git hides.
func (m *importer) findShallowCommits(ctx context.Context, state *importState) error {
	roots, err := m.repository.run(ctx, "", "rev-list", "--max-parents=0", "--format=raw", state.Commit)
	state.ShallowParents = map[string][]string{}
	var commit string
	for line := range strings.SplitSeq(roots, "\n") {
		switch field, value, _ := strings.Cut(line, " "); field {
		case "commit":
			commit = value
			state.ShallowParents[commit] = nil
		case "parent":
			state.ShallowParents[commit] = append(state.ShallowParents[commit], value)
		}
	}
	state.Shallow = strings.Join(slices.Sorted(maps.Keys(state.ShallowParents)), "\n") + "\n"
	return err
}

func (m *importer) createPack(ctx context.Context, added packState, kept []packState) (name string, err error) {
	revisions := added.Tip + "\n"
	if len(kept) > 0 {
		revisions += "^" + kept[len(kept)-1].Tip + "\n"
	}
	// With no window git copies the source's deltas and searches for no others. A merge has versions worth comparing.
	window := "--window=0"
	if added.Level > 0 {
		window = "--window=10"
	}
	checksum, err := m.repository.run(
		ctx, revisions, "pack-objects", "--revs", "--all-progress", "--delta-base-offset", window,
		m.repository.getPackPath("pack"),
	)
	return "pack-" + checksum, err
}

// listPackFiles returns the files that git wrote for a pack, and two that keep git from ever writing to it.
//
// Before git skips an object that a pack already has, it updates that pack's mtime, and the overlay would copy the
// whole pack up. A .mtimes file marks a cruft pack, for which git writes the object loose instead.
// A .keep file keeps `git gc` from copying the objects into a new pack.
func (m *importer) listPackFiles(name string) ([]snapshot.Change, error) {
	mtimes, err := m.encodeObjectTimes(m.repository.getPackPath(name + ".pack"))
	if err != nil {
		return nil, err
	}
	changes := []snapshot.Change{m.newFile(name+".mtimes", string(mtimes)), m.newFile(name+".keep", "")}
	for _, suffix := range []string{".pack", ".idx", ".rev"} {
		change, err := m.newOutputFile(name+suffix, m.repository.getPackPath(name+suffix))
		if err != nil {
			return nil, err
		}
		change.Mode = 0o444
		changes = append(changes, change)
	}
	return changes, nil
}

// encodeObjectTimes returns a .mtimes file, as gitformat-pack(5) specifies it,
// that gives each object the import's time.
func (m *importer) encodeObjectTimes(packPath string) ([]byte, error) {
	file, size, err := m.repository.openOutput(packPath)
	if err != nil {
		return nil, err
	}
	header := make([]byte, 12)
	packChecksum := make([]byte, m.source.format.Size)
	_, headerErr := file.ReadAt(header, 0)
	_, checksumErr := file.ReadAt(packChecksum, size-int64(len(packChecksum)))
	if err := errors.Join(headerErr, checksumErr, file.Close()); err != nil {
		return nil, err
	}
	objectCount := min(int64(binary.BigEndian.Uint32(header[8:])), size)
	data := binary.BigEndian.AppendUint32([]byte("MTME\x00\x00\x00\x01"), m.source.format.ID)
	data = slices.Concat(
		data, bytes.Repeat(binary.BigEndian.AppendUint32(nil, uint32(m.modTime.Seconds)), int(objectCount)),
		packChecksum,
	)
	checksum := m.source.format.NewHash()
	checksum.Write(data)
	return checksum.Sum(data), nil
}
