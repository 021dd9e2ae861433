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
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"github.com/nuvola-labs/tine/api/controlv1"
	"github.com/nuvola-labs/tine/internal/base/errcode"
	"github.com/nuvola-labs/tine/internal/base/tick"
	"github.com/nuvola-labs/tine/internal/format/pack"
	"github.com/nuvola-labs/tine/internal/host/call"
	"github.com/nuvola-labs/tine/internal/protocol/contract"
	"github.com/nuvola-labs/tine/internal/protocol/control"
	"github.com/nuvola-labs/tine/internal/store/limit"
	"github.com/nuvola-labs/tine/internal/store/storeid"
)

const confirmationRetryDelay = 500 * time.Millisecond

// ErrNoConfirmation marks an upload that has waited for the leader in vain.
var ErrNoConfirmation = errors.New("the control service did not find the upload in its store")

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
	// Limiter admits the confirmations of uploads, and nothing else.
	Limiter *limit.Limiter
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

// Upload calls put, which stores the pack id with Verifier.Put, and then waits until the leader has found that pack.
// The read-back alone is not enough, since it also passes on a copy of the store.
func (p *Packs) Upload(ctx context.Context, c *call.Call, id pack.ID, put func() error) error {
	err := put()
	if errors.Is(err, storeid.ErrNotReadBack) && errcode.Classify(err) == errcode.FailedPrecondition {
		return p.explainMissingPack(ctx, id, err)
	}
	if err != nil {
		return err
	}
	return p.waitForConfirmation(ctx, c, id)
}

// waitForConfirmation spends at most c.IdleTimeout on its tries and the delays between them. Besides, it waits for the
// limit for as long as other confirmations succeed. An outage of the control service ends it at once.
func (p *Packs) waitForConfirmation(ctx context.Context, c *call.Call, id pack.ID) error {
	ctx, cancel := c.WithSharedProgress(ctx, p.config.Limiter.GetProgressCount)
	defer cancel()
	request := &controlv1.ConfirmPackRequest{Id: contract.EncodePackID(id), IsReadBack: true}
	for remainingTime := c.IdleTimeout; ; remainingTime -= confirmationRetryDelay {
		var state controlv1.PackState
		err := p.config.Limiter.Run(ctx, func(ctx context.Context) (err error) {
			deadline := time.Now().Add(remainingTime)
			ctx, cancel := context.WithDeadline(ctx, deadline)
			defer cancel()
			state, err = p.askLeader(ctx, request)
			remainingTime = time.Until(deadline)
			return err
		})
		switch {
		case state == controlv1.PackState_PACK_STATE_MISSING:
			return fmt.Errorf("nothing was saved: %w", storeid.NewMissingObjectError(id.Key(p.config.ClusterID)))
		case err == nil:
			return nil // The pack is stored, or is an orphan, whose publication the catalog rejects.
		case errcode.Classify(err) != errcode.Unavailable:
			return fmt.Errorf("nothing was saved, because the leader cannot confirm pack %s: %w", id, err)
		case errors.Is(err, control.ErrOutage) || remainingTime <= confirmationRetryDelay ||
			!tick.Sleep(ctx, confirmationRetryDelay):
			return errcode.Unavailable.Errorf("nothing was saved, because %w: %s", ErrNoConfirmation, err.Error())
		}
	}
}

// explainMissingPack returns the result of an upload whose read-back has failed with putErr.
func (p *Packs) explainMissingPack(ctx context.Context, id pack.ID, putErr error) error {
	ctx, cancel := context.WithTimeout(ctx, storeid.ConfirmationTimeout)
	defer cancel()
	state, err := p.askLeader(ctx, &controlv1.ConfirmPackRequest{Id: contract.EncodePackID(id)})
	if state == controlv1.PackState_PACK_STATE_ORPHANED {
		return nil // The collector may have deleted the pack, and the catalog rejects its publication.
	}
	if err != nil && p.config.Store.GetRejection() == nil {
		return errcode.Unavailable.Errorf("the store lacks pack %s, and the leader does not reply: "+
			"either the lease has expired and the pack was collected, or %w", id, storeid.ErrWrongStore)
	}
	return putErr
}

// askLeader returns the state of one of this host's packs.
func (p *Packs) askLeader(ctx context.Context, request *controlv1.ConfirmPackRequest) (controlv1.PackState, error) {
	response, err := p.config.Leader.ConfirmPack(ctx, request)
	return response.GetState(), err
}
