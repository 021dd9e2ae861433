package capture

import (
	"context"
	"crypto/rand"
	"slices"
	"strconv"
	"strings"

	"github.com/nuvola-labs/tine/internal/format/metadata"
	"github.com/nuvola-labs/tine/internal/linux/watch"
	"github.com/nuvola-labs/tine/internal/snapshot"
)

const (
	maxHistoryBytes   = 4 << 20
	pathOverheadBytes = 48
	// publicDirectoryMode lets the group and all others list and enter a directory.
	publicDirectoryMode = 0o055
)

// history records which scan last saw each path change. Its tokens name a scan of one Tracker.
type history struct {
	tokenPrefix string
	scanNumber  uint64
	// oldestScan is the first whose token is still usable. The empty token is that of scan 0.
	oldestScan uint64
	lastScans  map[string]uint64
	byteCount  int
}

func newHistory() history {
	return history{tokenPrefix: "tine:" + rand.Text() + ":", lastScans: map[string]uint64{}}
}

// forget invalidates the tokens of all earlier scans.
func (h *history) forget() {
	h.scanNumber++
	h.oldestScan = h.scanNumber
	h.lastScans = map[string]uint64{}
	h.byteCount = 0
}

func (h *history) addPath(path string) {
	if _, isKnown := h.lastScans[path]; !isKnown {
		h.byteCount += len(path) + pathOverheadBytes
		if h.byteCount > maxHistoryBytes {
			h.forget()
			return
		}
	}
	h.lastScans[path] = h.scanNumber
}

// recordScan moves index to root, and records the paths that differ or that hints name.
func (h *history) recordScan(index *index, root *node, hints *watch.Hints) {
	previous := index.root
	if previous == nil || hints.Incomplete {
		index.setRoot(root)
		h.forget()
		return
	}
	h.scanNumber++
	// A file that was open may have changed under the same signature, and an excluded one is not examined.
	for _, path := range slices.Concat(index.listPaths(index.watched), index.listPaths(index.excluded)) {
		h.addPath(path)
	}
	index.setRoot(root)
	listDifferences("", previous, root, true, h.addPath)
	// A directory that is gone or new is covered by the event on its own name.
	for inode, names := range hints.Entries {
		directory, isFound := index.findDirectory(inode)
		if !isFound || hints.NewDirectories[inode] || directory.node.name == indexName {
			continue
		}
		for name, events := range names {
			_, child := directory.node.findChild(name)
			path, isMerged := index.getPath(location{inode, &node{attributes: attributes{name: name}}})
			if !events.InvolvesDirectory() {
				h.addPath(path)
			} else if !events.IsOnlyMoveIn() || !isMerged || !isCopiedUp(child) {
				h.addPath(path)
				h.addPath(path + "/")
			}
		}
	}
}

// isCopiedUp reports whether a child of a merged directory is the base's directory of the same name.
func isCopiedUp(child *node) bool { return child.isDirectory() && !child.isOpaque && child.link == "" }

// listDifferences calls addPath for what differs between two versions of a directory, in the form of ChangedSince.
func listDifferences(directory string, before, after *node, isMerged bool, addPath func(string)) {
	pairChildren(before, after, func(name string, before, after *node) {
		path := snapshot.JoinPath(directory, name)
		switch {
		case before == nil && isMerged && isCopiedUp(after):
			listDirectoryDifferences(path, nil, after, true, addPath)
		case before.isDirectory() && after.isDirectory() && before.inode == after.inode:
			listDirectoryDifferences(path, before, after, isMerged && isCopiedUp(after), addPath)
		case before.isDirectory() || after.isDirectory() || after != nil && after.kind == kindHidden && before == nil:
			// A whiteout may hide a directory.
			addPath(path)
			addPath(path + "/")
		default:
			addPath(path)
		}
	})
}

// listDirectoryDifferences is listDifferences, and also adds a directory whose mode or owner may have changed, because
// a reader may now see other files in it. A path below the directory makes git list it again in any case.
func listDirectoryDifferences(directory string, before, after *node, isMerged bool, addPath func(string)) {
	isReported := false
	listDifferences(directory, before, after, isMerged, func(path string) {
		isReported = true
		addPath(path)
	})
	// A change of an entry sets both times of its directory.
	hasNewAttributes := before == nil ||
		before.changeTime != after.changeTime && after.changeTime != after.modTime.Time().UnixNano()
	if before != nil && (before.mode != after.mode || before.loss != after.loss) {
		addPath(directory + "/")
	} else if hasNewAttributes && !isReported {
		addPath(directory + "/.")
	}
}

// appendPrivateDirectories appends the directories of other users that the mount's owner may be unable to read.
// In a fork they belong to that owner, so what was seen of them here is not valid there.
func appendPrivateDirectories(paths []string, path string, directory *node) []string {
	if directory.childLoss&metadata.Owner == 0 {
		return paths
	}
	for _, child := range directory.children {
		switch {
		case !child.isDirectory():
		case child.loss&metadata.Owner != 0 && child.mode&publicDirectoryMode != publicDirectoryMode:
			paths = append(paths, snapshot.JoinPath(path, child.name)+"/")
		default:
			paths = appendPrivateDirectories(paths, snapshot.JoinPath(path, child.name), child)
		}
	}
	return paths
}

// ChangedSince returns every path that may have changed since token was issued, and the token for the next call.
// A path that ends in "/" stands for everything below it, and one that ends in "/." for the directory alone.
// The empty token means since the layer was created.
// If isKnown is false, anything may have changed, and ListPaths is the fallback. nextToken is valid anyway.
func (t *Tracker) ChangedSince(
	ctx context.Context, token string,
) (paths []string, nextToken string, isKnown bool, err error) {
	if err := t.acquireLock(ctx); err != nil {
		return nil, "", false, err
	}
	defer t.releaseLock()
	if err := t.scan(ctx); err != nil {
		return nil, "", false, err
	}
	nextToken = t.history.getToken()
	since, isKnown := t.history.parseToken(token)
	if !isKnown {
		return nil, nextToken, false, nil
	}
	paths = appendPrivateDirectories(t.index.listPaths(t.index.excluded), "", t.index.root)
	for path, scanNumber := range t.history.lastScans {
		if scanNumber > since {
			paths = append(paths, path)
		}
	}
	paths, err = t.resolveIndexPaths(ctx, paths)
	if err != nil {
		return nil, "", false, err
	}
	slices.Sort(paths)
	return slices.Compact(paths), nextToken, true, nil
}

// ListPaths returns everything in which the layer differs from the base now, in the form of ChangedSince.
// An entry that was created and deleted again is not in paths, but it was in one of mergedDirectories:
// the base's directories that have been copied up, with "" for the root.
func (t *Tracker) ListPaths(ctx context.Context) (paths, mergedDirectories []string, nextToken string, err error) {
	if err := t.acquireLock(ctx); err != nil {
		return nil, nil, "", err
	}
	defer t.releaseLock()
	if err := t.scan(ctx); err != nil {
		return nil, nil, "", err
	}
	paths = t.index.listPaths(t.index.excluded)
	listDifferences("", nil, t.index.root, true, func(path string) { paths = append(paths, path) })
	paths, err = t.resolveIndexPaths(ctx, paths)
	if err != nil {
		return nil, nil, "", err
	}
	slices.Sort(paths)
	return slices.Compact(paths), appendMergedDirectories(nil, "", t.index.root), t.history.getToken(), nil
}

func appendMergedDirectories(paths []string, path string, directory *node) []string {
	paths = append(paths, path)
	for _, child := range directory.children {
		if isCopiedUp(child) {
			paths = appendMergedDirectories(paths, snapshot.JoinPath(path, child.name), child)
		}
	}
	return paths
}

func (h *history) getToken() string { return h.tokenPrefix + strconv.FormatUint(h.scanNumber, 10) }

func (h *history) parseToken(token string) (scanNumber uint64, isKnown bool) {
	if token == "" {
		return 0, h.oldestScan == 0
	}
	digits, hasPrefix := strings.CutPrefix(token, h.tokenPrefix)
	scanNumber, err := strconv.ParseUint(digits, 10, 64)
	return scanNumber, hasPrefix && err == nil && scanNumber >= h.oldestScan && scanNumber <= h.scanNumber
}
