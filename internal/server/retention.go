package server

import (
	"context"
	"time"

	"connectrpc.com/connect"

	"github.com/nuvola-labs/tine/api/controlv1"
	"github.com/nuvola-labs/tine/internal/base/tick"
	"github.com/nuvola-labs/tine/internal/protocol/contract"
	"github.com/nuvola-labs/tine/internal/server/catalog"
	"github.com/nuvola-labs/tine/internal/server/catalog/catalogv1"
)

const (
	// retentionInterval is the time from the end of one pass of a policy to the start of its next.
	retentionInterval   = time.Hour
	policyCheckInterval = time.Second
)

func (s *server) SetRetention(
	ctx context.Context, request *connect.Request[controlv1.SetRetentionRequest],
) (*connect.Response[controlv1.SetRetentionResponse], error) {
	command := &catalogv1.Command{Operation: &catalogv1.Command_SetRetention{SetRetention: request.Msg}}
	return executeCall[controlv1.SetRetentionResponse](ctx, s, request.Header(), command)
}

func (s *server) ListRetention(
	ctx context.Context, _ *connect.Request[controlv1.ListRetentionRequest],
) (*connect.Response[controlv1.ListRetentionResponse], error) {
	policies, err := readLatest(ctx, s, (*catalog.Reader).ListPolicies)
	response := &controlv1.ListRetentionResponse{}
	for _, stored := range policies {
		response.Policies = append(response.Policies, stored.GetPolicy())
	}
	return connect.NewResponse(response), err
}

func (s *server) PlanRetention(
	ctx context.Context, request *connect.Request[controlv1.PlanRetentionRequest],
) (*connect.Response[controlv1.PlanRetentionResponse], error) {
	page, err := scanLatest(ctx, s, func(r *catalog.Reader, _ time.Time) (*controlv1.PlanRetentionResponse, error) {
		return r.PlanRetention(request.Msg, time.Now())
	})
	return connect.NewResponse(page), err
}

// confirmAutosave exempts head from thinning if it is an autosave, before a caller is told that head has its files.
func (s *server) confirmAutosave(ctx context.Context, head *controlv1.Checkpoint) error {
	if !head.GetIsUnconfirmedAutosave() {
		return nil
	}
	_, err := s.proposeCommand(ctx, 0, &catalogv1.Command{Operation: &catalogv1.Command_ConfirmAutosave{
		ConfirmAutosave: &catalogv1.ConfirmAutosave{Head: contract.GetCheckpointID(head)},
	}})
	return err
}

// runRetention applies each policy when it is new to this leader, and then after each retentionInterval.
func (s *server) runRetention(ctx context.Context) {
	// passEnds is by StoredPolicy.index.
	passEnds := map[uint64]time.Time{}
	s.repeatTask(ctx, "apply the retention policies", policyCheckInterval, func() error {
		policies, err := readLocal(ctx, s, func(reader *catalog.Reader) ([]*catalogv1.StoredPolicy, error) {
			cluster, err := reader.GetCluster()
			if err != nil || cluster.GetCollectionSuspended() || !cluster.GetIsIndexed() {
				return nil, err
			}
			return reader.ListPolicies()
		})
		for index, end := range passEnds {
			if time.Since(end) >= retentionInterval {
				delete(passEnds, index)
			}
		}
		for _, stored := range policies {
			if _, isRecent := passEnds[stored.GetIndex()]; isRecent {
				continue
			}
			if err := s.applyPolicy(ctx, stored); err != nil {
				return err
			}
			passEnds[stored.GetIndex()] = time.Now()
		}
		return err
	})
}

// applyPolicy makes one pass. It pauses for as long as each page took, so it uses at most half a core.
func (s *server) applyPolicy(ctx context.Context, stored *catalogv1.StoredPolicy) error {
	request := &controlv1.PlanRetentionRequest{Policy: stored.GetPolicy()}
	for {
		start := time.Now()
		page, err := scanLatest(ctx, s, func(r *catalog.Reader, _ time.Time) (*controlv1.PlanRetentionResponse, error) {
			return r.PlanRetention(request, r.GetPolicyTime(stored, s.readClock()))
		})
		if err == nil && len(page.GetWorkspaces()) > 0 {
			err = s.releaseCheckpoints(ctx, stored, page.GetWorkspaces())
		}
		request.PageToken = page.GetNextPageToken()
		if err != nil || request.GetPageToken() == "" {
			return err
		}
		if !tick.Sleep(ctx, time.Since(start)) {
			return ctx.Err()
		}
	}
}

func (s *server) releaseCheckpoints(
	ctx context.Context, stored *catalogv1.StoredPolicy, workspaces []*controlv1.ReleasedCheckpoints,
) error {
	result, err := s.proposeCommand(ctx, 0, &catalogv1.Command{
		Operation: &catalogv1.Command_ApplyRetention{ApplyRetention: &catalogv1.ApplyRetention{
			PolicyName: stored.GetPolicy().GetName(), PolicyIndex: stored.GetIndex(), Workspaces: workspaces,
		}},
	})
	count, _ := result.(uint64)
	s.metrics.releaseCount.Add(float64(count))
	return err
}
