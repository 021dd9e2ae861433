package staging

import (
	"context"
	"math/bits"
	"math/rand/v2"
	"slices"
	"time"

	"connectrpc.com/connect"

	"github.com/nuvola-labs/tine/api/controlv1"
	"github.com/nuvola-labs/tine/internal/base/errcode"
	"github.com/nuvola-labs/tine/internal/format/pack"
)

const (
	// SlotDuration is how long hosts choose one bundle of a lane.
	SlotDuration = time.Second
	// writeBundleTimeout is a last resort. The writer has its own timeout, and the caller watches the writer.
	writeBundleTimeout = 2 * time.Minute
)

// getLaneDelay staggers the slots of any number of lanes evenly, so that their writes and records come in no burst.
func getLaneDelay(lane uint32) time.Duration {
	return SlotDuration * time.Duration(bits.Reverse8(uint8(lane))) / 256
}

// GetSlotEnd returns the time, by the leader's clock, after which no host chooses bundle.
func GetSlotEnd(bundle pack.BundleID) time.Time {
	return time.Unix(int64(bundle.Slot), 0).Add(SlotDuration + getLaneDelay(bundle.Lane))
}

// ListWriters returns the servers of list in the order in which they are asked to write bundle. The followers take
// turns at being first. The leader is last, since it would have to fetch every pack.
func ListWriters(list *controlv1.StagingServers, bundle pack.BundleID) []string {
	var followers, leaders []string
	for _, server := range list.GetServers() {
		if server.GetIsLeader() {
			leaders = append(leaders, server.GetName())
		} else {
			followers = append(followers, server.GetName())
		}
	}
	first := (int(bundle.Slot) + int(bundle.Lane)) % max(len(followers), 1)
	return slices.Concat(followers[first:], followers[:first], leaders)
}

// BundlePlan is the last list of servers that a host has received. The zero value has no bundles.
type BundlePlan struct {
	list       *controlv1.StagingServers
	receivedAt time.Time
}

// GetBundlePlan returns the plan of the last call of SetServers.
func (c *Client) GetBundlePlan() BundlePlan {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return c.bundlePlan
}

func (p BundlePlan) isStoreLate() bool { return p.list.GetBundlePlan().GetIsStoreLate() }

func (p BundlePlan) isFlushing() bool { return p.list.GetBundlePlan().GetIsFlushing() }

func (p BundlePlan) hasBundles() bool { return p.list.GetBundlePlan().GetLaneCount() > 0 }

// chooseBundle does not read this host's wall clock.
func (p BundlePlan) chooseBundle() (bundle pack.BundleID, hasBundle bool) {
	if !p.hasBundles() {
		return pack.BundleID{}, false
	}
	plan := p.list.GetBundlePlan()
	lane := rand.N(min(plan.GetLaneCount(), pack.MaxLaneCount))
	laneTime := time.Unix(0, plan.GetTime()).Add(time.Since(p.receivedAt) - getLaneDelay(lane))
	return pack.BundleID{Slot: uint32(laneTime.Unix()), Lane: lane}, true
}

// preferWriter moves to the front of endpoints the responsive follower that will write the bundle of the pack id, if
// there is one. That server would otherwise have to fetch the pack.
func (c *Client) preferWriter(endpoints []*endpoint, id pack.ID) {
	bundle, hasBundle := id.GetBundle()
	if !hasBundle {
		return
	}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	for _, name := range ListWriters(c.bundlePlan.list, bundle) {
		index := slices.IndexFunc(endpoints, func(e *endpoint) bool { return e.name == name })
		if index >= 0 && endpoints[index].isResponsive && !endpoints[index].isLeader {
			writer := endpoints[index]
			copy(endpoints[1:], endpoints[:index])
			endpoints[0] = writer
			return
		}
	}
}

// WriteBundle makes that call on the server name.
func (c *Client) WriteBundle(
	ctx context.Context, name string, request *controlv1.WriteBundleRequest,
) (*controlv1.BundleContent, error) {
	e, err := c.getEndpoint(name)
	if err != nil {
		return nil, err
	}
	return invokeWithin(ctx, writeBundleTimeout, c, e, request, service.WriteBundle)
}

// WriteBundle implements StagingService.
func (s *Service) WriteBundle(
	ctx context.Context, request *connect.Request[controlv1.WriteBundleRequest],
) (*connect.Response[controlv1.BundleContent], error) {
	content, err := s.policy.WriteBundle(ctx, request.Msg)
	if err != nil {
		return nil, errcode.ToConnect(err)
	}
	return connect.NewResponse(content), nil
}
