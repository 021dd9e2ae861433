// Package storeid ties a cluster to one object store.
//
// The store holds a marker object with a random name, and the catalog records that name. A node writes to and deletes
// from a store only after it has found the marker there.
package storeid

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"strings"
	"sync/atomic"

	"golang.org/x/sync/errgroup"

	"github.com/nuvola-labs/tine/internal/base/errcode"
	"github.com/nuvola-labs/tine/internal/store"
)

const (
	// markerText is for people. Only the existence of the key counts, so an operator can put a deleted marker back.
	markerText = "Tine store marker, format version 1. The cluster writes only to a store that has this object.\n"

	maxConcurrentProbes = 8
)

// ErrWrongStore marks the errors which say that a store is not the cluster's.
var ErrWrongStore = errors.New("the configured store is not this cluster's")

// GetKey returns the key of the marker storeID.
func GetKey(clusterID, storeID string) string { return clusterID + "/identity/" + storeID }

// CreateMarker writes a marker and returns its id. Every call uses a new key, so a failed one can be repeated.
func CreateMarker(ctx context.Context, target store.Store, clusterID string) (string, error) {
	storeID := strings.ToLower(rand.Text())
	if err := target.Put(ctx, GetKey(clusterID, storeID), []byte(markerText)); err != nil {
		return "", fmt.Errorf("write the store's marker: %w", err)
	}
	return storeID, nil
}

// CheckMarker returns ErrWrongStore, in the class errcode.FailedPrecondition, if target lacks the marker storeID.
func CheckMarker(ctx context.Context, target store.Store, clusterID, storeID string) error {
	key := GetKey(clusterID, storeID)
	_, err := target.Get(ctx, key, 0, 1)
	if errcode.Classify(err) == errcode.NotFound {
		return errcode.FailedPrecondition.Errorf("%w: it has no marker object %q; correct this node's store_dir or S3 "+
			"settings and restart it (%s)", ErrWrongStore, key, err.Error())
	}
	if err != nil {
		return fmt.Errorf("read the store's marker: %w", err)
	}
	return nil
}

// CheckSample returns ErrWrongStore unless target has more than half of keys, or keys is empty.
// It decides which store gets the marker of a cluster that has data already. It needs only a majority because a host
// of release 0.1.0 may have written some packs to the wrong store.
func CheckSample(ctx context.Context, target store.Store, keys []string) error {
	var missingCount atomic.Int64
	var missingKey atomic.Pointer[string]
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(maxConcurrentProbes)
	for _, key := range keys {
		group.Go(func() error {
			_, err := target.Get(ctx, key, 0, 1)
			if errcode.Classify(err) != errcode.NotFound {
				return err
			}
			missingCount.Add(1)
			missingKey.Store(&key)
			return nil
		})
	}
	if err := group.Wait(); err != nil {
		return fmt.Errorf("look for the cluster's packs in the store: %w", err)
	}
	if count := int(missingCount.Load()); count > 0 && 2*count >= len(keys) {
		return errcode.FailedPrecondition.Errorf("%w: it lacks %d of %d sampled packs, such as %q; correct this "+
			"server's store_dir or S3 settings, or delete the workspaces that `tine verify --all` names",
			ErrWrongStore, count, len(keys), *missingKey.Load())
	}
	return nil
}
