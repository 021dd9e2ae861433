package checkpoint_test

import (
	"context"
	"fmt"
	"io"
	"math"
	"net/http"
	"net/http/httptest"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/nuvola-labs/tine/internal/base/errcode"
	"github.com/nuvola-labs/tine/internal/base/tick"
	"github.com/nuvola-labs/tine/internal/format/pack"
	"github.com/nuvola-labs/tine/internal/host/call"
	"github.com/nuvola-labs/tine/internal/host/checkpoint"
	"github.com/nuvola-labs/tine/internal/linux/caller"
	"github.com/nuvola-labs/tine/internal/store"
	"github.com/nuvola-labs/tine/internal/store/limit"
	"github.com/nuvola-labs/tine/internal/store/s3"
)

func TestSlowFailuresEndACallWithinItsTimeout(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		c := call.New(caller.Identity{})
		c.IdleTimeout = 20 * time.Second
		base := &failingUploader{}
		startedAt := time.Now()
		err := buildFile(t.Context(), c, checkpoint.NewQueueingUploader(base, base.progressCount.Load), 200)
		require.ErrorIs(t, err, errcode.Unavailable)
		// The limit allows for the try in progress, because failingUploader ignores cancellation.
		require.Less(t, time.Since(startedAt), c.IdleTimeout+failureDelay, "the build has outlasted IdleTimeout")
	})
}

// failingTransport is an S3 endpoint that takes a second for each 256 KiB of a request, and then waits for replyDelay.
// Its first failureCount replies are 503 with errorCode.
type failingTransport struct {
	replyDelay   time.Duration
	errorCode    string
	failureCount int64
	putCount     atomic.Int64
}

func (f *failingTransport) RoundTrip(request *http.Request) (*http.Response, error) {
	reply := httptest.NewRecorder()
	if request.Method != http.MethodPut {
		return reply.Result(), nil
	}
	for {
		_, err := io.CopyN(io.Discard, request.Body, 256<<10)
		if err != nil || !tick.Sleep(request.Context(), time.Second) {
			break
		}
	}
	if !tick.Sleep(request.Context(), f.replyDelay) {
		return nil, request.Context().Err()
	}
	reply.Header().Set("ETag", `"tag"`)
	if f.putCount.Add(1) <= f.failureCount {
		reply.WriteHeader(http.StatusServiceUnavailable)
		_, _ = fmt.Fprintf(reply, "<Error><Code>%s</Code></Error>", f.errorCode) // A recorder never fails.
	}
	return reply.Result(), nil
}

// uploadOnBusyHost calls uploadPack while other requests of the host are served.
func uploadOnBusyHost(t *testing.T, transport *failingTransport, size int) (time.Duration, error) {
	limiter := limit.New(limit.Config{})
	client, err := s3.Open(s3.Config{
		Bucket: "bucket", Endpoints: []string{"http://store"}, Transport: transport, Limiter: limiter,
	})
	require.NoError(t, err)
	defer time.Sleep(time.Minute) // The last probes end.
	uploader := checkpoint.NewStoreUploader(limiter.Wrap(client), "cluster")
	return uploadPack(t, checkpoint.NewQueueingUploader(uploader, readClock), size)
}

// readClock is the progress count of a host that the store serves without a pause.
func readClock() uint64 { return uint64(time.Now().UnixNano()) }

// uploadPack uploads a pack of size with a timeout of 20 s.
func uploadPack(t *testing.T, uploader checkpoint.Uploader, size int) (time.Duration, error) {
	p := &checkpoint.Publication{Call: call.New(caller.Identity{})}
	p.Call.IdleTimeout = 20 * time.Second
	startedAt := time.Now()
	writer := pack.NewWriter(t.Context(), pack.WriterConfig{
		Upload: func(ctx context.Context, id pack.ID, data []byte) error { return uploader.Upload(ctx, p, id, data) },
	}, 0)
	_, err := writer.Append(pack.LargeFiles, make([]byte, size))
	require.NoError(t, err)
	_, err = writer.Finish()
	return time.Since(startedAt), err
}

func TestFailingRepliesEndAnUploadAtItsTimeout(t *testing.T) {
	t.Setenv("AWS_ACCESS_KEY_ID", "KEY")
	t.Setenv("AWS_SECRET_ACCESS_KEY", "SECRET")
	for _, errorCode := range []string{"InternalError", "SlowDown"} {
		for _, replyDelay := range []time.Duration{0, failureDelay, 19 * time.Second} {
			synctest.Test(t, func(t *testing.T) {
				transport := &failingTransport{replyDelay: replyDelay, errorCode: errorCode, failureCount: math.MaxInt}
				duration, err := uploadOnBusyHost(t, transport, 1000)
				require.ErrorIs(t, err, errcode.Unavailable)
				require.LessOrEqual(t, duration, 22*time.Second, "%s after %v", errorCode, replyDelay)
			})
		}
	}
}

func TestOneFailureDoesNotEndAnUploadOnASlowLink(t *testing.T) {
	t.Setenv("AWS_ACCESS_KEY_ID", "KEY")
	t.Setenv("AWS_SECRET_ACCESS_KEY", "SECRET")
	synctest.Test(t, func(t *testing.T) {
		duration, err := uploadOnBusyHost(t, &failingTransport{errorCode: "InternalError", failureCount: 1}, 7<<20)
		require.NoError(t, err)
		require.Greater(t, duration, 50*time.Second)
	})
}

// queuedUploader fails twice. Each try first waits for a minute in a queue.
type queuedUploader struct {
	isQueueServed bool
	tryCount      atomic.Int64
}

func (u *queuedUploader) Upload(ctx context.Context, _ *checkpoint.Publication, _ pack.ID, _ []byte) error {
	store.ReportEvent(ctx, store.EventQueued)
	time.Sleep(time.Minute)
	if u.isQueueServed {
		store.ReportEvent(ctx, store.EventQueueServed)
	}
	store.ReportEvent(ctx, store.EventActive)
	if !tick.Sleep(ctx, 5*time.Second) || u.tryCount.Add(1) <= 2 {
		return errcode.Unavailable.Errorf("%w", errcode.ErrWriteInDoubt)
	}
	return nil
}

func TestWaitInAQueueThatIsServedIsNoTimeOfFailure(t *testing.T) {
	t.Parallel()
	for _, isQueueServed := range []bool{false, true} {
		synctest.Test(t, func(t *testing.T) {
			uploader := checkpoint.NewQueueingUploader(&queuedUploader{isQueueServed: isQueueServed}, readClock)
			_, err := uploadPack(t, uploader, 1000)
			require.Equal(t, isQueueServed, err == nil, "error: %v", err)
		})
	}
}
