package backup

import (
	"cmp"
	"context"
	"crypto/rand"
	"fmt"
	"strconv"
	"strings"
)

// A catalog knows nothing of the restores and recoveries that came after it. So the store has one object for each, and
// the next one begins above all of them. Only the catalog with the highest record may use the store.

const restoreRecordText = "Tine restore record, format version 1.\n"

// Restore identifies a restore or recovery. The zero value stands for a catalog that has had none.
type Restore struct {
	// CommandIndex is the index at which it began.
	CommandIndex uint64
	// Generation orders restores with one CommandIndex. It is 0 in a record of release 0.2.0.
	Generation uint64
}

// Compare orders restores by age, oldest first.
func (r Restore) Compare(other Restore) int {
	return cmp.Or(cmp.Compare(r.CommandIndex, other.CommandIndex), cmp.Compare(r.Generation, other.Generation))
}

func (r Repository) getRestorePrefix() string { return r.ClusterID + "/backups/restores/" }

// FindLastRestore returns the highest Restore that RecordRestore has stored, or the zero value.
func (r Repository) FindLastRestore(ctx context.Context) (Restore, error) {
	return r.findHighestRestore(ctx, 0)
}

// FindOwner is FindLastRestore without the records of release 0.2.0, which only reserved numbers: the earlier catalog
// could stay in service.
func (r Repository) FindOwner(ctx context.Context) (Restore, error) {
	return r.findHighestRestore(ctx, 1)
}

// GetRecordPrefix returns the start of the key of each record of restore.
func (r Repository) GetRecordPrefix(restore Restore) string {
	return fmt.Sprintf("%s%d-%d-", r.getRestorePrefix(), restore.CommandIndex, restore.Generation)
}

func (r Repository) findHighestRestore(ctx context.Context, minGeneration uint64) (last Restore, err error) {
	for object, err := range r.Store.List(ctx, r.getRestorePrefix(), "") {
		if err != nil {
			return Restore{}, fmt.Errorf("list the restores of the catalog: %w", err)
		}
		listed := parseRestore(strings.TrimPrefix(object.Key, r.getRestorePrefix()))
		if listed.Generation >= minGeneration && listed.Compare(last) > 0 {
			last = listed
		}
	}
	return last, nil
}

// parseRestore reads INDEX-GENERATION-RANDOM or INDEX-RANDOM, and returns the zero value for any other name.
func parseRestore(name string) Restore {
	parts := strings.Split(name, "-")
	index, err := strconv.ParseUint(parts[0], 10, 63)
	var generation uint64
	if err == nil && len(parts) > 2 {
		generation, err = strconv.ParseUint(parts[1], 10, 63)
	}
	if err != nil {
		return Restore{}
	}
	return Restore{CommandIndex: index, Generation: generation}
}

// RecordRestore stores restore. Every call writes a new key.
func (r Repository) RecordRestore(ctx context.Context, restore Restore) error {
	return r.Store.Put(ctx, r.GetRecordPrefix(restore)+rand.Text()[:8], []byte(restoreRecordText))
}
