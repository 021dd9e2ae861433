package capture

import (
	"bytes"
	"encoding/gob"
	"errors"
	"io/fs"
	"maps"
	"os"
	"path"
	"slices"

	"golang.org/x/sys/unix"

	"github.com/nuvola-labs/tine/internal/linux/fd"
	"github.com/nuvola-labs/tine/internal/snapshot"
)

const (
	// movesName is a file beside the upper directory, with a gob of []moves. It exists only in a layer that has exclude
	// patterns, once a checkpoint has followed the rename of a directory of the base.
	movesName = "moves"
	// maxMovesCount bounds the consecutive captures of unknown outcome that the file describes.
	maxMovesCount = 8
)

// moves maps the base's path of each renamed directory to its path in one capture.
//
// An excluded entry keeps its saved version when its directory is renamed, unless a checkpoint has saved its deletion.
// Only the head tells which, and a tracker with no committed capture needs moves to find the directory in the head.
type moves map[string]string

// translatePath returns the capture's path of a directory of the base.
func (m moves) translatePath(basePath string) string {
	for prefix := basePath; prefix != "." && prefix != ""; prefix = path.Dir(prefix) {
		if moved, isFound := m[prefix]; isFound {
			return moved + basePath[len(prefix):]
		}
	}
	return basePath
}

func (x *index) listMoves() moves {
	found := moves{}
	for replacement := range x.replacements {
		// A graft is a second view of a directory of the base, which may also be at its own path.
		if !isMoved(replacement.node) || replacement.node.isInGraft {
			continue
		}
		var nodes []*node
		for current := replacement; current.parent != 0 && len(nodes) <= maxDepth; {
			nodes = append(nodes, current.node)
			current, _ = x.findDirectory(current.parent)
		}
		directory := directoryVersion{lower: lowerRoot}
		for _, child := range slices.Backward(nodes) {
			directory = directory.getChild(child)
		}
		if directory.lower.exists {
			found[directory.lower.path] = directory.path
		}
	}
	return found
}

// readMoves returns those of each capture that the head may have been built from, the latest first.
func (t *Tracker) readMoves() ([]moves, error) {
	if known := t.storedMoves.Load(); known != nil {
		return *known, nil
	}
	stored := []moves{{}}
	data, err := os.ReadFile(path.Join(fd.GetPath(t.config.Root), movesName))
	if err == nil {
		stored = nil
		err = gob.NewDecoder(bytes.NewReader(data)).Decode(&stored)
	}
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return nil, err
	}
	t.storedMoves.Store(&stored)
	return stored, nil
}

// listHeadDirectories returns the paths that the head may have for a directory of the base, the likeliest first.
func (t *Tracker) listHeadDirectories(basePath string) (paths []string, err error) {
	stored, err := t.readMoves()
	for _, candidate := range stored {
		paths = append(paths, candidate.translatePath(basePath))
	}
	return paths, err
}

// RecordMoves stores the capture's renames durably. Call it before the snapshot is published.
// A full volume must not stop a checkpoint, so it then keeps the earlier record.
func (c *Capture) RecordMoves() error {
	if c.moves == nil {
		return nil
	}
	stored, err := c.tracker.readMoves()
	if err != nil {
		return err
	}
	earlier := stored
	if c.previous != nil {
		earlier = []moves{c.previous.getMoves()}
	}
	updated := slices.CompactFunc(append([]moves{c.moves}, earlier...), maps.Equal)
	updated = updated[:min(len(updated), maxMovesCount)]
	if slices.EqualFunc(updated, stored, maps.Equal) {
		return nil
	}
	var data bytes.Buffer
	if err := gob.NewEncoder(&data).Encode(updated); err != nil {
		return err
	}
	c.tracker.storedMoves.Store(nil)
	err = fd.WriteDurably(snapshot.JoinPath(fd.GetPath(c.tracker.config.Root), movesName), data.Bytes())
	if errors.Is(err, unix.ENOSPC) {
		return nil
	}
	return err
}
