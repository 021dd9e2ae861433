package traffic

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"

	"github.com/nuvola-labs/tine/test/fault/history"
)

// A fault that waits for a step requests the kind of call that has this step. The shard's requestedAgent then repeats
// that call, and whatever the call needs first, while the other agents continue at random. All of it is recorded and
// checked like any other operation.
//
// A rescue needs a fenced mount. So requestedAgent names its workspace in a takeover request, and the last agent of
// each other shard mounts that workspace by force.
//
// Both requests are symlinks in Config.Directory, whose targets are their values. They need recorders on one machine.
const (
	requestedAgent = 0
	callSuffix     = ".call"
	takeoverSuffix = ".takeover"
)

func getRequestPath(directory string, shard int, suffix string) string {
	return filepath.Join(directory, fmt.Sprint("shard", shard, suffix))
}

// readRequest returns "" if there is no request at path.
func readRequest(path string) string {
	value, _ := os.Readlink(path)
	return value
}

// writeRequest removes the request at path if value is empty.
func writeRequest(path, value string) error {
	if readRequest(path) == value {
		return nil
	}
	if err := os.Remove(path); err != nil && !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	if value == "" {
		return nil
	}
	return os.Symlink(value, path)
}

// RequestCall makes the recorder of shard in directory repeat calls of kind: Fork, which includes Mount, or Save,
// Restore, Rescue, Unmount or Discard. An empty kind ends the request. A request outlasts the recorder's restart.
func RequestCall(directory string, shard int, kind history.Kind) error {
	return writeRequest(getRequestPath(directory, shard, callSuffix), string(kind))
}

// readRequests updates the agent's view of the requests, and its own takeover request.
func (a *agent) readRequests(isDraining bool) error {
	a.requestedKind = ""
	a.takeoverWorkspace = ""
	if a.index == a.AgentCount-1 && !isDraining {
		a.takeoverWorkspace = a.findTakeoverRequest()
	}
	if a.index != requestedAgent {
		return nil
	}
	if !isDraining {
		a.requestedKind = history.Kind(readRequest(getRequestPath(a.Directory, a.Shard, callSuffix)))
	}
	workspace := ""
	if m := a.mount; a.requestedKind == history.Rescue && m != nil && !m.isFenced && m.hasUnsavedEdit {
		workspace = m.workspace
	}
	return writeRequest(getRequestPath(a.Directory, a.Shard, takeoverSuffix), workspace)
}

func (a *agent) findTakeoverRequest() string {
	paths, _ := filepath.Glob(filepath.Join(a.Directory, "*"+takeoverSuffix)) // The pattern is valid.
	for _, path := range paths {
		if path != getRequestPath(a.Directory, a.Shard, takeoverSuffix) {
			return readRequest(path)
		}
	}
	return ""
}

// chooseRequested returns the next operation towards a call of a.requestedKind, in a mount that is not fenced.
func (a *agent) chooseRequested(ctx context.Context, o *history.Operation) (*history.Operation, []change) {
	if !a.mount.hasUnsavedEdit {
		return a.chooseNewContent(o)
	}
	switch o.Kind = a.requestedKind; o.Kind {
	case history.Fork, history.Unmount:
		o.Kind = history.Unmount
		o.IsSaving = true
	case history.Restore:
		a.chooseRestore(ctx, o)
	case history.Rescue:
		sleep(ctx, retryDelay)
		o.Kind = history.Status // It reports the takeover.
	}
	return o, nil
}

// chooseNewContent returns an edit whose content no checkpoint has. So a checkpoint then uploads a pack, and any
// restore swaps and deletes a file.
func (a *agent) chooseNewContent(o *history.Operation) (*history.Operation, []change) {
	write := fileChange{
		path: getTrunkPath(a.random.IntN(trunkFileCount)), content: generateContent(a.Seed, a.random.Uint64()),
	}
	o.Kind = history.Edit
	o.Files = history.Files{}
	write.describe(o.Files)
	return o, []change{write}
}

func writesTrunkFile(edit *history.Operation) bool {
	for index := range trunkFileCount {
		if edit.Files[getTrunkPath(index)] != "" {
			return true
		}
	}
	return false
}
