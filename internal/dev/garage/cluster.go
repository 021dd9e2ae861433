// Package garage configures and initializes a replicated Garage object store on loopback ports,
// for development clusters and tests. The caller starts and stops the processes.
package garage

import (
	"crypto/ed25519"
	"crypto/rand"
	"encoding/hex"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"os/exec"
	"path/filepath"
	"time"

	"github.com/google/renameio/v2"

	"github.com/nuvola-labs/tine/internal/base/errcode"
	"github.com/nuvola-labs/tine/internal/store/backend"
)

const (
	bucketName   = "tine"
	regionName   = "garage"
	stateVersion = 1
)

// DefaultRPCTimeout bounds the delay that a paused node causes.
const DefaultRPCTimeout = 2 * time.Second

// Cluster is a configured set of Garage nodes. Its identities and secrets are in its own directory,
// so that a node whose data directory was wiped rejoins as the same node.
type Cluster struct {
	// RPCTimeout is how long a node waits for another, from its next start. With 0 it is DefaultRPCTimeout.
	RPCTimeout time.Duration

	directory string
	program   string
	state     clusterState
}

type clusterState struct {
	Version     int         `json:"version"`
	RPCSecret   string      `json:"rpc_secret"`
	AccessKeyID string      `json:"access_key_id"`
	SecretKey   string      `json:"secret_key"`
	Nodes       []nodeState `json:"nodes"`
}

type nodeState struct {
	DataDirectory string             `json:"data_directory"`
	S3Address     string             `json:"s3_address"`
	RPCAddress    string             `json:"rpc_address"`
	Key           ed25519.PrivateKey `json:"key"`
}

// getID returns the node's public key, which is the second half of its private key.
func (n nodeState) getID() string { return hex.EncodeToString(n.Key[ed25519.SeedSize:]) }

// Open returns the cluster whose configuration is in directory. The first call creates it, with one node
// for each of dataDirectories, which must be outside directory, on free loopback addresses from findAddresses.
// Later calls use neither argument. The program garage, version 2 or later, must be in PATH.
func Open(
	directory string, dataDirectories []string, findAddresses func(count int) ([]string, error),
) (*Cluster, error) {
	program, err := exec.LookPath("garage")
	if err != nil {
		return nil, errcode.FailedPrecondition.Errorf(
			"%w: install Garage 2 (https://garagehq.deuxfleurs.fr) or use the directory store", err,
		)
	}
	directory, err = filepath.Abs(directory)
	if err != nil {
		return nil, err
	}
	c := &Cluster{directory: directory, program: program}
	encoded, err := os.ReadFile(c.getStatePath())
	if errors.Is(err, fs.ErrNotExist) {
		err = c.create(dataDirectories, findAddresses)
	} else if err == nil && (json.Unmarshal(encoded, &c.state) != nil || !c.state.isValid()) {
		err = errcode.Corrupt.Errorf(
			"%s is not a version %d configuration: use a new directory", c.getStatePath(), stateVersion,
		)
	}
	if err != nil {
		return nil, fmt.Errorf("configure Garage: %w", err)
	}
	return c, nil
}

// GetStoreConfig returns the configuration of a client of the cluster's bucket.
func (c *Cluster) GetStoreConfig() backend.Config {
	config := backend.Config{
		Bucket:          bucketName,
		Region:          regionName,
		CredentialsFile: filepath.Join(c.directory, "credentials"),
	}
	for _, node := range c.state.Nodes {
		config.Endpoints = append(config.Endpoints, "http://"+node.S3Address)
	}
	return config
}

func (c *Cluster) getStatePath() string { return filepath.Join(c.directory, "cluster.json") }

func (s clusterState) isValid() bool {
	for _, node := range s.Nodes {
		if len(node.Key) != ed25519.PrivateKeySize {
			return false
		}
	}
	return s.Version == stateVersion && len(s.Nodes) > 0
}

func (c *Cluster) create(dataDirectories []string, findAddresses func(count int) ([]string, error)) error {
	if len(dataDirectories) == 0 {
		return errcode.InvalidArgument.Errorf("%s has no cluster, and dataDirectories is empty", c.directory)
	}
	addresses, err := findAddresses(2 * len(dataDirectories))
	if err != nil {
		return err
	}
	c.state = clusterState{
		Version:     stateVersion,
		RPCSecret:   generateHex(32),
		AccessKeyID: "GK" + generateHex(12),
		SecretKey:   generateHex(32),
	}
	for index, dataDirectory := range dataDirectories {
		node := nodeState{S3Address: addresses[2*index], RPCAddress: addresses[2*index+1]}
		node.DataDirectory, err = filepath.Abs(dataDirectory)
		if err != nil {
			return err
		}
		_, node.Key, err = ed25519.GenerateKey(nil)
		if err != nil {
			return err
		}
		c.state.Nodes = append(c.state.Nodes, node)
	}
	if err := os.MkdirAll(c.directory, 0o700); err != nil {
		return err
	}
	err = backend.WriteCredentials(c.GetStoreConfig().CredentialsFile, c.state.AccessKeyID, c.state.SecretKey)
	if err != nil {
		return err
	}
	encoded, err := json.Marshal(c.state)
	if err != nil {
		return err
	}
	return renameio.WriteFile(c.getStatePath(), encoded, 0o600)
}

func generateHex(byteCount int) string {
	random := make([]byte, byteCount)
	rand.Read(random)
	return hex.EncodeToString(random)
}
