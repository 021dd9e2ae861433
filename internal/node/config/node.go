package config

import (
	"cmp"
	"fmt"
	"log/slog"
	"net"
	"slices"
	"strconv"
	"strings"

	"github.com/spf13/pflag"

	"github.com/nuvola-labs/tine/internal/base/errcode"
	"github.com/nuvola-labs/tine/internal/gateway"
	"github.com/nuvola-labs/tine/internal/host"
	"github.com/nuvola-labs/tine/internal/protocol/pki"
	"github.com/nuvola-labs/tine/internal/server"
	"github.com/nuvola-labs/tine/internal/server/consensus"
	"github.com/nuvola-labs/tine/internal/store/backend"
)

// SystemDirectory holds an installed node's configuration and certificates.
const SystemDirectory = "/etc/tine"

// The default TCP ports. Each role serves its metrics on the next one.
const (
	ServerPort  = 7400
	HostPort    = 7410
	GatewayPort = 7420
)

// Node holds the settings of a server, a host or a gateway.
type Node struct {
	Role            pki.Role
	DataDirectory   Path
	BundlePath      Path
	CertificatePath Path
	// Servers are the control servers as NAME=HOST:PORT.
	Servers        []string
	ListenAddress  string
	MetricsAddress string
	LogLevel       slog.Level
	LogsJSON       bool
	Store          backend.Config

	// These are for one role only, and lack the settings above.
	Host    host.Config
	Server  server.Config
	Gateway gateway.Config
	// PeerAddresses override the registered addresses of servers, as NAME=HOST:PORT.
	PeerAddresses []string

	// Flags defines the settings above.
	Flags *pflag.FlagSet
}

// NewNode returns the defaults of a role, bound to Flags.
func NewNode(role pki.Role) *Node {
	n := &Node{
		Role:            role,
		Flags:           pflag.NewFlagSet(string(role), pflag.ContinueOnError),
		DataDirectory:   Path("/var/lib/tine/" + role),
		BundlePath:      SystemDirectory + "/ca.pem",
		CertificatePath: Path(SystemDirectory + "/" + role + ".pem"),
	}
	flags := n.Flags
	port := ServerPort
	listenUsage := "`address` on which to accept other nodes, with mutual TLS"
	switch role {
	case pki.RoleHost:
		port = HostPort
		addHostFlags(flags, &n.Host)
	case pki.RoleGateway:
		port = GatewayPort
		listenUsage = "`address` on which to accept callers, with TLS"
		addGatewayFlags(flags, &n.Gateway)
	default:
		n.addServerFlags(flags)
	}
	flags.Var(&n.DataDirectory, "data-dir", "directory of this node's state")
	flags.Var(&n.BundlePath, "ca-file", "certificates of the CAs that this node trusts")
	flags.Var(
		&n.CertificatePath, "certificate-file", "this node's certificate and key, which give its cluster and name",
	)
	flags.StringSliceVar(&n.Servers, "servers", nil, "the control servers, as `NAME=HOST:PORT,...`")
	flags.StringVar(&n.ListenAddress, "listen", fmt.Sprintf(":%d", port), listenUsage)
	flags.StringVar(
		&n.MetricsAddress, "metrics-listen", fmt.Sprintf("127.0.0.1:%d", port+1),
		"`address` of /metrics and /healthz, in plain HTTP; empty for none",
	)
	flags.TextVar(&n.LogLevel, "log-level", slog.LevelInfo, "`level`: debug, info, warn or error")
	flags.BoolVar(&n.LogsJSON, "log-json", false, "log JSON lines instead of KEY=VALUE lines")
	if role == pki.RoleGateway {
		return n
	}
	AddStoreFlags(flags, &n.Store)
	flags.Var(
		(*Duration)(&n.Store.AddedLatency), "store-latency", "delay each store request by this long, for benchmarks",
	)
	return n
}

// AddStoreFlags defines the settings that name an object store. None of them is a secret.
func AddStoreFlags(flags *pflag.FlagSet, store *backend.Config) {
	flags.Var((*Path)(&store.Directory), "store-dir", "directory of the embedded store, for a cluster on one machine")
	flags.StringVar(&store.Bucket, "store-bucket", "", "`name` of an existing S3 bucket")
	flags.StringSliceVar(
		&store.Endpoints, "store-endpoints", nil, "`URL,...` that all serve the bucket (default: Amazon S3)",
	)
	flags.StringVar(
		&store.Region, "store-region", "",
		"`region` of the bucket (default: that of an Amazon endpoint, AWS_REGION, then us-east-1)",
	)
	flags.Var(
		(*Path)(&store.CredentialsFile), "store-credentials-file",
		"file like ~/.aws/credentials (default: the standard AWS credential chain)",
	)
}

// DescribeStore returns the values that give AddStoreFlags' settings the contents of store.
func DescribeStore(store backend.Config) Values {
	values := Values{}
	values.SetNonzero("store-dir", store.Directory)
	values.SetNonzero("store-bucket", store.Bucket)
	values.SetNonzero("store-endpoints", store.Endpoints)
	values.SetNonzero("store-region", store.Region)
	values.SetNonzero("store-credentials-file", store.CredentialsFile)
	return values
}

// LoadNode returns the settings that a node of role would have with the file at path, in this environment.
func LoadNode(role pki.Role, path string) (*Node, error) {
	node := NewNode(role)
	return node, Apply(node.Flags, path)
}

// LoadCredentials reads the node's certificates. The logger may be nil.
func (n *Node) LoadCredentials(logger *slog.Logger) (*pki.Credentials, error) {
	credentials, err := pki.Load(string(n.BundlePath), string(n.CertificatePath), logger)
	if err == nil && credentials.Identity().Role != n.Role {
		return nil, errcode.InvalidArgument.Errorf(
			"certificate %s has role %s, expected %s; issue one with `tine cluster issue --role %[3]s`",
			n.CertificatePath, credentials.Identity().Role, n.Role,
		)
	}
	return credentials, err
}

// GetServerAddresses returns the addresses of Servers, of which there is at least one.
func (n *Node) GetServerAddresses() ([]string, error) {
	members, err := ParseMembers(n.Servers)
	if err == nil && len(members) == 0 {
		err = errcode.InvalidArgument.Errorf(
			"no control server is configured: set servers, or name a node's file with --config",
		)
	}
	var addresses []string
	for _, member := range members {
		addresses = append(addresses, member.Address)
	}
	return addresses, err
}

// ParseMembers reads entries of the form [NAME=]HOST[:PORT]. The name defaults to the host, and the port to ServerPort.
func ParseMembers(entries []string) ([]consensus.Member, error) {
	var members []consensus.Member
	for _, entry := range entries {
		name, address, hasName := strings.Cut(strings.TrimSpace(entry), "=")
		if !hasName {
			address = name
			name = ""
		}
		host, port, err := net.SplitHostPort(address)
		if err != nil {
			host, port, err = net.SplitHostPort(address + ":" + strconv.Itoa(ServerPort))
		}
		portNumber, portErr := strconv.ParseUint(port, 10, 16)
		if err != nil || portErr != nil || portNumber == 0 || host == "" {
			return nil, errcode.InvalidArgument.Errorf(
				"server %q: expected NAME=HOST:PORT, such as server0=10.0.0.1:%d", entry, ServerPort,
			)
		}
		member := consensus.Member{Name: cmp.Or(name, host), Address: net.JoinHostPort(host, port)}
		if err := pki.ValidateName(member.Name); err != nil {
			return nil, fmt.Errorf("server %q: %w", entry, err)
		}
		if slices.ContainsFunc(members, func(other consensus.Member) bool {
			return other.Name == member.Name || other.Address == member.Address
		}) {
			return nil, errcode.InvalidArgument.Errorf("server %q repeats the name or the address of another", entry)
		}
		members = append(members, member)
	}
	return members, nil
}
