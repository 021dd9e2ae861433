package bench

import (
	"context"
	"errors"
	"strings"

	"github.com/nuvola-labs/tine/api/tinev1"
	"github.com/nuvola-labs/tine/internal/base/errcode"
	"github.com/nuvola-labs/tine/internal/dev/bench/treegen"
	"github.com/nuvola-labs/tine/internal/dev/bench/workload"
)

// The ways in which a trunk gets its commits.
const (
	// ViaGit imports each commit of a git repository.
	ViaGit = "git"
	// ViaImport imports a directory after each commit.
	ViaImport = "import"
	// ViaCheckpoint checkpoints one mount after each commit.
	ViaCheckpoint = "checkpoint"
	// ViaFork makes each commit in a fork of the previous one.
	ViaFork = "fork"
)

// trunkWriter advances a generated tree through its history on the first host. It records the series "commit".
// source always describes the latest commit.
type trunkWriter struct {
	source  *source
	via     string
	history *treegen.History
	request *tinev1.ImportRequest
	// revisions are the git commits that have not been imported yet.
	revisions []string
	mount     *mount
}

func (r *run) newTrunkWriter(ctx context.Context, via string, commitCount int) (*trunkWriter, error) {
	if r.Tree.Directory != "" || r.Tree.Manifest != "" || r.Tree.Ref != "" || r.Shard.Count > 1 {
		return nil, errcode.InvalidArgument.Errorf(
			"this benchmark changes a generated tree of its own: remove --tree, --manifest, --ref and --shard",
		)
	}
	if via != ViaGit && via != ViaImport && via != ViaCheckpoint && via != ViaFork {
		return nil, errcode.InvalidArgument.Errorf("--via is %q, and must be git, import, checkpoint or fork", via)
	}
	source := r.newGeneratedSource()
	source.coldHosts = r.listNonImportingHosts()
	w := &trunkWriter{source: source, via: via, history: source.tree.NewHistory()}
	w.request = &tinev1.ImportRequest{Name: r.generateName(), Path: r.generateScratchPath(), Git: via == ViaGit}
	r.announcePhase("generating and importing the trunk")
	err := w.writeFirstCommit(ctx, r, commitCount)
	if err == nil {
		source.ref, err = r.importTree(ctx, "import", w.request)
	}
	return w, err
}

func (w *trunkWriter) writeFirstCommit(ctx context.Context, r *run, commitCount int) error {
	if w.via != ViaGit {
		return w.source.tree.WriteDirectory(ctx, w.request.GetPath(), nil)
	}
	if err := r.createRepository(ctx, w.request.GetPath(), w.source, commitCount); err != nil {
		return err
	}
	output, err := runCommand(ctx, w.request.GetPath(), nil, "git", "rev-list", "--reverse", "main")
	if err == nil {
		revisions := strings.Fields(string(output))
		w.request.Revision = revisions[0]
		w.revisions = revisions[1:]
	}
	return err
}

// commit saves the next commit and returns the files that it changed.
func (w *trunkWriter) commit(ctx context.Context, r *run) (changed []workload.File, err error) {
	changes := w.history.GenerateCommit()
	if w.via == ViaGit {
		w.request.Revision = w.revisions[0]
		w.revisions = w.revisions[1:]
	} else if err := applyChanges(changes, w.request.GetPath()); err != nil {
		return nil, err
	}
	if w.via == ViaGit || w.via == ViaImport {
		w.source.ref, err = r.importTree(ctx, "commit", w.request)
	} else {
		err = r.recordCall(ctx, "commit", func(ctx context.Context) error { return w.commitInMount(ctx, r, changes) })
	}
	return w.source.corpus.ApplyChanges(changes), err
}

func (w *trunkWriter) commitInMount(ctx context.Context, r *run, changes []treegen.Change) (err error) {
	if w.mount == nil {
		w.mount, err = r.fork(ctx, r.hosts[0], w.source.ref, nil)
		if err != nil {
			return err
		}
	}
	if err := applyChanges(changes, w.mount.path); err != nil {
		return err
	}
	result, err := w.mount.createCheckpoint(ctx)
	w.source.ref = formatRef(result.GetCheckpoint())
	r.AddSum("commit.uploaded_bytes", float64(result.GetUploadedBytes()))
	if w.via == ViaFork {
		err = errors.Join(err, r.unmount(ctx, w.mount))
		w.mount = nil
	}
	return err
}

// importIntoNewWorkspace imports the latest commit into a new workspace, which shares nothing with the trunk.
func (w *trunkWriter) importIntoNewWorkspace(ctx context.Context, r *run) (ref string, err error) {
	return r.importTree(ctx, "fresh_import", &tinev1.ImportRequest{
		Name: r.generateName(), Path: w.request.GetPath(), Git: w.request.GetGit(), Revision: w.request.GetRevision(),
	})
}

func applyChanges(changes []treegen.Change, root string) error {
	for _, change := range changes {
		if err := change.Apply(root); err != nil {
			return err
		}
	}
	return nil
}
