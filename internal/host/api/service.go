// Package api serves a host daemon's public API. It authorizes and decodes each call, and converts its result.
package api

import (
	"context"
	"log/slog"
	"net"
	"net/http"
	"path/filepath"
	"time"

	"connectrpc.com/connect"
	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"
	"golang.org/x/sync/semaphore"
	"golang.org/x/time/rate"

	"github.com/nuvola-labs/tine/api/tinev1"
	"github.com/nuvola-labs/tine/internal/base/errcode"
	"github.com/nuvola-labs/tine/internal/host/call"
	"github.com/nuvola-labs/tine/internal/host/checkpoint"
	"github.com/nuvola-labs/tine/internal/host/importer"
	"github.com/nuvola-labs/tine/internal/host/lease"
	"github.com/nuvola-labs/tine/internal/host/mount"
	"github.com/nuvola-labs/tine/internal/host/read/datapath"
	"github.com/nuvola-labs/tine/internal/host/record"
	"github.com/nuvola-labs/tine/internal/host/requestlog"
	"github.com/nuvola-labs/tine/internal/host/search"
	"github.com/nuvola-labs/tine/internal/host/supervisor"
	"github.com/nuvola-labs/tine/internal/host/verify"
	"github.com/nuvola-labs/tine/internal/protocol/audit"
	"github.com/nuvola-labs/tine/internal/protocol/staging"
)

// Config holds what a Service uses.
type Config struct {
	HostName, Version string
	// WorkerPath is the binary that an upgrade starts by default.
	WorkerPath string
	Host       *record.HostState
	Worker     *supervisor.Worker
	// JobRequests has the calls of control sockets, so that no job can displace those of an operator.
	Requests, JobRequests *requestlog.Log
	Keeper                *lease.Keeper
	Catalog               *checkpoint.Catalog
	Data                  *datapath.Path
	Staging               *staging.Client
	Mounts                *mount.Manager
	Importer              *importer.Importer
	Search                *search.Service
	Audit                 *audit.Log
	Logger                *slog.Logger
	Registerer            prometheus.Registerer
}

// Service implements the public API.
type Service struct {
	Config
	calls       call.Table
	servers     serverGroup
	recent      recentWorkspaces
	callSeconds *prometheus.HistogramVec
	stepSeconds *prometheus.HistogramVec
	eventCalls  *semaphore.Weighted
	slowCalls   *rate.Limiter
	// serving ends when ShutDown begins.
	serving     context.Context
	stopServing context.CancelFunc
}

// NewService returns a Service that serves no socket yet.
func NewService(config Config) *Service {
	serving, stopServing := context.WithCancel(context.Background())
	return &Service{
		serving: serving, stopServing: stopServing, eventCalls: semaphore.NewWeighted(maxEventCallCount),
		slowCalls: rate.NewLimiter(slowCallRate, slowCallBurst),
		Config:    config,
		recent:    newRecentWorkspaces(),
		servers:   serverGroup{servers: map[*http.Server]struct{}{}},
		callSeconds: promauto.With(config.Registerer).NewHistogramVec(prometheus.HistogramOpts{
			Name: "tine_host_call_duration_seconds", Help: "API calls by method and error code.",
			Buckets: prometheus.ExponentialBuckets(0.001, 2, 16),
		}, []string{"method", "code"}),
		stepSeconds: promauto.With(config.Registerer).NewHistogramVec(prometheus.HistogramOpts{
			Name: "tine_host_checkpoint_step_duration_seconds", Help: "The steps of checkpoints, which may overlap.",
			Buckets: prometheus.ExponentialBuckets(0.0005, 2, 14),
		}, []string{"step"}),
	}
}

// NewOperatorHandler returns the path prefix and the handler of the API for root and the group gid.
func (s *Service) NewOperatorHandler(gid uint32) (string, http.Handler) {
	return s.newAPIHandler(interceptor{requests: s.Requests, authorize: s.authorizeOperators(gid)})
}

// Serve serves handler on listener until ShutDown.
func (s *Service) Serve(handler http.Handler, listener net.Listener) error {
	return s.servers.serve(newSocketServer(handler), listener)
}

// ShutDown stops every server, and gives running calls a moment to finish.
func (s *Service) ShutDown(ctx context.Context) {
	s.stopServing()
	s.servers.shutDown(ctx)
}

func (s *Service) observeCall(method string, err error, duration time.Duration) {
	s.callSeconds.WithLabelValues(method, formatCode(err)).Observe(duration.Seconds())
}

func formatCode(err error) string {
	if err == nil {
		return "ok"
	}
	return string(errcode.Classify(err))
}

// GetProgress implements the API.
func (s *Service) GetProgress(
	_ context.Context, request *connect.Request[tinev1.GetProgressRequest],
) (*connect.Response[tinev1.GetProgressResponse], error) {
	c := s.calls.Find(request.Msg.GetRequestId())
	if c == nil {
		return nil, errcode.NotFound.Errorf("no call with request id %q is running", request.Msg.GetRequestId())
	}
	return connect.NewResponse(&tinev1.GetProgressResponse{
		ItemCount: uint64(c.ItemCount.Load()), ByteCount: uint64(c.ByteCount.Load()),
		TotalByteCount: uint64(c.TotalByteCount.Load()),
	}), nil
}

// Import implements the API.
func (s *Service) Import(
	ctx context.Context, request *connect.Request[tinev1.ImportRequest],
) (*connect.Response[tinev1.ImportResponse], error) {
	options, err := convertOptions(request.Msg.GetWorkspaceOptions())
	if err != nil {
		return nil, err
	}
	source, err := s.translatePath(ctx, request.Msg.GetPath(), mount.ReadTree)
	if err != nil {
		return nil, err
	}
	// Most tools write the path without symlinks, which is their working directory. CMake keeps the user's.
	callerPaths := []string{source.CallerPath}
	if given := filepath.Clean(request.Msg.GetPath()); given != source.CallerPath {
		if cleaned, err := s.translatePath(ctx, given, mount.ReadTree); err == nil && cleaned == source {
			callerPaths = append(callerPaths, given)
		}
	}
	request.Msg.Path = source.DaemonPath
	if request.Msg.GetGit() {
		request.Msg.Path, err = s.translateRepository(ctx, source)
		if err != nil {
			return nil, err
		}
	}
	result, err := s.Importer.Import(ctx, getCall(ctx), request.Msg, options, callerPaths...)
	s.recent.recordUse(request.Msg.GetName(), err)
	return connect.NewResponse(convertImport(getCall(ctx), result)), err
}

func convertImport(c *call.Call, result checkpoint.Outcome) *tinev1.ImportResponse {
	return &tinev1.ImportResponse{
		Checkpoint: convertCheckpoint(result.Checkpoint), UploadedBytes: result.UploadedBytes,
		UnappliedFilters: result.UnappliedFilters, Warnings: c.GetWarnings(),
	}
}

// Verify implements the API.
func (s *Service) Verify(
	ctx context.Context, request *connect.Request[tinev1.VerifyRequest],
) (*connect.Response[tinev1.VerifyResponse], error) {
	s.Data.Packs.ForgetIndexes()
	config := verify.Config{
		Catalog: s.Catalog, Store: s.Data.StoreUpstream, Staging: s.Staging, CheckStore: s.Data.Store.Verify,
		Logger: s.Logger,
	}
	response, err := verify.Run(ctx, getCall(ctx), config, request.Msg)
	return connect.NewResponse(response), err
}
