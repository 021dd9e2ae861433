package devcluster

import (
	"context"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"net/url"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/nuvola-labs/tine/api/tinev1"
	"github.com/nuvola-labs/tine/client"
)

const probeTimeout = 2 * time.Second

// WaitUntilReady returns when the store serves requests, every server takes part, and every host holds its lease and
// knows its peers. All nodes must be running.
func (c *Cluster) WaitUntilReady(ctx context.Context) error {
	if c.state.Options.Store != StoreDirectory {
		store, err := c.openStore()
		if err == nil {
			err = store.Initialize(ctx)
		}
		if err != nil {
			return err
		}
	}
	for _, node := range slices.Concat(c.selectNodes(RoleServer), c.selectNodes(RoleHost), c.selectNodes(RoleGateway)) {
		if err := c.waitForNode(ctx, node, c.probeReadiness); err != nil {
			return err
		}
	}
	return nil
}

// probeProcess succeeds once the node responds, whatever the state of the cluster.
func (c *Cluster) probeProcess(ctx context.Context, node *Node) error {
	switch node.Role {
	case RoleHost:
		_, err := getHostStatus(ctx, node)
		return err
	case RoleServer, RoleGateway:
		_, err := getHealthStatus(ctx, node)
		return err
	default:
		store, err := c.GetStoreConfig()
		if err != nil {
			return err
		}
		endpoint, err := url.Parse(store.Endpoints[slices.Index(c.selectNodes(RoleStore), node)])
		if err != nil {
			return err
		}
		connection, err := net.DialTimeout("tcp", endpoint.Host, probeTimeout)
		if err != nil {
			return err
		}
		return connection.Close()
	}
}

func (c *Cluster) probeReadiness(ctx context.Context, node *Node) error {
	if node.Role == RoleHost {
		status, err := getHostStatus(ctx, node)
		if err == nil && !status.GetConnected() {
			err = errors.New("it holds no lease")
		} else if err == nil && int(status.GetPeerCount()) < c.state.Options.HostCount {
			err = fmt.Errorf("it knows of %d of %d hosts", status.GetPeerCount(), c.state.Options.HostCount)
		}
		return err
	}
	status, err := getHealthStatus(ctx, node)
	if err == nil && status != http.StatusOK {
		err = fmt.Errorf("/healthz has status %d", status)
	} else if err == nil && node.Role == RoleGateway {
		err = c.checkGatewayHosts(ctx, node)
	}
	return err
}

// checkGatewayHosts fails until every host has responded to the gateway node.
func (c *Cluster) checkGatewayHosts(ctx context.Context, node *Node) error {
	_, metrics, err := fetchMonitoringPage(ctx, node, "/metrics")
	hostCount := 0
	for line := range strings.Lines(metrics) {
		if strings.HasPrefix(line, "tine_gateway_hosts{") && !strings.Contains(line, "unreachable") {
			count, _ := strconv.Atoi(strings.Fields(line)[1]) // It is a small integer.
			hostCount += count
		}
	}
	if err == nil && hostCount < c.state.Options.HostCount {
		err = fmt.Errorf("it reaches %d of %d hosts", hostCount, c.state.Options.HostCount)
	}
	return err
}

func getHostStatus(ctx context.Context, node *Node) (*tinev1.GetHostStatusResponse, error) {
	host := client.New(client.Config{Socket: node.Socket, Timeout: probeTimeout})
	defer host.Close()
	return host.GetHostStatus(ctx, &tinev1.GetHostStatusRequest{})
}

func getHealthStatus(ctx context.Context, node *Node) (int, error) {
	status, _, err := fetchMonitoringPage(ctx, node, "/healthz")
	return status, err
}

func fetchMonitoringPage(ctx context.Context, node *Node, path string) (status int, body string, err error) {
	ctx, cancel := context.WithTimeout(ctx, probeTimeout)
	defer cancel()
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, "http://"+node.MetricsAddress+path, nil)
	if err != nil {
		return 0, "", err
	}
	response, err := (&http.Transport{DisableKeepAlives: true}).RoundTrip(request)
	if err != nil {
		return 0, "", err
	}
	defer response.Body.Close()
	content, err := io.ReadAll(response.Body)
	return response.StatusCode, string(content), err
}
