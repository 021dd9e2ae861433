package bench

import (
	"context"
	"crypto/sha256"
	"errors"
	"io"
	"math/rand/v2"
	"os"
	"path/filepath"

	"github.com/cespare/xxhash/v2"
)

const randomFileName = "tine-bench-random"

// Neighbours measures a checkpoint of a few megabytes, alone and while other forks of its host upload much more.
type Neighbours struct {
	NeighbourCount            int
	NeighbourBytes, ByteCount int64
	// IdleCount is the number of checkpoints before the neighbours start.
	IdleCount int
}

// randomFile is an incompressible file in a fork, and the checkpoint that holds it.
type randomFile struct {
	mount *mount
	hash  uint64
	ref   string
}

func (s *Neighbours) execute(ctx context.Context, r *run) error {
	source, err := r.prepareSource(ctx, false)
	if err != nil {
		return err
	}
	r.DeclarePrimarySeries("idle.checkpoint", "busy.checkpoint")
	r.AddRatio("busy.checkpoint.p50", "idle.checkpoint.p50")
	r.AddRatio("busy.checkpoint.p99", "idle.checkpoint.p50")
	files := make([]randomFile, 1+s.NeighbourCount)
	for index := range files {
		files[index].mount, err = r.fork(ctx, source.coldHosts[0], source.ref, nil)
		if err != nil {
			return err
		}
	}
	for range s.IdleCount {
		if err := files[0].rewriteAndSave(ctx, r, s.ByteCount, "idle.checkpoint"); err != nil {
			return err
		}
	}
	if err := s.measureBusyHost(ctx, r, &files[0], files[1:]); err != nil {
		return err
	}
	r.announcePhase("reading back %d checkpoints", len(files))
	for _, file := range files {
		r.inspectSnapshot(ctx, chooseOtherHost(r.hosts, file.mount.host), file.ref, file.checkContent)
	}
	return nil
}

func (s *Neighbours) measureBusyHost(ctx context.Context, r *run, probe *randomFile, neighbours []randomFile) error {
	r.announcePhase("writing and saving the files of %d neighbours", len(neighbours))
	for index := range neighbours {
		if err := neighbours[index].rewrite(r, s.NeighbourBytes); err != nil {
			return err
		}
	}
	var probeErr error
	stopProbing := startLoop(ctx, func(loopCtx context.Context) {
		probeErr = probe.rewriteAndSave(ctx, r, s.ByteCount, "busy.checkpoint")
		if probeErr != nil {
			<-loopCtx.Done()
		}
	})
	err := runConcurrently(ctx, len(neighbours), len(neighbours), func(ctx context.Context, index int) error {
		return neighbours[index].save(ctx, r, "neighbour.checkpoint")
	})
	stopProbing()
	return errors.Join(err, probeErr)
}

func (f *randomFile) rewriteAndSave(ctx context.Context, r *run, byteCount int64, series string) error {
	if err := f.rewrite(r, byteCount); err != nil {
		return err
	}
	return f.save(ctx, r, series)
}

// rewrite gives the file contents that no other has, so that nothing is deduplicated.
func (f *randomFile) rewrite(r *run, byteCount int64) error {
	file, err := os.Create(filepath.Join(f.mount.path, randomFileName))
	if err != nil {
		return err
	}
	hash := xxhash.New()
	_, err = io.CopyN(io.MultiWriter(file, hash), rand.NewChaCha8(sha256.Sum256([]byte(r.generateName()))), byteCount)
	f.hash = hash.Sum64()
	return errors.Join(err, file.Close())
}

func (f *randomFile) save(ctx context.Context, r *run, series string) error {
	return r.recordCall(ctx, series, func(ctx context.Context) error {
		result, err := f.mount.createCheckpoint(ctx)
		f.ref = formatRef(result.GetCheckpoint())
		return err
	})
}

func (f *randomFile) checkContent(_ context.Context, root string) error {
	file, err := os.Open(filepath.Join(root, randomFileName))
	if err != nil {
		return err
	}
	defer func() { _ = file.Close() }() // The file is only read.
	hash := xxhash.New()
	if _, err := io.Copy(hash, file); err != nil {
		return err
	}
	if hash.Sum64() != f.hash {
		return newWrongResultError("%s of %s has hash %x, expected %x", randomFileName, f.ref, hash.Sum64(), f.hash)
	}
	return nil
}
