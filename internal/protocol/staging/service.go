// Package staging moves small packs between hosts and the servers' disks, where they wait for the object store.
package staging

import (
	"cmp"
	"context"
	"errors"
	"math"
	"net/http"
	"time"

	"connectrpc.com/connect"
	"golang.org/x/sync/semaphore"
	"golang.org/x/time/rate"

	"github.com/nuvola-labs/tine/api/controlv1"
	"github.com/nuvola-labs/tine/api/controlv1/controlv1connect"
	"github.com/nuvola-labs/tine/internal/base/errcode"
	"github.com/nuvola-labs/tine/internal/format/pack"
	"github.com/nuvola-labs/tine/internal/protocol/contract"
	"github.com/nuvola-labs/tine/internal/protocol/staging/packlog"
)

// MaxPackBytes is the size of the largest pack that can be staged.
const MaxPackBytes = packlog.MaxPackBytes

const (
	partBytes       = packlog.PartBytes
	maxMessageBytes = partBytes + 1024
	// maxSmallPackBytes divides the packs into two classes. Each has its own limits, so neither waits for the other.
	maxSmallPackBytes = 256 << 10
	// egressBytesPerSecond is shared by flushes and by replies to Get.
	egressBytesPerSecond = 72 << 20
	// The fetches of each class have at most maxFetchBytes in flight. While hosts wait for grants, one starts every
	// busyFetchInterval.
	maxFetchBytes     = windowBytes
	busyFetchInterval = 10 * time.Millisecond
)

func isLargePack(size int) bool { return size > maxSmallPackBytes }

// Policy is what a Service asks of its server. Only CheckStore and WriteBundle may block.
type Policy interface {
	// GetServerName returns the name in the server's certificate.
	GetServerName() string
	// GetIncarnation returns the index of the command that registered this process, or 0 before that.
	GetIncarnation() uint64
	// CheckAdmission returns errcode.NoSpace if the cluster has no room for the pack id, of size, and
	// errcode.Unavailable if this server's receipts do not count.
	CheckAdmission(id pack.ID, size int) error
	GetState() *controlv1.GetStateResponse
	// CheckStore serves the call of that name.
	CheckStore(ctx context.Context, key string) error
	// WriteBundle serves the call of that name.
	WriteBundle(ctx context.Context, request *controlv1.WriteBundleRequest) (*controlv1.BundleContent, error)
}

// Log is the part of a packlog.Log that a Service uses.
type Log interface {
	Append(ctx context.Context, id pack.ID, data []byte) error
	AppendPart(ctx context.Context, id pack.ID, packSize, offset int, data []byte) error
	Has(id pack.ID) bool
	ReadRange(extent pack.Extent, includesReleased bool) (data []byte, packSize int, err error)
}

// Service implements StagingService on one server's log. It is safe for concurrent use.
type Service struct {
	log            Log
	policy         Policy
	small, large   sizeClass
	egress         *rate.Limiter
	busyFetchLimit *rate.Limiter
}

type sizeClass struct {
	*window
	fetchBytes *semaphore.Weighted
	// egressTurn lets one large reply at a time wait for the link, so that no small one is behind many.
	egressTurn *semaphore.Weighted
}

func newSizeClass(windowBytes, maxQueuedBytes, maxReplyCount int64) sizeClass {
	return sizeClass{
		window: newWindow(windowBytes, maxQueuedBytes), fetchBytes: semaphore.NewWeighted(maxFetchBytes),
		egressTurn: semaphore.NewWeighted(maxReplyCount),
	}
}

func (s *Service) getClass(packSize int) sizeClass {
	if isLargePack(packSize) {
		return s.large
	}
	return s.small
}

var errUnregistered = errcode.Unavailable.Errorf("the server has not registered its staging file yet")

// NewService returns a Service. It uses log only while policy has an incarnation.
// If log is nil, policy must admit no pack.
func NewService(log Log, policy Policy) *Service {
	return &Service{
		log:            log,
		policy:         policy,
		small:          newSizeClass(smallWindowBytes, maxQueuedSmallBytes, math.MaxInt64),
		large:          newSizeClass(windowBytes, maxQueuedLargeBytes, 1),
		egress:         rate.NewLimiter(egressBytesPerSecond, partBytes),
		busyFetchLimit: rate.NewLimiter(rate.Every(busyFetchInterval), 1),
	}
}

// NewHandler returns the arguments of http.ServeMux.Handle. The caller authorizes the requests.
func (s *Service) NewHandler(options ...connect.HandlerOption) (string, http.Handler) {
	return controlv1connect.NewStagingServiceHandler(s, connect.WithHandlerOptions(options...),
		connect.WithReadMaxBytes(maxMessageBytes), connect.WithCompression("gzip", nil, nil))
}

// checkAdmission returns the incarnation for a receipt. The space of a pack is tested at its first part only, since a
// later rejection would waste the earlier parts.
func (s *Service) checkAdmission(id pack.ID, packSize, offset, length uint64) (uint64, error) {
	if length == 0 || length > partBytes || packSize > MaxPackBytes || offset >= packSize {
		return 0, errcode.InvalidArgument.Errorf(
			"the part has %d bytes at offset %d of %d, expected 1 to %d bytes of at most %d",
			length, offset, packSize, partBytes, MaxPackBytes)
	}
	incarnation := s.policy.GetIncarnation()
	if incarnation == 0 {
		return 0, errUnregistered
	}
	err := s.policy.CheckAdmission(id, int(packSize))
	if offset > 0 && errors.Is(err, errcode.NoSpace) {
		err = nil
	}
	return incarnation, err
}

// Reserve implements StagingService.
func (s *Service) Reserve(
	ctx context.Context, request *connect.Request[controlv1.ReserveRequest],
) (*connect.Response[controlv1.ReserveResponse], error) {
	message := request.Msg
	packSize := cmp.Or(message.GetPackSize(), message.GetSize())
	id := contract.DecodePackID(message.GetId())
	if _, err := s.checkAdmission(id, packSize, message.GetOffset(), message.GetSize()); err != nil {
		return nil, errcode.ToConnect(err)
	}
	class := s.getClass(int(packSize))
	grantID, err := class.createGrant(ctx, int64(message.GetSize()), getUrgency(message))
	if err != nil {
		return nil, errcode.ToConnect(err)
	}
	return connect.NewResponse(&controlv1.ReserveResponse{GrantId: grantID, IsBusy: class.isBusy()}), nil
}

func getUrgency(request *controlv1.ReserveRequest) urgency {
	switch {
	case request.GetOffset() > 0:
		return continued
	case request.GetIsUrgent():
		return urgent
	}
	return optional
}

// Put implements StagingService.
func (s *Service) Put(
	ctx context.Context, request *connect.Request[controlv1.PutRequest],
) (*connect.Response[controlv1.PutResponse], error) {
	response, err := s.putPart(ctx, request.Msg)
	if err != nil {
		return nil, errcode.ToConnect(err)
	}
	return connect.NewResponse(response), nil
}

func (s *Service) putPart(ctx context.Context, request *controlv1.PutRequest) (*controlv1.PutResponse, error) {
	id := contract.DecodePackID(request.GetId())
	data := request.GetData()
	packSize := cmp.Or(request.GetPackSize(), uint64(len(data)))
	incarnation, err := s.checkAdmission(id, packSize, request.GetOffset(), uint64(len(data)))
	if err != nil {
		return nil, err
	}
	class := s.getClass(int(packSize))
	release, err := class.admitPack(request.GetGrantId(), int64(len(data)), request.GetIsUrgent())
	if err != nil {
		return nil, err
	}
	defer release()
	if err := verifyChecksum(id, data, request.GetCrc32C()); err != nil {
		return nil, err
	}
	if err := s.log.AppendPart(ctx, id, int(packSize), int(request.GetOffset()), data); err != nil {
		return nil, err
	}
	response := &controlv1.PutResponse{IsBusy: class.isBusy()}
	// The server may have lost its disk since the earlier parts.
	if packSize <= partBytes || s.log.Has(id) {
		response.Receipt = &controlv1.Receipt{ServerName: s.policy.GetServerName(), Incarnation: incarnation}
	}
	return response, nil
}

func verifyChecksum(id pack.ID, data []byte, expected uint32) error {
	if checksum := pack.ComputeChecksum(data); checksum != expected {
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
	extent := pack.Extent{
		Pack: contract.DecodePackID(request.Msg.GetId()), Offset: request.Msg.GetOffset(),
		Length: min(cmp.Or(request.Msg.GetLength(), partBytes), partBytes),
	}
	data, packSize, err := s.log.ReadRange(extent, request.Msg.GetAcceptsStored())
	switch {
	case errors.Is(err, errcode.NotFound) || errors.Is(err, errcode.Corrupt):
		response.IsMissing = true
		return connect.NewResponse(response), nil
	case err == nil && request.Msg.GetLength() == 0 && packSize > partBytes:
		err = errcode.Unavailable.Errorf("pack %s has %d bytes; upgrade the caller, or wait for the store",
			extent.Pack, packSize)
	case err == nil:
		err = s.WaitForEgress(ctx, len(data))
	}
	if err != nil {
		return nil, errcode.ToConnect(err)
	}
	response.Data = data
	response.Crc32C = pack.ComputeChecksum(data)
	response.PackSize = uint32(packSize)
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

// HasBacklog reports whether hosts have recently had more urgent small packs than this server could receive.
func (s *Service) HasBacklog() bool { return s.small.hasBacklog() }

// WaitForEgress returns when the server may send a pack of size without delaying its control traffic.
func (s *Service) WaitForEgress(ctx context.Context, size int) error {
	turn := s.getClass(size).egressTurn
	err := turn.Acquire(ctx, 1)
	if err == nil {
		defer turn.Release(1)
	}
	for remaining := size; remaining > 0 && err == nil; remaining -= partBytes {
		err = s.egress.WaitN(ctx, min(remaining, partBytes))
	}
	if err != nil {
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
	class := s.getClass(size)
	if err := class.fetchBytes.Acquire(ctx, weight); err != nil {
		return err
	}
	defer class.fetchBytes.Release(weight)
	if class.queuedBytes.Load() > 0 {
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
