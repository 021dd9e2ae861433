package server

import (
	"context"
	"errors"
	"net"
	"net/http"
	"time"

	"connectrpc.com/connect"
	"golang.org/x/sync/errgroup"

	"github.com/nuvola-labs/tine/api/controlv1"
	"github.com/nuvola-labs/tine/api/controlv1/controlv1connect"
	"github.com/nuvola-labs/tine/internal/consensus"
	"github.com/nuvola-labs/tine/internal/errcode"
	"github.com/nuvola-labs/tine/internal/pki"
	"github.com/nuvola-labs/tine/internal/storeid"
)

// liveServerTimeout is how long a restore or recovery waits for the reply of a server that should be stopped.
const liveServerTimeout = 2 * time.Second

// liveServerCheck decides whether a server that has responded forbids a restore or recovery.
type liveServerCheck func(*controlv1.GetLeaderResponse, controlv1connect.ControlServiceClient) bool

// hasReplica accepts a server that runs on an empty directory, and so waits for a cluster.
func hasReplica(response *controlv1.GetLeaderResponse, _ controlv1connect.ControlServiceClient) bool {
	return response.GetTerm() > 0
}

func hasLeader(response *controlv1.GetLeaderResponse, _ controlv1connect.ControlServiceClient) bool {
	return response.GetLeaderName() != ""
}

// newSharedStoreCheck accepts a leader only if it shows that c.Store is a copy of its store, as in a test restore.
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
		return response.GetIsLeader() && !errors.Is(prober.Probe(ctx), storeid.ErrWrongStore)
	}
}

// requireStopped fails if one of members responds, and isForbidden holds for it.
func (c *Config) requireStopped(ctx context.Context, members []consensus.Member, isForbidden liveServerCheck) error {
	transport := &http.Transport{
		TLSClientConfig: c.Credentials.NewClientConfig(pki.RoleServer), DialContext: c.getDialer(),
		TLSHandshakeTimeout: liveServerTimeout, DisableKeepAlives: true,
	}
	var group errgroup.Group
	for _, member := range members {
		for _, peer := range c.Peers {
			if peer.Name == member.Name {
				member.Address = peer.Address
			}
		}
		group.Go(func() error {
			ctx, cancel := context.WithTimeout(ctx, liveServerTimeout)
			defer cancel()
			client := &http.Client{Transport: transport}
			service := controlv1connect.NewControlServiceClient(client, "https://"+member.Address)
			response, err := service.GetLeader(ctx, connect.NewRequest(&controlv1.GetLeaderRequest{}))
			if err == nil && isForbidden(response.Msg, service) {
				return errcode.FailedPrecondition.Errorf("server %q is running at %s, so a second catalog would "+
					"result; stop all servers first. If the others have a leader, just start this server on an empty "+
					"data directory", response.Msg.GetName(), member.Address)
			}
			return nil
		})
	}
	return group.Wait()
}

// getDialer returns Dial in the form that net/http takes, or nil.
func (c *Config) getDialer() func(ctx context.Context, network, address string) (net.Conn, error) {
	if c.Dial == nil {
		return nil
	}
	return func(ctx context.Context, _, address string) (net.Conn, error) { return c.Dial(ctx, address) }
}
