package server

import (
	"context"
	"errors"
	"fmt"
	"sync"
	"time"

	"connectrpc.com/connect"

	"github.com/nuvola-labs/tine/api/controlv1"
	"github.com/nuvola-labs/tine/internal/base/errcode"
	"github.com/nuvola-labs/tine/internal/base/tick"
	"github.com/nuvola-labs/tine/internal/format/pack"
	"github.com/nuvola-labs/tine/internal/server/catalog"
	"github.com/nuvola-labs/tine/internal/server/catalog/catalogv1"
	"github.com/nuvola-labs/tine/internal/store"
	"github.com/nuvola-labs/tine/internal/store/storeid"
)

const (
	sampledPackCount         = 64
	firstStoreIDPollInterval = 20 * time.Millisecond
	storeIDPollInterval      = time.Second
	// probeTimeout covers several requests to a slow store, and their waits behind the collector's.
	probeTimeout = 25 * time.Second
)

// errStoreFailure marks the errors of the object store, which a client must not mistake for the control service's.
var errStoreFailure = errors.New("the object store failed")

func markStoreFailure(_ context.Context, _ store.Operation, _ string, proceed func() error) error {
	err := proceed()
	if err != nil && errcode.Classify(err) != errcode.NotFound {
		return fmt.Errorf("%w: %w", errStoreFailure, err)
	}
	return err
}

// verifiedStore is a server's store. Only the leader's first marker bypasses the verifier.
type verifiedStore struct {
	*storeid.Verifier

	mutex sync.Mutex
	// bindError is why this server, as the leader, has not marked the store.
	bindError error
}

func newVerifiedStore(config Config, guardDeletion store.Interceptor, states earlierStates) *verifiedStore {
	records := config.getBackups()
	records.Store = store.WithInterceptor(config.Store, markStoreFailure)
	guarded := store.WithInterceptor(records.Store, guardDeletion)
	inner := newDeletionRecorder(guarded, records, states, config.Logger)
	return &verifiedStore{Verifier: storeid.NewVerifier(inner, records.ClusterID, config.Logger)}
}

func (v *verifiedStore) setBindError(err error) {
	v.mutex.Lock()
	defer v.mutex.Unlock()
	v.bindError = err
}

// checkHealth is Verifier.CheckHealth, with the reason why there is no marker if this server knows it.
func (v *verifiedStore) checkHealth(ctx context.Context) error {
	err := v.CheckHealth(ctx)
	v.mutex.Lock()
	defer v.mutex.Unlock()
	if errors.Is(err, storeid.ErrNoStoreID) && v.bindError != nil {
		return v.bindError
	}
	return err
}

// followStoreID gives the verifier the store id that this replica has applied. A restored replica starts with the
// backup's id, and gets the new one with its first command.
func (s *server) followStoreID(ctx context.Context) {
	for interval := firstStoreIDPollInterval; tick.Sleep(ctx, interval); {
		cluster, _ := readLocal(ctx, s, (*catalog.Reader).GetCluster) // A replica that fails stops the server.
		s.store.SetStoreID(cluster.GetStoreId())
		if cluster.GetStoreId() != "" {
			interval = storeIDPollInterval
		}
	}
}

// runStoreBinding marks the store of a cluster that is new, or that release 0.1.0 wrote.
func (s *server) runStoreBinding(ctx context.Context) {
	s.retryTask(ctx, "mark the cluster's store", func() error {
		err := s.bindStore(ctx)
		if ctx.Err() == nil {
			s.store.setBindError(err)
		}
		return err
	})
}

func (s *server) bindStore(ctx context.Context) error {
	cluster, err := readLatest(ctx, s, (*catalog.Reader).GetCluster)
	if err != nil || cluster.GetStoreId() != "" {
		return err
	}
	sample, err := readLocal(ctx, s, func(reader *catalog.Reader) ([]pack.ID, error) {
		return reader.SamplePacks(sampledPackCount)
	})
	if err == nil && len(sample) == 0 {
		err = s.checkStoreIsUnused(ctx)
	}
	if err != nil {
		return err
	}
	clusterID := s.config.Credentials.Identity().ClusterID
	var keys []string
	for _, id := range sample {
		keys = append(keys, id.Key(clusterID))
	}
	if err := storeid.CheckSample(ctx, s.config.Store, keys); err != nil {
		return err
	}
	storeID, err := storeid.CreateMarker(ctx, s.config.Store, clusterID)
	if err != nil {
		return err
	}
	operation := &catalogv1.Command_BindStore{BindStore: &catalogv1.BindStore{StoreId: storeID}}
	_, err = s.proposeCommand(ctx, 0, &catalogv1.Command{Operation: operation})
	return err
}

func (s *server) FindProbe(
	ctx context.Context, request *connect.Request[controlv1.FindProbeRequest],
) (*connect.Response[controlv1.FindProbeResponse], error) {
	if err := s.checkCaller(ctx); err != nil {
		return nil, err
	}
	ctx, cancel := context.WithTimeout(ctx, probeTimeout)
	defer cancel()
	isFound, err := s.store.FindProbe(ctx, request.Msg.GetProbeId())
	return connect.NewResponse(&controlv1.FindProbeResponse{IsFound: isFound}), err
}
