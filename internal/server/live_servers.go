package server

import (
	"context"
	"errors"
	"net"
	"net/http"
	"slices"
	"strings"
	"syscall"
	"time"

	"connectrpc.com/connect"
	"golang.org/x/sync/errgroup"

	"github.com/nuvola-labs/tine/api/controlv1"
	"github.com/nuvola-labs/tine/api/controlv1/controlv1connect"
	"github.com/nuvola-labs/tine/internal/base/errcode"
	"github.com/nuvola-labs/tine/internal/protocol/pki"
	"github.com/nuvola-labs/tine/internal/server/consensus"
	"github.com/nuvola-labs/tine/internal/store/storeid"
)

// liveServerTimeout is how long a restore or recovery waits for the reply of a server that should be stopped.
const liveServerTimeout = 2 * time.Second

// liveServerCheck decides whether a server that has responded forbids a restore or recovery.
// leader is a client of the leader that the response names, which need not be among the servers that were asked.
type liveServerCheck func(response *controlv1.GetLeaderResponse, leader controlv1connect.ControlServiceClient) bool

// hasReplica accepts a server that runs on an empty directory, and so waits for a cluster.
func hasReplica(response *controlv1.GetLeaderResponse, _ controlv1connect.ControlServiceClient) bool {
	return response.GetTerm() > 0
}

func hasLeader(response *controlv1.GetLeaderResponse, _ controlv1connect.ControlServiceClient) bool {
	return response.GetLeaderName() != ""
}

// newSharedStoreCheck accepts a server with a leader only if that shows that c.Store is a copy of its store,
// as in a test restore.
func (c *Config) newSharedStoreCheck(ctx context.Context) liveServerCheck {
	return func(response *controlv1.GetLeaderResponse, service controlv1connect.ControlServiceClient) bool {
		prober := &storeid.Prober{
			Store: c.Store, ClusterID: c.Credentials.Identity().ClusterID,
			FindProbe: func(ctx context.Context, probeID string) (bool, error) {
				ctx, cancel := context.WithTimeout(ctx, probeTimeout+liveServerTimeout)
				defer cancel()
				reply, err := service.FindProbe(ctx, connect.NewRequest(&controlv1.FindProbeRequest{ProbeId: probeID}))
				return err == nil && reply.Msg.GetIsFound(), err
			},
		}
		return response.GetLeaderName() != "" && !errors.Is(prober.Probe(ctx), storeid.ErrWrongStore)
	}
}

// requireFormerStopped is requireStopped for the members of the replaced catalog. One that is only cut off would go on
// acknowledging calls that the new catalog never learns of, so only the operator can vouch for one that is unreachable.
func (c *Config) requireFormerStopped(
	ctx context.Context, former []consensus.Member, isForbidden liveServerCheck,
) error {
	unreachable, err := c.requireStopped(ctx, former, isForbidden)
	if err != nil || len(unreachable) == 0 || c.AssumesStopped {
		return err
	}
	return errcode.FailedPrecondition.Errorf("cannot tell whether these servers of the old catalog still run: %s. "+
		"One that runs would acknowledge checkpoints that the new catalog lacks. Stop them or power them off, "+
		"and repeat the command with --confirm-stopped", strings.Join(unreachable, ", "))
}

// requireStopped fails if one of members responds, and isForbidden holds for it. unreachable describes the members
// that neither respond nor refuse the connection.
func (c *Config) requireStopped(
	ctx context.Context, members []consensus.Member, isForbidden liveServerCheck,
) (unreachable []string, err error) {
	transport := &http.Transport{
		TLSClientConfig: c.Credentials.NewClientConfig(pki.RoleServer), DialContext: c.getDialer(),
		TLSHandshakeTimeout: liveServerTimeout, DisableKeepAlives: true,
	}
	newService := func(member consensus.Member) controlv1connect.ControlServiceClient {
		return controlv1connect.NewControlServiceClient(&http.Client{Transport: transport}, "https://"+member.Address)
	}
	var group errgroup.Group
	unreachable = make([]string, len(members))
	for index, member := range members {
		member = c.resolveMember(member)
		group.Go(func() error {
			ctx, cancel := context.WithTimeout(ctx, liveServerTimeout)
			defer cancel()
			response, err := newService(member).GetLeader(ctx, connect.NewRequest(&controlv1.GetLeaderRequest{}))
			if err != nil {
				if !errors.Is(err, syscall.ECONNREFUSED) {
					unreachable[index] = member.Name + " at " + member.Address
				}
				return nil
			}
			leader := member
			if !response.Msg.GetIsLeader() {
				leader = c.resolveMember(consensus.Member{
					Name: response.Msg.GetLeaderName(), Address: response.Msg.GetLeaderAddress(),
				})
			}
			if isForbidden(response.Msg, newService(leader)) {
				return errcode.FailedPrecondition.Errorf("server %q is running at %s, so a second catalog would "+
					"result; stop all servers first. If the others have a leader, just start this server on an empty "+
					"data directory", response.Msg.GetName(), member.Address)
			}
			return nil
		})
	}
	err = group.Wait()
	return slices.DeleteFunc(unreachable, func(description string) bool { return description == "" }), err
}

// resolveMember gives member the address that c.Peers has for it, if any.
func (c *Config) resolveMember(member consensus.Member) consensus.Member {
	for _, peer := range c.Peers {
		if peer.Name == member.Name {
			member.Address = peer.Address
		}
	}
	return member
}

// getDialer returns Dial in the form that net/http takes, or nil.
func (c *Config) getDialer() func(ctx context.Context, network, address string) (net.Conn, error) {
	if c.Dial == nil {
		return nil
	}
	return func(ctx context.Context, _, address string) (net.Conn, error) { return c.Dial(ctx, address) }
}
