package server

import (
	"context"
	"errors"
	"net/http"
	"strconv"
	"time"

	"connectrpc.com/connect"

	"github.com/nuvola-labs/tine/internal/base/errcode"
	"github.com/nuvola-labs/tine/internal/base/failpoint"
	"github.com/nuvola-labs/tine/internal/protocol/access"
	"github.com/nuvola-labs/tine/internal/protocol/control"
	"github.com/nuvola-labs/tine/internal/server/catalog"
	"github.com/nuvola-labs/tine/internal/server/catalog/catalogv1"
)

func (s *server) readClock() catalog.ClockReading { return s.leases.leaderClock.Read(time.Now()) }

// proposeCommand commits command and returns its response. A term other than 0 is the only one in which it may commit.
func (s *server) proposeCommand(ctx context.Context, term uint64, command *catalogv1.Command) (any, error) {
	s.readClock().StampCommand(command)
	encoded, err := catalog.EncodeCommand(command)
	if err != nil {
		return nil, err
	}
	applied, err := s.node.ProposeInTerm(ctx, term, encoded)
	if err != nil {
		return nil, err
	}
	s.leases.leaderClock.ConfirmLeadership(time.Now())
	result, isResult := applied.(catalog.Result)
	if !isResult {
		return nil, errcode.OutcomeUnknown.Errorf("the command's result has type %T", applied)
	}
	return result.Response, result.Rejection
}

// executeCall commits the command of a client's call.
func executeCall[Response any](
	ctx context.Context, s *server, header http.Header, command *catalogv1.Command,
) (*connect.Response[Response], error) {
	// A caller that sends no call id, such as curl, does not retry by itself.
	command.CallId, _ = strconv.ParseUint(header.Get(control.CallIDHeader), 10, 64)
	command.Caller = getHostName(ctx)
	command.Grant = access.GetGrant(ctx)
	command.IsInDoubt = command.CallId != 0 && header.Get(control.InDoubtHeader) != ""
	command.HasPrivateRequestId = header.Get(control.PrivateIDHeader) != ""
	// A staged checkpoint must need no store, and is never a catalog's first.
	if publish := command.GetPublish(); publish != nil && publish.GetStaging() == nil {
		if err := s.ensureStoreClaimed(ctx); err != nil {
			return nil, newEarlyRejection(header, err)
		}
	}
	if err := waitForAudits(ctx, s, command, (*catalog.Reader).ListAuditsNeeded); err != nil {
		return nil, newEarlyRejection(header, err)
	}
	result, err := s.proposeCommand(ctx, 0, command)
	if err != nil {
		return nil, err
	}
	failpoint.Reach("server-after-commit")
	response, isResponse := result.(*Response)
	if !isResponse {
		return nil, errcode.OutcomeUnknown.Errorf("the command's response has type %T", result)
	}
	return connect.NewResponse(response), nil
}

// newEarlyRejection returns the error of a call that err has stopped before its command was proposed.
// Only the catalog can permanently reject a call of which an earlier try may still commit.
func newEarlyRejection(header http.Header, err error) error {
	if header.Get(control.InDoubtHeader) != "" && errcode.Classify(err) != errcode.Unavailable {
		return errcode.Unavailable.Errorf("%w", err)
	}
	return err
}

// readLocal runs query on what this replica has applied, if the caller has not been removed.
func readLocal[Result any](
	ctx context.Context, s *server, query func(*catalog.Reader) (Result, error),
) (result Result, err error) {
	view, err := s.node.OpenView()
	if err != nil {
		return result, errcode.Unavailable.Errorf("open the catalog: %w", err)
	}
	defer func() { err = errors.Join(err, view.Close()) }()
	reader := catalog.NewReader(view)
	reader.SetGrant(access.GetGrant(ctx))
	if err := reader.CheckCaller(getHostName(ctx)); err != nil {
		return result, err
	}
	return query(reader)
}

// readLatest is readLocal on a view that has every command which was acknowledged before the call.
func readLatest[Result any](
	ctx context.Context, s *server, query func(*catalog.Reader) (Result, error),
) (result Result, err error) {
	if _, err := s.node.ReadBarrier(ctx); err != nil {
		return result, err
	}
	return readLocal(ctx, s, query)
}

// serveQuery serves a call with a linearizable query.
func serveQuery[Request, Response any](
	ctx context.Context, s *server, request *connect.Request[Request],
	query func(*catalog.Reader, *Request) (*Response, error),
) (*connect.Response[Response], error) {
	response, err := readLatest(ctx, s, func(reader *catalog.Reader) (*Response, error) {
		return query(reader, request.Msg)
	})
	return connect.NewResponse(response), err
}
