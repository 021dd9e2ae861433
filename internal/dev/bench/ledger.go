package bench

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"os"
	"slices"

	"github.com/nuvola-labs/tine/api/controlv1"
	"github.com/nuvola-labs/tine/api/tinev1"
	"github.com/nuvola-labs/tine/internal/base/errcode"
	"github.com/nuvola-labs/tine/internal/dev/bench/workload"
)

// ledgerEntry is one line of a ledger: an acknowledged checkpoint, and the package that its turn edited.
// A ledger outlasts its run and the run's hosts, so that other hosts can check what was acknowledged.
type ledgerEntry struct {
	Workspace string          `json:"workspace"`
	Sequence  uint64          `json:"sequence"`
	KeepLast  uint64          `json:"keep_last"`
	Files     []workload.File `json:"files"`
}

// isReleased reports whether retention may have deleted the checkpoint once its workspace has reached headSequence.
func (e ledgerEntry) isReleased(headSequence uint64) bool {
	return e.KeepLast > 0 && headSequence >= e.Sequence+e.KeepLast
}

// appendToLedger does nothing in a run without a ledger. An entry is one write, so concurrent calls do not interleave.
func (r *run) appendToLedger(checkpoint *tinev1.Checkpoint, files []workload.File) error {
	if r.ledger == nil {
		return nil
	}
	entry := ledgerEntry{checkpoint.GetWorkspace(), checkpoint.GetSequence(), r.keepLast, files}
	return json.NewEncoder(r.ledger).Encode(entry)
}

func readLedger(path string) (entries []ledgerEntry, err error) {
	file, err := os.Open(path)
	if err != nil {
		return nil, err
	}
	defer file.Close() //nolint:errcheck // Nothing was written.
	for decoder := json.NewDecoder(file); ; {
		var entry ledgerEntry
		if err := decoder.Decode(&entry); errors.Is(err, io.EOF) {
			return entries, nil
		} else if err != nil {
			return nil, errcode.InvalidArgument.Errorf("entry %d of the ledger %q: %w", len(entries)+1, path, err)
		}
		entries = append(entries, entry)
	}
}

// ReadBack checks the checkpoints in the ledger of an earlier run. A missing checkpoint is a wrong result, unless
// retention has released it.
type ReadBack struct {
	LedgerPath string
	// SampleCount, if not 0, is the size of a random sample that is read in place of all retained checkpoints.
	SampleCount int
}

func (s *ReadBack) execute(ctx context.Context, r *run) error {
	if err := r.requireBackend(); err != nil {
		return err
	}
	entries, err := readLedger(s.LedgerPath)
	if err != nil {
		return err
	}
	r.AddSum("acknowledged_count", float64(len(entries)))
	lastSequences := map[string]uint64{}
	for _, entry := range entries {
		lastSequences[entry.Workspace] = max(lastSequences[entry.Workspace], entry.Sequence)
	}
	entries = slices.DeleteFunc(entries, func(e ledgerEntry) bool { return e.isReleased(lastSequences[e.Workspace]) })
	r.AddSum("retained_count", float64(len(entries)))
	if s.SampleCount > 0 && s.SampleCount < len(entries) {
		rand.New(rand.NewPCG(r.Seed, 0)).Shuffle(len(entries), func(i, j int) {
			entries[i], entries[j] = entries[j], entries[i]
		})
		entries = entries[:s.SampleCount]
	}
	r.announcePhase("reading back %d checkpoints", len(entries))
	return runBounded(ctx, len(entries), func(ctx context.Context, index int) error {
		_ = r.recordCall(ctx, "read_back", func(ctx context.Context) error { // The report has the error.
			return r.checkLedgerEntry(ctx, r.hosts[index%len(r.hosts)], entries[index])
		})
		return nil
	})
}

func (r *run) checkLedgerEntry(ctx context.Context, h *host, entry ledgerEntry) error {
	ref := fmt.Sprintf("%s@%d", entry.Workspace, entry.Sequence)
	m, err := r.mountReadOnly(ctx, h, ref)
	if err == nil {
		return errors.Join(workload.FileSet{entry.Files}.ReadSerially(ctx, m.path), r.unmount(ctx, m))
	}
	if !errors.Is(err, errcode.NotFound) {
		return err
	}
	// Checkpoints whose acknowledgement was lost are not in the ledger, and can have displaced this one.
	head, resolveErr := r.control.Resolve(ctx, &controlv1.ResolveRequest{Ref: entry.Workspace})
	if resolveErr != nil && !errors.Is(resolveErr, errcode.NotFound) {
		return resolveErr
	}
	if !entry.isReleased(head.GetCheckpoint().GetSequence()) {
		return newWrongResultError("the acknowledged checkpoint %s is missing: %v", ref, err)
	}
	r.AddSum("displaced_count", 1)
	return nil
}
