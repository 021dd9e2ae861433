package staging

import (
	"context"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/nuvola-labs/tine/api/controlv1"
	"github.com/nuvola-labs/tine/internal/base/errcode"
	"github.com/nuvola-labs/tine/internal/format/pack"
	"github.com/nuvola-labs/tine/internal/store/memory"
	"github.com/nuvola-labs/tine/internal/store/packstore"
)

const stageDuration = 3 * time.Millisecond

type fakeCluster struct {
	stageErr    error
	reportCount atomic.Int64
}

func (*fakeCluster) HasServers() bool { return true }

func (*fakeCluster) OfferCopy(context.Context, pack.ID, []byte) {}

func (c *fakeCluster) Stage(ctx context.Context, _ pack.ID, _ []byte, _ bool) (*controlv1.Staging, error) {
	if err := newFakePut(stageDuration, c.stageErr)(ctx); err != nil {
		return nil, err
	}
	return &controlv1.Staging{}, nil
}

func (c *fakeCluster) recordStored(
	_ context.Context, request *controlv1.RecordStoredRequest,
) (*controlv1.RecordStoredResponse, error) {
	c.reportCount.Add(int64(len(request.GetPacks())))
	return &controlv1.RecordStoredResponse{}, nil
}

func (c *fakeCluster) startHedger(t *testing.T) *Hedger {
	h := NewHedger(HedgerConfig{Stager: c, RecordStored: c.recordStored})
	go h.Run(t.Context())
	return h
}

func newFakePut(duration time.Duration, err error) PutFunc {
	return func(ctx context.Context) error {
		select {
		case <-startDelay(duration):
			return err
		case <-ctx.Done():
			return ctx.Err()
		}
	}
}

func TestUploadEndsWithTheFirstDurableCopy(t *testing.T) {
	for name, test := range map[string]struct {
		putDuration, expectedDuration time.Duration
		putErr, stageErr, expectedErr error
		prefersStore, isStaged        bool
		expectedReportCount           int64
	}{
		"fast store": {putDuration: time.Millisecond, expectedDuration: time.Millisecond},
		"slow store": {
			putDuration: time.Second, expectedDuration: fastPutDuration + stageDuration,
			isStaged: true, expectedReportCount: 1,
		},
		"paused store": {putDuration: time.Hour, expectedDuration: fastPutDuration + stageDuration, isStaged: true},
		"failed store": {putErr: errcode.Unavailable, expectedDuration: stageDuration, isStaged: true},
		"full store":   {putErr: errcode.NoSpace, expectedDuration: stageDuration, isStaged: true},
		"waiter":       {putDuration: latePutDuration / 2, prefersStore: true, expectedDuration: latePutDuration / 2},
		"full servers": {putDuration: time.Minute, stageErr: errcode.NoSpace, expectedDuration: time.Minute},
		"wrong store":  {putErr: errcode.FailedPrecondition, expectedErr: errcode.FailedPrecondition},
		"both fail": {
			putErr: errcode.Unavailable.Errorf("%w", errcode.ErrWriteInDoubt), stageErr: errcode.NoSpace,
			expectedDuration: stageDuration, expectedErr: errcode.ErrWriteInDoubt,
		},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				cluster := &fakeCluster{stageErr: test.stageErr}
				startedAt := time.Now()
				put := newFakePut(test.putDuration, test.putErr)
				p, err := cluster.startHedger(t).Upload(t.Context(), pack.ID{}, testData, test.prefersStore, put)
				require.ErrorIs(t, err, test.expectedErr)
				require.Equal(t, test.expectedDuration, time.Since(startedAt))
				if err == nil {
					require.NoError(t, p.Publish(t.Context(), func(staged *controlv1.Staging) error {
						require.Equal(t, test.isStaged, staged != nil)
						time.Sleep(2 * backgroundTimeout)
						require.Zero(t, cluster.reportCount.Load(), "a report must follow its publication")
						return nil
					}))
				}
				synctest.Wait()
				require.Equal(t, test.expectedReportCount, cluster.reportCount.Load())
			})
		})
	}
}

func TestStaleReceiptsAreReplacedABoundedNumberOfTimes(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		hedger := (&fakeCluster{}).startHedger(t)
		p, err := hedger.Upload(t.Context(), pack.ID{}, testData, false, newFakePut(0, errcode.Unavailable))
		require.NoError(t, err)
		sent := map[*controlv1.Staging]bool{}
		err = p.Publish(t.Context(), func(staged *controlv1.Staging) error {
			require.NotNil(t, staged)
			sent[staged] = true
			return errcode.StaleReceipt
		})
		require.Equal(t, errcode.Unavailable, errcode.Classify(err))
		require.Len(t, sent, maxPublishCount)
	})
}

func TestUpstreamNeedsTheServersOnlyForAPackThatTheStoreLacks(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		objects := memory.New()
		stored := pack.Extent{Pack: pack.NewID(1, 1, 1), Offset: 2, Length: 100}
		missing := pack.Extent{Pack: pack.NewID(1, 1, 1), Offset: 2, Length: 100}
		require.NoError(t, objects.Put(t.Context(), stored.Pack.Key("cluster"), []byte("stored")))
		fetch := func(extent pack.Extent, serverDelay time.Duration, serverErr error) (string, error) {
			upstream := Upstream{
				Base:        packstore.Upstream{Packs: packstore.NewReader(objects, "cluster", nil)},
				MayBeStaged: func(pack.ID) bool { return true },
				GetStaged: func(ctx context.Context, extent pack.Extent) ([]byte, error) {
					err := newFakePut(serverDelay, serverErr)(ctx)
					return []byte("staged")[extent.Offset:], err
				},
			}
			data, err := upstream.Fetch(t.Context(), extent)
			return string(data), err
		}
		startedAt := time.Now()
		data, err := fetch(stored, time.Hour, errcode.Unavailable)
		require.NoError(t, err)
		require.Equal(t, "ored", data)
		require.Equal(t, getHedgeDelay, time.Since(startedAt))
		data, err = fetch(missing, time.Second, nil)
		require.NoError(t, err)
		require.Equal(t, "aged", data)
		for _, code := range []errcode.Code{errcode.Unavailable, errcode.NotFound} {
			_, err = fetch(missing, time.Second, code)
			require.Equal(t, code, errcode.Classify(err))
		}
	})
}
