package cli

import (
	"errors"
	"io/fs"
	"maps"
	"os"
	"path/filepath"
	"time"

	"github.com/spf13/cobra"

	"github.com/nuvola-labs/tine/internal/base/errcode"
	"github.com/nuvola-labs/tine/internal/cli/output"
	"github.com/nuvola-labs/tine/internal/node/config"
	"github.com/nuvola-labs/tine/internal/node/provision"
	"github.com/nuvola-labs/tine/internal/protocol/pki"
	"github.com/nuvola-labs/tine/internal/server/consensus"
	"github.com/nuvola-labs/tine/internal/store/backend"
)

// provisionFlags are shared by the commands that write the operator's cluster directory.
type provisionFlags struct {
	directory config.Path
	validity  config.Duration
	// addresses are those of a gateway's certificate.
	addresses []string
}

func addProvisionFlags(command *cobra.Command) *provisionFlags {
	flags := &provisionFlags{validity: config.Duration(pki.DefaultValidity)}
	command.Flags().Var(
		&flags.directory, "dir", "the cluster directory, which holds the CA's key and every node's files",
	)
	command.Flags().Var(&flags.validity, "validity", "lifetime of new certificates")
	command.MarkFlagsOneRequired("dir")
	command.PreRunE = func(*cobra.Command, []string) error {
		if flags.directory == "" || flags.validity == 0 {
			return errcode.InvalidArgument.Errorf("expected a --dir, and a --validity above 0")
		}
		return nil
	}
	return flags
}

func newClusterInitCommand(a *application) *cobra.Command {
	var servers []string
	var store backend.Config
	var grace time.Duration
	command := &cobra.Command{
		Use:   "init --dir DIR --servers NAME=HOST:PORT,... --store-bucket BUCKET",
		Short: "Create a cluster's id, CA, configuration and server certificates",
		Long: `Creates a cluster directory. DIR/nodes/NAME holds all that a node needs in its /etc/tine.
DIR/ca-key.pem can admit any machine to the cluster: keep it off the nodes, and back it up.`,
		Example: `  tine cluster init --dir prod --servers 10.0.0.1,10.0.0.2,10.0.0.3,10.0.0.4,10.0.0.5 ` +
			`--store-bucket tine
  tine cluster issue --dir prod host{1..600}`,
		Args: cobra.NoArgs,
	}
	flags := addProvisionFlags(command)
	command.Flags().StringSliceVar(
		&servers, "servers", nil, "the control servers, as `[NAME=]HOST[:PORT],...`; production runs five",
	)
	command.Flags().Var(
		(*config.Duration)(&grace), "grace", "how long mounts stay writable without the control service (default 2m)",
	)
	config.AddStoreFlags(command.Flags(), &store)
	command.MarkFlagsMutuallyExclusive("store-bucket", "store-dir")
	command.RunE = func(*cobra.Command, []string) error {
		members, err := config.ParseMembers(servers)
		if err != nil {
			return err
		}
		if len(members) == 0 || len(members) > consensus.MaxMemberCount || store.Bucket+store.Directory == "" {
			return errcode.InvalidArgument.Errorf(
				"expected 1 to %d --servers, and --store-bucket or --store-dir", consensus.MaxMemberCount,
			)
		}
		var names, entries []string
		for _, member := range members {
			names = append(names, member.Name)
			entries = append(entries, member.Name+"="+member.Address)
		}
		storeCredentials, err := a.readStoreCredentials(&store)
		if err != nil {
			return err
		}
		hostValues := config.DescribeStore(store)
		hostValues["servers"] = entries
		serverValues := maps.Clone(hostValues)
		serverValues.SetNonzero("grace", grace)
		directory, err := provision.Init(string(flags.directory), map[pki.Role]config.Values{
			pki.RoleServer: serverValues,
			pki.RoleHost:   hostValues,
		})
		if err == nil && storeCredentials != nil {
			err = directory.SetStoreCredentials(storeCredentials)
		}
		if err != nil {
			return err
		}
		if err := a.issueCertificates(directory, pki.RoleServer, names, flags); err != nil || a.printsJSON {
			return err
		}
		a.printNotice(
			"\nCopy each directory to its server's %s, and there run `tine cluster bootstrap` once, "+
				"then `tine server`.\n"+
				"Add hosts with `tine cluster issue`; they start with a copy of %s.",
			config.SystemDirectory, filepath.Join(string(flags.directory), "host.toml"),
		)
		return nil
	}
	return command
}

// readStoreCredentials returns the credentials that each node gets a copy of, and points store at that copy.
// It returns nil if store names no file, or one that exists only on the nodes.
func (a *application) readStoreCredentials(store *backend.Config) ([]byte, error) {
	if store.CredentialsFile == "" {
		return nil, nil
	}
	content, err := os.ReadFile(store.CredentialsFile)
	if errors.Is(err, fs.ErrNotExist) {
		a.printNotice("%s is not on this machine. Create it on each node.", store.CredentialsFile)
		return nil, nil
	}
	store.CredentialsFile = provision.StoreCredentialsFileName
	return content, err
}

func newClusterIssueCommand(a *application) *cobra.Command {
	var role string
	var renewsAll bool
	command := &cobra.Command{
		Use:   "issue --dir DIR {NAME... | --all}",
		Short: "Issue or renew the certificates of nodes",
		Long: "Writes each node's certificate and configuration to DIR/nodes/NAME.\n" +
			"A running node uses a new certificate within a second of its arrival in /etc/tine.",
		Example: `  tine cluster issue --dir prod host{1..600}
  tine cluster issue --dir prod --role server server6
  tine cluster issue --dir prod --role gateway --address tine.example.com gateway1 gateway2
  tine cluster issue --dir prod --all`,
	}
	flags := addProvisionFlags(command)
	command.Flags().StringVar(&role, "role", string(pki.RoleHost), "`role` of the nodes: host, server or gateway")
	command.Flags().StringSliceVar(&flags.addresses, "address", nil,
		"DNS `name` or IP address at which callers reach a gateway; repeatable (default: the earlier ones, or NAME)")
	command.Flags().BoolVar(&renewsAll, "all", false, "renew every node's certificate")
	command.MarkFlagsMutuallyExclusive("all", "role")
	command.MarkFlagsMutuallyExclusive("all", "address")
	command.RunE = func(_ *cobra.Command, names []string) error {
		if renewsAll == (len(names) > 0) {
			return errcode.InvalidArgument.Errorf("expected either node names or --all")
		}
		directory, err := provision.Open(string(flags.directory))
		if err != nil {
			return err
		}
		if !renewsAll {
			return a.issueCertificates(directory, pki.Role(role), names, flags)
		}
		nodes, err := directory.RenewAll(time.Duration(flags.validity))
		if err != nil {
			return err
		}
		return a.printProvisionedNodes(directory, nodes)
	}
	return command
}

func (a *application) issueCertificates(
	directory *provision.Directory, role pki.Role, names []string, flags *provisionFlags,
) error {
	for _, name := range names {
		if err := pki.ValidateName(name); err != nil {
			return err
		}
	}
	var nodes []provision.Node
	for _, name := range names {
		node, err := directory.Issue(role, name, time.Duration(flags.validity), flags.addresses...)
		if err != nil {
			return err
		}
		nodes = append(nodes, node)
	}
	return a.printProvisionedNodes(directory, nodes)
}

func (a *application) printProvisionedNodes(directory *provision.Directory, nodes []provision.Node) error {
	return a.printResult(map[string]any{"cluster_id": directory.ClusterID(), "nodes": nodes}, func() {
		table := output.NewTable(a.stdout, "NAME", "ROLE", "DIRECTORY")
		for _, node := range nodes {
			table.AddRow(node.Name, node.Role, node.Directory)
		}
		table.Flush()
	})
}

func newClusterRotateCommand(a *application) *cobra.Command {
	command := &cobra.Command{
		Use:   "rotate-ca {trust | switch | retire} --dir DIR",
		Short: "Replace the cluster's CA without downtime",
		Long: `Replaces the CA in three steps. After each, copy the *.pem files of DIR/nodes/NAME to every node.

  trust   creates the next CA, and makes nodes trust both
  switch  gives every node a certificate from the next CA
  retire  makes nodes trust the new CA alone`,
		ValidArgs: []string{"trust", "switch", "retire"},
		Args:      cobra.MatchAll(cobra.ExactArgs(1), cobra.OnlyValidArgs),
	}
	flags := addProvisionFlags(command)
	command.RunE = func(_ *cobra.Command, arguments []string) error {
		directory, err := provision.Open(string(flags.directory))
		if err != nil {
			return err
		}
		switch arguments[0] {
		case "trust":
			err = directory.TrustNextAuthority()
		case "switch":
			err = directory.SwitchAuthority(time.Duration(flags.validity))
		default:
			err = directory.RetirePreviousAuthority()
		}
		if err != nil {
			return err
		}
		nodes, err := directory.ListNodes()
		if err != nil {
			return err
		}
		return a.printProvisionedNodes(directory, nodes)
	}
	return command
}
