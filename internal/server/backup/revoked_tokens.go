package backup

import (
	"context"
	"crypto/rand"
	"encoding/hex"
	"fmt"
	"strings"
)

// A backup knows nothing of the tokens that were revoked after it, so the store has one object for each revocation.

const revokedTokenText = "Tine revoked token, format version 1.\n"

func (r Repository) getRevokedTokenPrefix() string { return r.ClusterID + "/backups/revoked-tokens/" }

// ListRevokedTokens returns the set of the ids that RecordRevokedToken has stored.
func (r Repository) ListRevokedTokens(ctx context.Context) (map[string]bool, error) {
	tokenIDs := map[string]bool{}
	for object, err := range r.Store.List(ctx, r.getRevokedTokenPrefix(), "") {
		if err != nil {
			return nil, fmt.Errorf("list the revoked tokens: %w", err)
		}
		// The name is RANDOM-ID.
		_, encoded, _ := strings.Cut(strings.TrimPrefix(object.Key, r.getRevokedTokenPrefix()), "-")
		if id, err := hex.DecodeString(encoded); err == nil && len(id) > 0 {
			tokenIDs[string(id)] = true
		}
	}
	return tokenIDs, nil
}

// RecordRevokedToken stores the id of a revoked token. Every call writes a new key.
func (r Repository) RecordRevokedToken(ctx context.Context, tokenID string) error {
	key := fmt.Sprintf("%s%s-%x", r.getRevokedTokenPrefix(), rand.Text()[:8], tokenID)
	return r.Store.Put(ctx, key, []byte(revokedTokenText))
}
