package backup

import (
	"context"
	"crypto/rand"
	"fmt"
	"strings"
)

// Two catalogs that are bootstrapped on an empty store each write a marker. The first to use the store claims it.

const claimText = "Tine store claim, format version 1. Only the catalog with this marker may use the store.\n"

func (r Repository) getClaimPrefix() string { return r.ClusterID + "/backups/claims/" }

// FindClaims reports whether r.StoreID has claimed the store, and returns the key of another marker's claim, or "".
func (r Repository) FindClaims(ctx context.Context) (isClaimed bool, foreignKey string, err error) {
	for object, err := range r.Store.List(ctx, r.getClaimPrefix(), "") {
		if err != nil {
			return false, "", fmt.Errorf("list the claims of the store: %w", err)
		}
		if strings.HasPrefix(object.Key, r.getClaimPrefix()+r.StoreID+"-") {
			isClaimed = true
		} else {
			foreignKey = object.Key
		}
	}
	return isClaimed, foreignKey, nil
}

// RecordClaim stores a claim for r.StoreID. Every call writes a new key.
func (r Repository) RecordClaim(ctx context.Context) (key string, err error) {
	key = r.getClaimPrefix() + r.StoreID + "-" + rand.Text()[:8]
	return key, r.Store.Put(ctx, key, []byte(claimText))
}
