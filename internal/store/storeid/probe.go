package storeid

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"strings"

	"github.com/nuvola-labs/tine/internal/base/errcode"
	"github.com/nuvola-labs/tine/internal/store"
)

// A copy of the store has the marker too. So a host that finds the marker also writes a probe, a small object with a
// new name, and asks the leader to find it. That shows what a checkpoint needs: others can read what this host writes.

const probeText = "Tine store probe, format version 1. It can be deleted.\n"

func getProbeKey(clusterID, probeID string) string { return clusterID + "/probes/" + probeID }

// FindProbe reports whether the store has the probe, and deletes it. It fails unless the store is verified.
func (v *Verifier) FindProbe(ctx context.Context, probeID string) (bool, error) {
	key := getProbeKey(v.clusterID, probeID)
	if err := store.CheckKey(key); err != nil {
		return false, err
	}
	_, err := v.Get(ctx, key, 0, 1)
	if errcode.Classify(err) == errcode.NotFound && v.GetStoreID() != "" {
		return false, nil
	}
	if err == nil {
		_ = v.Delete(ctx, []string{key}) // A probe that stays takes a few bytes.
	}
	return err == nil, err
}

// RunProbe writes a probe, passes its key to check, and deletes it.
func (v *Verifier) RunProbe(ctx context.Context, check func(ctx context.Context, key string) error) error {
	key := getProbeKey(v.clusterID, strings.ToLower(rand.Text()))
	err := v.Put(ctx, key, []byte(probeText))
	if err != nil && !errors.Is(err, ErrNotReadBack) {
		return err
	}
	if err == nil {
		err = check(ctx, key)
	}
	_ = v.Delete(ctx, []string{key}) // A probe that stays takes a few bytes.
	return err
}

// Prober runs a host's side of the probe. It is not safe for concurrent use.
type Prober struct {
	Store     store.Store
	ClusterID string
	// FindProbe calls Verifier.FindProbe on the leader.
	FindProbe func(ctx context.Context, probeID string) (bool, error)

	// probeID names the probe that has been written and not found, so that repeated checks leave one object.
	probeID string
}

// Probe returns ErrWrongStore if the leader reads another store than p.Store,
// and errcode.Unavailable if the leader cannot tell.
func (p *Prober) Probe(ctx context.Context) error {
	if p.probeID == "" {
		probeID := strings.ToLower(rand.Text())
		if err := p.Store.Put(ctx, getProbeKey(p.ClusterID, probeID), []byte(probeText)); err != nil {
			return fmt.Errorf("write a probe to the store: %w", err)
		}
		p.probeID = probeID
	}
	isFound, err := p.FindProbe(ctx, p.probeID)
	if err != nil {
		return errcode.Unavailable.Errorf("the leader cannot confirm that this host has its store: %s", err.Error())
	}
	if isFound {
		return nil
	}
	// The leader deletes a probe that it has found, and its reply may have been lost.
	key := getProbeKey(p.ClusterID, p.probeID)
	_, err = p.Store.Get(ctx, key, 0, 1)
	if errcode.Classify(err) == errcode.NotFound {
		return nil
	}
	if err != nil {
		return fmt.Errorf("read a probe in the store: %w", err)
	}
	return errcode.FailedPrecondition.Errorf("%w: the leader cannot find the object %q that this host wrote, so one "+
		"of the two uses a copy of the store; correct its store_dir or S3 settings and restart it", ErrWrongStore, key)
}
