package backup

import (
	"context"
	"crypto/rand"
	"encoding/hex"
	"fmt"
	"strconv"
	"strings"
)

// A backup knows nothing of the hosts that were removed after it, so the store has one object for each rejected name,
// and one for each rejected id.

const removedHostText = "Tine removed host, format version 1.\n"

func (r Repository) getRemovedHostPrefix() string { return r.ClusterID + "/backups/removed-hosts/" }

// ListRemovedHosts returns the set of the names that RecordRemovedHost has stored.
func (r Repository) ListRemovedHosts(ctx context.Context) (map[string]bool, error) {
	names := map[string]bool{}
	for object, err := range r.Store.List(ctx, r.getRemovedHostPrefix(), "") {
		if err != nil {
			return nil, fmt.Errorf("list the removed hosts: %w", err)
		}
		if _, name, isFound := strings.Cut(strings.TrimPrefix(object.Key, r.getRemovedHostPrefix()), "-"); isFound {
			names[name] = true
		}
	}
	return names, nil
}

// RecordRemovedHost stores the certificate name of a removed host. Every call writes a new key.
func (r Repository) RecordRemovedHost(ctx context.Context, name string) error {
	return r.Store.Put(ctx, r.getRemovedHostPrefix()+rand.Text()[:8]+"-"+name, []byte(removedHostText))
}

func (r Repository) getRemovedIDPrefix() string { return r.ClusterID + "/backups/removed-host-ids/" }

// ListRemovedIDs returns the ids that RecordRemovedID has stored, each with its latest time of removal.
func (r Repository) ListRemovedIDs(ctx context.Context) (map[string]int64, error) {
	removalTimes := map[string]int64{}
	for object, err := range r.Store.List(ctx, r.getRemovedIDPrefix(), "") {
		if err != nil {
			return nil, fmt.Errorf("list the removed host ids: %w", err)
		}
		// The name is TIME-RANDOM-ID.
		parts := strings.Split(strings.TrimPrefix(object.Key, r.getRemovedIDPrefix()), "-")
		removedAt, timeErr := strconv.ParseInt(parts[0], 10, 64)
		id, idErr := hex.DecodeString(parts[len(parts)-1])
		if len(parts) == 3 && timeErr == nil && idErr == nil {
			removalTimes[string(id)] = max(removalTimes[string(id)], removedAt)
		}
	}
	return removalTimes, nil
}

// RecordRemovedID stores a host id that was removed at removedAt, in Unix nanoseconds. Every call writes a new key.
func (r Repository) RecordRemovedID(ctx context.Context, id string, removedAt int64) error {
	key := fmt.Sprintf("%s%d-%s-%x", r.getRemovedIDPrefix(), removedAt, rand.Text()[:8], id)
	return r.Store.Put(ctx, key, []byte(removedHostText))
}
