package bench

import (
	"cmp"
	"context"
	"io"
	"math/rand/v2"
	"os"
	"path/filepath"

	"github.com/nuvola-labs/tine/api/tinev1"
	"github.com/nuvola-labs/tine/internal/base/errcode"
	"github.com/nuvola-labs/tine/internal/dev/bench/treegen"
	"github.com/nuvola-labs/tine/internal/dev/bench/workload"
)

// DefaultFileCount is the size of the generated tree, about 200 MB, if a TreeConfig names no other.
const DefaultFileCount = 50_000

// TreeConfig says which tree the jobs fork, and how they know its content.
type TreeConfig struct {
	// FileCount and Seed name a generated tree. FileCount is 0 for a real tree, which Directory or Manifest describes.
	FileCount int
	Seed      uint64
	// Directory holds the tree already. The run does not modify it.
	Directory string
	// Manifest is a file from workload.Corpus.WriteManifest, which replaces a scan of Directory.
	Manifest string
	// Ref is a snapshot of the tree. If it is empty, the run imports one.
	Ref string
}

// source is the tree of a run.
type source struct {
	corpus *workload.Corpus
	// tree is nil for a real tree, and directory is empty if this machine has no copy.
	tree      *treegen.Tree
	directory string
	ref       string
	// coldHosts have not imported the tree, unless there is no other.
	coldHosts []*host
}

// loadSource describes the tree. It writes a generated one if there is no snapshot yet, or if needsDirectory is set.
func (r *run) loadSource(ctx context.Context, needsDirectory bool) (s *source, err error) {
	config := r.Tree
	if r.Shard.Count > 1 && config.Ref == "" {
		return nil, errcode.InvalidArgument.Errorf(
			"--shard needs --ref: import the tree once, on a host that runs no shard",
		)
	}
	s = &source{ref: config.Ref, coldHosts: r.hosts}
	if config.Directory != "" {
		s.directory, err = filepath.Abs(config.Directory)
		if err != nil {
			return nil, err
		}
	}
	switch {
	case config.Manifest != "":
		s.corpus, err = readFileWith(config.Manifest, workload.ReadManifest)
	case config.Directory != "" && config.FileCount == 0:
		r.announcePhase("scanning %s", s.directory)
		s.corpus, err = workload.ScanDirectory(ctx, s.directory)
	default:
		generated := r.newGeneratedSource()
		s.tree = generated.tree
		s.corpus = generated.corpus
	}
	if err != nil || s.directory != "" || s.ref != "" && !needsDirectory {
		return s, err
	}
	if s.tree == nil {
		return nil, errcode.InvalidArgument.Errorf("this run needs the files of the manifest's tree: add --tree DIR")
	}
	r.announcePhase("generating the tree")
	s.directory = r.generateScratchPath()
	return s, s.tree.WriteDirectory(ctx, s.directory, nil)
}

func (r *run) newGeneratedSource() *source {
	tree := treegen.New(r.Tree.Seed, cmp.Or(r.Tree.FileCount, DefaultFileCount))
	return &source{tree: tree, corpus: workload.NewGeneratedCorpus(tree)}
}

func readFileWith[T any](path string, read func(io.Reader) (T, error)) (value T, err error) {
	file, err := os.Open(path)
	if err != nil {
		return value, err
	}
	defer file.Close() //nolint:errcheck // It was only read.
	return read(file)
}

// prepareSource is loadSource, followed by an import on the first host if there is no snapshot yet.
func (r *run) prepareSource(ctx context.Context, needsDirectory bool) (*source, error) {
	s, err := r.loadSource(ctx, needsDirectory)
	if err != nil {
		return nil, err
	}
	r.chooseColdHosts(s)
	return s, r.importSource(ctx, s)
}

// chooseColdHosts sets aside the host that importSource will use.
func (r *run) chooseColdHosts(s *source) {
	if s.ref == "" {
		s.coldHosts = r.listNonImportingHosts()
	}
}

// importSource imports the tree on the first host, unless there is a snapshot already.
func (r *run) importSource(ctx context.Context, s *source) (err error) {
	if s.ref == "" {
		r.announcePhase("importing on %s", r.hosts[0].name)
		s.ref, err = r.importTree(ctx, "import", &tinev1.ImportRequest{Name: r.generateName(), Path: s.directory})
	}
	return err
}

func (r *run) listNonImportingHosts() []*host {
	if len(r.hosts) > 1 {
		return r.hosts[1:]
	}
	r.AddNote("not cold: the only host also imported the tree")
	return r.hosts
}

// firstUnassignedID is above the uids and gids of a machine's users.
const firstUnassignedID = 1 << 30

// drawColdOwner returns an owner that no earlier mount has used. Mounts of one owner share the kernel's pages of equal
// files, even across snapshots, so a second import of one directory would otherwise be read warm.
func (r *run) drawColdOwner() *tinev1.Owner {
	if os.Geteuid() != 0 {
		r.AddNote("not root: the kernel may still cache files that an earlier run read from the same directory")
		return nil
	}
	id := firstUnassignedID + rand.Uint32N(firstUnassignedID/2)
	return &tinev1.Owner{Uid: id, Gid: id}
}
