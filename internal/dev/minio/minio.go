// Package minio configures and initializes an erasure-coded MinIO object store, for development clusters and tests.
// The caller starts and stops the processes.
package minio

import (
	"context"
	"crypto/rand"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"

	"github.com/nuvola-labs/tine/internal/base/errcode"
	"github.com/nuvola-labs/tine/internal/store/backend"
)

// driveCount is the smallest number of drives with which MinIO survives the loss of one.
const driveCount = 4

// Node is one MinIO process.
type Node struct {
	// Address is HOST:PORT. In a container MinIO accepts a loopback address only for a cluster of one node.
	Address       string
	DataDirectory string
}

// Cluster is one node with four drives, or at least four nodes with one drive each.
type Cluster struct {
	directory string
	program   string
	nodes     []Node
}

// Open returns the cluster of nodes. Its secrets are in directory, where the first call creates them.
// The program minio must be in PATH.
func Open(directory string, nodes []Node) (*Cluster, error) {
	program, err := exec.LookPath("minio")
	if err != nil {
		return nil, errcode.FailedPrecondition.Errorf("%w: install MinIO or use the directory store", err)
	}
	c := &Cluster{directory: directory, program: program, nodes: nodes}
	if _, err := os.Stat(c.GetStoreConfig().CredentialsFile); err == nil {
		return c, nil
	}
	if err := c.createSecrets(); err != nil {
		return nil, fmt.Errorf("configure MinIO: %w", err)
	}
	return c, nil
}

func (c *Cluster) createSecrets() error {
	if err := os.MkdirAll(c.directory, 0o700); err != nil {
		return err
	}
	accessKeyID := "tine"
	secretKey := rand.Text()
	settings := fmt.Appendf(nil, "MINIO_ROOT_USER=%s\nMINIO_ROOT_PASSWORD=%s\n", accessKeyID, secretKey)
	if err := os.WriteFile(c.getSettingsPath(), settings, 0o600); err != nil {
		return err
	}
	return backend.WriteCredentials(c.GetStoreConfig().CredentialsFile, accessKeyID, secretKey)
}

func (c *Cluster) getSettingsPath() string { return filepath.Join(c.directory, "environment") }

// GetStoreConfig returns the configuration of a client of the cluster's bucket.
func (c *Cluster) GetStoreConfig() backend.Config {
	config := backend.Config{Bucket: "tine", Region: "us-east-1",
		CredentialsFile: filepath.Join(c.directory, "credentials")}
	for _, node := range c.nodes {
		config.Endpoints = append(config.Endpoints, "http://"+node.Address)
	}
	return config
}

// PrepareNode returns the command line that runs node index in the foreground. The arguments hold no secret.
func (c *Cluster) PrepareNode(index int) ([]string, error) {
	if index < 0 || index >= len(c.nodes) {
		return nil,
			errcode.InvalidArgument.Errorf("no MinIO node has index %d: the cluster has %d", index, len(c.nodes))
	}
	// MINIO_CI_CD permits drives on the root filesystem. MINIO_UPDATE=off keeps MinIO from checking for updates.
	arguments := []string{
		"env", "MINIO_CONFIG_ENV_FILE=" + c.getSettingsPath(), "MINIO_CI_CD=1", "MINIO_UPDATE=off", "MINIO_BROWSER=off",
		c.program, "server", "--quiet", "--certs-dir", filepath.Join(c.directory, "certificates"),
		"--address", c.nodes[index].Address,
	}
	if len(c.nodes) == 1 {
		for drive := range driveCount {
			arguments = append(arguments, filepath.Join(c.nodes[0].DataDirectory, fmt.Sprint("drive", drive)))
		}
		return arguments, nil
	}
	for _, node := range c.nodes {
		arguments = append(arguments, "http://"+node.Address+node.DataDirectory)
	}
	return arguments, nil
}

// Initialize creates the bucket if it is missing, and returns when every node serves it.
// Call it after starting the nodes, with a deadline in ctx.
func (c *Cluster) Initialize(ctx context.Context) error {
	client, err := backend.OpenBucket(c.GetStoreConfig())
	if err != nil {
		return err
	}
	defer client.CloseIdleConnections()
	for {
		err := client.CreateBucket(ctx)
		if err == nil {
			err = backend.CheckEndpoints(ctx, c.GetStoreConfig())
		}
		if err == nil {
			return nil
		}
		if ctx.Err() != nil || errcode.Classify(err) != errcode.Unavailable {
			return fmt.Errorf("initialize MinIO: %w; see the nodes' logs", err)
		}
	}
}
