package garage

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"os/exec"
	"strings"
	"time"

	"github.com/nuvola-labs/tine/internal/base/errcode"
	"github.com/nuvola-labs/tine/internal/store/backend"
)

const (
	pollInterval = 50 * time.Millisecond
	callTimeout  = 5 * time.Second
	// nodeCapacity only weights the nodes against each other. Garage does not enforce it.
	nodeCapacity = 1 << 40
)

type object = map[string]any

// Initialize waits for all nodes, creates whichever of the layout, the key and the bucket is missing, and returns when
// every node serves the bucket. Call it after starting the nodes, with a deadline in ctx. It is idempotent.
// A wiped node may need over a minute to learn the bucket again; clients use the others meanwhile.
func (c *Cluster) Initialize(ctx context.Context) error {
	steps := []func(context.Context) error{c.connectNodes, c.applyLayout, c.createBucket, c.checkEndpoints}
	for _, step := range steps {
		for err := step(ctx); err != nil; err = step(ctx) {
			select {
			case <-time.After(pollInterval):
			case <-ctx.Done():
				return errcode.Unavailable.Errorf("initialize Garage: %w; see the nodes' logs", err)
			}
		}
	}
	return nil
}

// connectNodes makes each node dial the others at once. By itself, a node that started first retries after a minute.
func (c *Cluster) connectNodes(ctx context.Context) error {
	for index := range c.state.Nodes {
		peers := []string{}
		for _, peer := range c.state.Nodes[index+1:] {
			peers = append(peers, peer.getID()+"@"+peer.RPCAddress)
		}
		var results []struct {
			Success bool
			Error   string
		}
		if err := c.callAPI(ctx, index, "ConnectClusterNodes", peers, &results); err != nil {
			return err
		}
		for _, result := range results {
			if !result.Success {
				return fmt.Errorf("connect node %d to its peers: %s", index, result.Error)
			}
		}
	}
	return nil
}

func (c *Cluster) applyLayout(ctx context.Context) error {
	// Every node is asked, because a wiped one reports version 0 until the others have sent it the layout.
	for index := range c.state.Nodes {
		var layout struct{ Version int }
		if err := c.callAPI(ctx, index, "GetClusterLayout", nil, &layout); err != nil || layout.Version > 0 {
			return err
		}
	}
	var roles []object
	for index, node := range c.state.Nodes {
		roles = append(roles, object{
			"id":       node.getID(),
			"zone":     fmt.Sprint("zone", index),
			"capacity": nodeCapacity,
			"tags":     []string{},
		})
	}
	if err := c.callAPI(ctx, 0, "UpdateClusterLayout", object{"roles": roles}, nil); err != nil {
		return err
	}
	return c.callAPI(ctx, 0, "ApplyClusterLayout", object{"version": 1}, nil)
}

func (c *Cluster) createBucket(ctx context.Context) error {
	// Every node is asked, because a wiped one does not know the bucket yet.
	var bucket struct {
		ID   string
		Keys []object
	}
	for index := range c.state.Nodes {
		if c.callAPI(ctx, index, "GetBucketInfo", object{"globalAlias": bucketName}, &bucket) == nil &&
			len(bucket.Keys) > 0 {
			return nil
		}
	}
	if bucket.ID == "" {
		if err := c.callAPI(ctx, 0, "CreateBucket", object{"globalAlias": bucketName}, &bucket); err != nil {
			return err
		}
	}
	// The import fails if an earlier attempt got this far, and the grant then succeeds.
	importErr := c.callAPI(
		ctx, 0, "ImportKey",
		object{"accessKeyId": c.state.AccessKeyID, "secretAccessKey": c.state.SecretKey, "name": bucketName}, nil,
	)
	grant := object{
		"bucketId":    bucket.ID,
		"accessKeyId": c.state.AccessKeyID,
		"permissions": object{"read": true, "write": true, "owner": true},
	}
	if err := c.callAPI(ctx, 0, "AllowBucketKey", grant, nil); err != nil {
		return errors.Join(importErr, err)
	}
	return nil
}

func (c *Cluster) checkEndpoints(ctx context.Context) error {
	return backend.CheckEndpoints(ctx, c.GetStoreConfig())
}

// callAPI calls Garage's administration API through its RPC port. The request goes through standard input,
// since it may hold a secret. request and response may be nil.
func (c *Cluster) callAPI(ctx context.Context, index int, method string, request, response any) error {
	ctx, cancel := context.WithTimeout(ctx, callTimeout)
	defer cancel()
	encoded, err := json.Marshal(request)
	if err != nil {
		return err
	}
	node := c.state.Nodes[index]
	command := exec.CommandContext(
		ctx, c.program, "--config", c.getConfigPath(index), "--rpc-host", node.getID()+"@"+node.RPCAddress,
		"json-api", method, "-",
	)
	var stderr strings.Builder
	command.Env = append(command.Environ(), GetNodeEnvironment()...)
	command.Stdin = bytes.NewReader(encoded)
	command.Stderr = &stderr
	output, err := command.Output()
	if err != nil {
		return fmt.Errorf("%s on node %d: %w: %q", method, index, err, strings.TrimSpace(stderr.String()))
	}
	if response == nil {
		return nil
	}
	return json.Unmarshal(output, response)
}
