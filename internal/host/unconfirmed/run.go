package unconfirmed

import (
	"cmp"
	"context"
	"errors"
	"maps"
	"math/rand/v2"
	"os"
	"slices"
	"time"

	"github.com/nuvola-labs/tine/api/controlv1"
	"github.com/nuvola-labs/tine/internal/base/errcode"
	"github.com/nuvola-labs/tine/internal/format/pack"
	"github.com/nuvola-labs/tine/internal/protocol/contract"
)

const passInterval = time.Second

// Run confirms, repairs and removes copies until ctx ends.
func (p *Packs) Run(ctx context.Context) {
	ticker := time.NewTicker(passInterval)
	defer ticker.Stop()
	var wasStrict, wasFailing bool
	for {
		select {
		case <-ticker.C:
		case <-ctx.Done():
			return
		}
		p.reportMissingPack(ctx)
		err := p.runPass(ctx)
		if err != nil && !wasFailing && ctx.Err() == nil {
			p.config.Logger.Warn("the leader cannot confirm this host's packs, so their copies stay", "error", err)
		}
		wasFailing = err != nil
		isStrict := p.isStrict()
		if isStrict && !wasStrict {
			_ = p.config.Store.Verify(ctx) // The verifier records the result, for the host's health.
		}
		wasStrict = isStrict
	}
}

// reportMissingPack makes the leader strict if it misses the pack too. The host that has the copy then repairs it.
func (p *Packs) reportMissingPack(ctx context.Context) {
	select {
	case id := <-p.config.MissingPacks:
		// After an error, the next failed read reports the pack again.
		request := &controlv1.ConfirmPackRequest{Id: contract.EncodePackID(id), IsReadMiss: true}
		_, _ = p.config.Leader.ConfirmPack(ctx, request)
	default:
	}
}

func (p *Packs) isStrict() bool {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	return p.isLeaderStrict
}

func (p *Packs) listCopies() []pack.ID {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	return slices.Collect(maps.Keys(p.copies))
}

func (p *Packs) removeCopy(id pack.ID) {
	_ = os.Remove(p.getPath(id)) // The next process removes a file that stays.
	p.mutex.Lock()
	defer p.mutex.Unlock()
	delete(p.copies, id)
}

// runPass confirms one random copy, so that the upgrade of a fleet does not flood the store, or all of them while the
// leader is strict. It returns the first error.
func (p *Packs) runPass(ctx context.Context) (failure error) {
	ids := p.listCopies()
	if len(ids) > 0 && !p.isStrict() {
		return p.confirmCopy(ctx, ids[rand.N(len(ids))])
	}
	for _, id := range ids {
		failure = cmp.Or(failure, p.confirmCopy(ctx, id))
	}
	return failure
}

// confirmCopy removes the copy of the pack id, or else has the leader repair the pack. A repaired pack keeps its copy
// until a later pass confirms it.
func (p *Packs) confirmCopy(ctx context.Context, id pack.ID) error {
	state, err := p.askLeader(ctx, &controlv1.ConfirmPackRequest{Id: contract.EncodePackID(id)})
	if err != nil {
		return err
	}
	if state != controlv1.PackState_PACK_STATE_MISSING {
		p.removeCopy(id)
		return nil
	}
	data, err := readCopy(p.getPath(id))
	if errors.Is(err, errcode.Corrupt) || errors.Is(err, os.ErrNotExist) {
		p.config.Logger.Error("a pack went to another store, and its copy is lost; copy its key from that store",
			"key", id.Key(p.config.ClusterID), "error", err)
		p.removeCopy(id)
		return nil
	}
	if err != nil {
		return err
	}
	p.config.Logger.Warn("a pack went to another store, so the leader uploads its copy", "pack", id.String())
	_, err = p.askLeader(ctx, &controlv1.ConfirmPackRequest{Id: contract.EncodePackID(id), Data: data})
	return err
}
