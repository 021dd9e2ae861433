// Package unconfirmed has the leader confirm a host's uploads, which detects a PUT to a copy of the cluster's store.
//
// It also repairs packs from the copies that release 0.2.0 kept on a host in place of a read-back.
package unconfirmed

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"os"
	"path/filepath"
	"strings"
	"sync"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"github.com/nuvola-labs/tine/api/controlv1"
	"github.com/nuvola-labs/tine/internal/catalog"
	"github.com/nuvola-labs/tine/internal/errcode"
	"github.com/nuvola-labs/tine/internal/pack"
	"github.com/nuvola-labs/tine/internal/storeid"
)

// Leader is the part of the control service that Packs calls.
type Leader interface {
	ConfirmPack(ctx context.Context, request *controlv1.ConfirmPackRequest) (*controlv1.ConfirmPackResponse, error)
}

// Config configures Packs. MissingPacks, Logger and Registerer may be nil.
type Config struct {
	Directory string
	ClusterID string
	Store     *storeid.Verifier
	Leader    Leader
	// MissingPacks has the packs that this host's reads did not find, of which another host may have a copy.
	MissingPacks <-chan pack.ID
	Logger       *slog.Logger
	Registerer   prometheus.Registerer
}

// Packs confirms a host's uploads, and holds its copies. It is safe for concurrent use.
type Packs struct {
	config Config

	// mutex guards the fields below. It is never held during I/O.
	mutex  sync.Mutex
	copies map[pack.ID]struct{}
	// isLeaderStrict is the value of the last SetStrict.
	isLeaderStrict bool
	// isStoreSuspect is set from a missing pack of this host until its next confirmed upload.
	isStoreSuspect bool
}

// Open reads the copies in config.Directory, which need not exist. The caller must call Run.
func Open(config Config) (*Packs, error) {
	config.Logger = cmp.Or(config.Logger, slog.New(slog.DiscardHandler))
	p := &Packs{config: config, copies: map[pack.ID]struct{}{}}
	entries, err := os.ReadDir(config.Directory)
	if err != nil && !os.IsNotExist(err) {
		return nil, err
	}
	for _, entry := range entries {
		if strings.HasSuffix(entry.Name(), pendingSuffix) {
			_ = os.Remove(filepath.Join(config.Directory, entry.Name())) // The next process tries again.
		} else if id, err := p.parseFileName(entry.Name()); err == nil {
			p.copies[id] = struct{}{}
		}
	}
	promauto.With(config.Registerer).NewGaugeFunc(prometheus.GaugeOpts{
		Name: "tine_host_unconfirmed_packs", Help: "Packs of release 0.2.0 of which this host still keeps a copy.",
	}, func() float64 { return float64(len(p.listCopies())) })
	return p, nil
}

// SetStrict takes the leader's state from a renewal.
func (p *Packs) SetStrict(isStrict bool) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.isLeaderStrict = isStrict
}

// Upload calls put, which stores the pack id with Verifier.Put, and then asks the leader for that pack.
// If the leader cannot tell, the read-back is enough, so that checkpoints do not depend on the leader's store. That
// does not hold after the leader has missed a pack of this host.
func (p *Packs) Upload(ctx context.Context, id pack.ID, put func() error) error {
	putErr := put()
	isMissing := errors.Is(putErr, storeid.ErrNotReadBack) && errcode.Classify(putErr) == errcode.FailedPrecondition
	if putErr != nil && !isMissing {
		return putErr
	}
	ctx, cancel := context.WithTimeout(ctx, storeid.ConfirmationTimeout)
	defer cancel()
	state, err := p.askLeader(ctx, &controlv1.ConfirmPackRequest{Id: catalog.EncodePackID(id), IsReadBack: !isMissing})
	p.mutex.Lock()
	defer p.mutex.Unlock()
	switch {
	case state == controlv1.PackState_PACK_STATE_ORPHANED:
		return nil // The collector may have deleted the pack, and the catalog rejects its publication.
	case isMissing && err != nil && p.config.Store.GetRejection() == nil:
		return errcode.Unavailable.Errorf("the store lacks pack %s, and the leader does not reply: "+
			"either the lease has expired and the pack was collected, or %w", id, storeid.ErrWrongStore)
	case isMissing:
		return putErr
	case state == controlv1.PackState_PACK_STATE_MISSING:
		return fmt.Errorf("nothing was saved: %w", storeid.NewMissingObjectError(id.Key(p.config.ClusterID)))
	case err != nil && p.isStoreSuspect:
		return errcode.Unavailable.Errorf("nothing was saved, because the leader has missed an earlier pack of this "+
			"host, and cannot confirm pack %s: %s", id, err.Error())
	}
	p.isStoreSuspect = false
	return nil
}

// askLeader returns the state of one of this host's packs.
func (p *Packs) askLeader(ctx context.Context, request *controlv1.ConfirmPackRequest) (controlv1.PackState, error) {
	response, err := p.config.Leader.ConfirmPack(ctx, request)
	if response.GetState() == controlv1.PackState_PACK_STATE_MISSING {
		p.mutex.Lock()
		defer p.mutex.Unlock()
		p.isStoreSuspect = true
	}
	return response.GetState(), err
}
