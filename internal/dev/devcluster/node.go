package devcluster

import (
	"fmt"
	"os"
	"path/filepath"
	"strings"

	"github.com/nuvola-labs/tine/internal/protocol/audit"
)

// The roles of nodes.
const (
	RoleServer  = "server"
	RoleHost    = "host"
	RoleGateway = "gateway"
	RoleStore   = "store"
)

const (
	maxSocketPathLength = 107
	logTailBytes        = 2000
)

// Node describes one node. Fields that its role has no use for are empty.
type Node struct {
	Name string `json:"name"`
	Role string `json:"role"`
	// Directory holds the node's configuration, certificate and log, which survive the loss of DataDirectory.
	Directory     string `json:"directory,omitempty"`
	DataDirectory string `json:"data_dir"`
	ConfigPath    string `json:"config,omitempty"`
	LogPath       string `json:"log,omitempty"`
	Socket        string `json:"socket,omitempty"`

	// The node listens on ListenAddress, and the others reach it at Address.
	ListenAddress  string `json:"listen_address,omitempty"`
	Address        string `json:"address,omitempty"`
	MetricsAddress string `json:"metrics_address,omitempty"`

	// CommandPrefix goes before the node's command line, and must exec it.
	CommandPrefix []string `json:"command_prefix,omitempty"`
	// Arguments go after it, and so override the configuration file.
	Arguments []string `json:"arguments,omitempty"`
	// Environment holds NAME=VALUE entries, such as TINE_FAILPOINT_DIR.
	Environment []string `json:"environment,omitempty"`
}

// NodeStatus is a node and its present process.
type NodeStatus struct {
	Node
	// PID is 0 while the node is down, and nil for the embedded store. A host's is that of its current worker.
	PID        *int   `json:"pid,omitempty"`
	MetricsURL string `json:"metrics_url,omitempty"`
	// URL is a gateway's TINE_ENDPOINT. CAPath is for its clients that do not take the CA from their token.
	URL          string `json:"url,omitempty"`
	CAPath       string `json:"ca_file,omitempty"`
	AuditLogPath string `json:"audit_log,omitempty"`
}

// GetURL returns the endpoint of a gateway.
func (n *Node) GetURL() string { return "https://" + n.Address }

// GetAuditLogPath returns the path of a host's or a gateway's audit log.
func (n *Node) GetAuditLogPath() string { return filepath.Join(n.DataDirectory, audit.FileName) }

func (c *Cluster) newNode(role string, index int) *Node {
	name := fmt.Sprint(role, index)
	directory := filepath.Join(c.directory, "nodes", name)
	node := &Node{
		Name: name, Role: role, Directory: directory,
		DataDirectory: filepath.Join(directory, "data"), LogPath: filepath.Join(directory, "log"),
	}
	if role != RoleStore {
		node.ConfigPath = filepath.Join(directory, role+".toml")
	}
	if role == RoleHost {
		node.Socket = filepath.Join(directory, "tine.sock")
		if len(node.Socket) > maxSocketPathLength {
			node.Socket = filepath.Join(sharedDirectory, c.state.ClusterID+"-"+name+".sock")
		}
	}
	return node
}

// hasProcess is false for the embedded store alone.
func (n *Node) hasProcess() bool { return n.Directory != "" }

func (n *Node) readLogTail() string {
	log, _ := os.ReadFile(n.LogPath) // The tail only adds detail to another error.
	tail := string(log)
	if len(tail) > logTailBytes {
		_, tail, _ = strings.Cut(tail[len(tail)-logTailBytes:], "\n")
	}
	return strings.TrimSpace(tail)
}
