// Package staging moves small packs between hosts and the servers' disks, where they wait for the object store.
package staging

import (
	"context"
	"errors"
	"net/http"
	"time"

	"connectrpc.com/connect"
	"golang.org/x/sync/semaphore"
	"golang.org/x/time/rate"

	"github.com/nuvola-labs/tine/api/controlv1"
	"github.com/nuvola-labs/tine/api/controlv1/controlv1connect"
	"github.com/nuvola-labs/tine/internal/catalog"
	"github.com/nuvola-labs/tine/internal/errcode"
	"github.com/nuvola-labs/tine/internal/pack"
	"github.com/nuvola-labs/tine/internal/staging/packlog"
)

// MaxPackBytes is the size of the largest pack that can be staged.
const MaxPackBytes = packlog.MaxPackBytes

const (
	maxMessageBytes = MaxPackBytes + 1024
	// egressBytesPerSecond is shared by flushes and by replies to Get.
	egressBytesPerSecond = 32 << 20
	// Fetches have at most maxFetchBytes in flight. While hosts wait for grants, one starts every busyFetchInterval.
	maxFetchBytes     = windowBytes
	busyFetchInterval = 10 * time.Millisecond
)

// Policy is what a Service asks of its server. Only CheckStore may block.
type Policy interface {
	// GetServerName returns the name in the server's certificate.
	GetServerName() string
	// GetIncarnation returns the index of the command that registered this process, or 0 before that.
	GetIncarnation() uint64
	// CheckAdmission returns errcode.NoSpace if the cluster has no room for a new pack of size, and
	// errcode.Unavailable if this server's receipts do not count.
	CheckAdmission(size int) error
	GetState() *controlv1.GetStateResponse
	// CheckStore serves the call of that name.
	CheckStore(ctx context.Context, key string) error
}

// Log is the part of a packlog.Log that a Service uses.
type Log interface {
	Append(ctx context.Context, id pack.ID, data []byte) error
	Read(id pack.ID) ([]byte, error)
}

// Service implements StagingService on one server's log. It is safe for concurrent use.
type Service struct {
	log            Log
	policy         Policy
	window         *window
	egress         *rate.Limiter
	fetchBytes     *semaphore.Weighted
	busyFetchLimit *rate.Limiter
}

var errUnregistered = errcode.Unavailable.Errorf("the server has not registered its staging file yet")

// NewService returns a Service. It uses log only while policy has an incarnation.
// If log is nil, policy must admit no pack.
func NewService(log Log, policy Policy) *Service {
	return &Service{
		log:            log,
		policy:         policy,
		window:         newWindow(),
		egress:         rate.NewLimiter(egressBytesPerSecond, MaxPackBytes),
		fetchBytes:     semaphore.NewWeighted(maxFetchBytes),
		busyFetchLimit: rate.NewLimiter(rate.Every(busyFetchInterval), 1),
	}
}

// NewHandler returns the arguments of http.ServeMux.Handle. The caller authorizes the requests.
func (s *Service) NewHandler(options ...connect.HandlerOption) (string, http.Handler) {
	return controlv1connect.NewStagingServiceHandler(s, connect.WithHandlerOptions(options...),
		connect.WithReadMaxBytes(maxMessageBytes), connect.WithCompression("gzip", nil, nil))
}

// checkAdmission returns the incarnation for a receipt.
func (s *Service) checkAdmission(size int) (uint64, error) {
	if size <= 0 || size > MaxPackBytes {
		return 0, errcode.InvalidArgument.Errorf("the pack has %d bytes, expected 1 to %d", size, MaxPackBytes)
	}
	incarnation := s.policy.GetIncarnation()
	if incarnation == 0 {
		return 0, errUnregistered
	}
	return incarnation, s.policy.CheckAdmission(size)
}

// Reserve implements StagingService.
func (s *Service) Reserve(
	ctx context.Context, request *connect.Request[controlv1.ReserveRequest],
) (*connect.Response[controlv1.ReserveResponse], error) {
	if _, err := s.checkAdmission(int(request.Msg.GetSize())); err != nil {
		return nil, errcode.ToConnect(err)
	}
	grantID, err := s.window.createGrant(ctx, int64(request.Msg.GetSize()), request.Msg.GetIsUrgent())
	if err != nil {
		return nil, errcode.ToConnect(err)
	}
	return connect.NewResponse(&controlv1.ReserveResponse{GrantId: grantID, IsBusy: s.window.isBusy()}), nil
}

// Put implements StagingService.
func (s *Service) Put(
	ctx context.Context, request *connect.Request[controlv1.PutRequest],
) (*connect.Response[controlv1.PutResponse], error) {
	incarnation, err := s.putPack(ctx, request.Msg)
	if err != nil {
		return nil, errcode.ToConnect(err)
	}
	return connect.NewResponse(&controlv1.PutResponse{
		Receipt: &controlv1.Receipt{ServerName: s.policy.GetServerName(), Incarnation: incarnation},
		IsBusy:  s.window.isBusy(),
	}), nil
}

func (s *Service) putPack(ctx context.Context, request *controlv1.PutRequest) (incarnation uint64, err error) {
	id := catalog.DecodePackID(request.GetId())
	data := request.GetData()
	incarnation, err = s.checkAdmission(len(data))
	if err != nil {
		return 0, err
	}
	release, err := s.window.admitPack(request.GetGrantId(), int64(len(data)), request.GetIsUrgent())
	if err != nil {
		return 0, err
	}
	defer release()
	if err := verifyChecksum(id, data, request.GetCrc32C()); err != nil {
		return 0, err
	}
	return incarnation, s.log.Append(ctx, id, data)
}

func verifyChecksum(id pack.ID, data []byte, expected uint32) error {
	if checksum := packlog.ComputeChecksum(data); checksum != expected {
		return errcode.Corrupt.Errorf("pack %s arrived with CRC-32C %08x, expected %08x", id, checksum, expected)
	}
	return nil
}

// Get implements StagingService.
func (s *Service) Get(
	ctx context.Context, request *connect.Request[controlv1.GetRequest],
) (*connect.Response[controlv1.GetResponse], error) {
	response := &controlv1.GetResponse{Incarnation: s.policy.GetIncarnation()}
	if response.GetIncarnation() == 0 {
		return nil, errcode.ToConnect(errUnregistered)
	}
	if s.log == nil {
		response.IsMissing = true
		return connect.NewResponse(response), nil
	}
	data, err := s.log.Read(catalog.DecodePackID(request.Msg.GetId()))
	if errors.Is(err, errcode.NotFound) || errors.Is(err, errcode.Corrupt) {
		response.IsMissing = true
		return connect.NewResponse(response), nil
	}
	if err == nil {
		err = s.WaitForEgress(ctx, len(data))
	}
	if err != nil {
		return nil, errcode.ToConnect(err)
	}
	response.Data = data
	response.Crc32C = packlog.ComputeChecksum(data)
	return connect.NewResponse(response), nil
}

// GetState implements StagingService.
func (s *Service) GetState(
	context.Context, *connect.Request[controlv1.GetStateRequest],
) (*connect.Response[controlv1.GetStateResponse], error) {
	return connect.NewResponse(s.policy.GetState()), nil
}

// CheckStore implements StagingService.
func (s *Service) CheckStore(
	ctx context.Context, request *connect.Request[controlv1.CheckStoreRequest],
) (*connect.Response[controlv1.CheckStoreResponse], error) {
	if err := s.policy.CheckStore(ctx, request.Msg.GetKey()); err != nil {
		return nil, errcode.ToConnect(err)
	}
	return connect.NewResponse(&controlv1.CheckStoreResponse{}), nil
}

// HasBacklog reports whether hosts have recently had more urgent packs than this server could receive.
func (s *Service) HasBacklog() bool { return s.window.hasBacklog() }

// WaitForEgress returns when the server may send a pack of size without delaying its control traffic.
func (s *Service) WaitForEgress(ctx context.Context, size int) error {
	if err := s.egress.WaitN(ctx, size); err != nil {
		return errcode.Unavailable.Errorf("wait to send a staged pack of %d bytes: %w", size, err)
	}
	return nil
}

// FetchPack appends the result of fetch as the pack id, if it has size and checksum. It calls fetch once the link has
// room for the pack beside the hosts' packs.
func (s *Service) FetchPack(
	ctx context.Context, id pack.ID, size int, checksum uint32, fetch func(context.Context) ([]byte, error),
) error {
	weight := int64(min(size, maxFetchBytes))
	if err := s.fetchBytes.Acquire(ctx, weight); err != nil {
		return err
	}
	defer s.fetchBytes.Release(weight)
	if s.window.queuedBytes.Load() > 0 {
		if err := s.busyFetchLimit.Wait(ctx); err != nil {
			return errcode.Unavailable.Errorf("wait to fetch the staged pack %s: %w", id, err)
		}
	}
	data, err := fetch(ctx)
	if err != nil {
		return err
	}
	if err := verifyChecksum(id, data, checksum); err != nil {
		return err
	}
	return s.log.Append(ctx, id, data)
}
