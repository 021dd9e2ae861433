package backup

import (
	"context"
	"crypto/rand"
	"fmt"
	"strings"
)

// A backup knows nothing of the hosts that were removed after it, so the store has one object for each rejected name.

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
