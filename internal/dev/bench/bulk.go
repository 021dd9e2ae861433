package bench

import (
	"context"
	"errors"
	"os"
	"path/filepath"

	"github.com/nuvola-labs/tine/internal/dev/bench/treegen"
	"github.com/nuvola-labs/tine/internal/dev/bench/workload"
)

// Bulk measures the creation and the checkpoint of many new files, as after installing dependencies.
type Bulk struct {
	FileCount   int
	ByteCount   int64
	RepeatCount int
	// SameFiles gives every fork the same files, which shows deduplication between workspaces.
	SameFiles bool
}

func (s *Bulk) execute(ctx context.Context, r *run) error {
	source, err := r.prepareSource(ctx, false)
	if err != nil {
		return err
	}
	r.DeclarePrimarySeries("create", "checkpoint")
	r.AddRatio("create.p50", "local.create.p50")
	r.AddRatio("checkpoint.p50", "bare.upload.p50")
	for round := range s.RepeatCount {
		r.announcePhase("round %d of %d", round+1, s.RepeatCount)
		seed := r.Seed + 1
		if !s.SameFiles {
			seed += uint64(round)
		}
		if err := s.runRound(ctx, r, source, s.generateTree(seed)); err != nil {
			return err
		}
	}
	return nil
}

func (s *Bulk) generateTree(seed uint64) *treegen.Tree {
	tree := treegen.New(seed, s.FileCount)
	byteCount := 1
	for index := range tree.Packages {
		for _, file := range tree.ListFiles(index) {
			byteCount += file.Size
		}
	}
	tree.SizeScale = float64(s.ByteCount) / float64(byteCount)
	return tree
}

func (s *Bulk) runRound(ctx context.Context, r *run, source *source, tree *treegen.Tree) error {
	const directory = "tine-bench-dependencies"
	localCopy := r.generateScratchPath()
	err := r.RecordCall("local.create", func() error { return tree.WriteDirectory(ctx, localCopy, nil) })
	if err := errors.Join(err, os.RemoveAll(localCopy)); err != nil {
		return err
	}
	m, err := r.fork(ctx, source.coldHosts[0], source.ref, nil)
	if err != nil {
		return err
	}
	err = r.RecordCall("create", func() error {
		return tree.WriteDirectory(ctx, filepath.Join(m.path, directory), nil)
	})
	if err != nil {
		return err
	}
	var ref string
	var uploadedBytes uint64
	err = r.recordCall(ctx, "checkpoint", func(ctx context.Context) error {
		result, err := m.createCheckpoint(ctx)
		ref = formatRef(result.GetCheckpoint())
		uploadedBytes = result.GetUploadedBytes()
		return err
	})
	if err != nil {
		return err
	}
	r.AddSum("uploaded_bytes", float64(uploadedBytes))
	if r.Backend != nil {
		if err := r.measureBareUpload(ctx, int(uploadedBytes)); err != nil {
			return err
		}
	}
	r.inspectSnapshot(ctx, chooseOtherHost(r.hosts, m.host), ref, func(ctx context.Context, root string) error {
		return workload.NewGeneratedCorpus(tree).ListAll().ReadInParallel(ctx, filepath.Join(root, directory))
	})
	return nil
}
