package cli

import (
	"cmp"
	"context"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"

	"github.com/spf13/cobra"
	"google.golang.org/protobuf/proto"

	"github.com/nuvola-labs/tine/client"
	"github.com/nuvola-labs/tine/internal/base/errcode"
	"github.com/nuvola-labs/tine/internal/node/config"
	"github.com/nuvola-labs/tine/internal/node/provision"
	"github.com/nuvola-labs/tine/internal/protocol/control"
	"github.com/nuvola-labs/tine/internal/protocol/pki"
)

// controlCall is the state of one command that calls the control service.
type controlCall struct {
	service   *control.Client
	arguments []string
	// clusterDirectory is the value of --dir.
	clusterDirectory string
	// requestID is set if the command has that flag.
	requestID string
}

// bindControlAction makes command call the control service with a node's certificate, and print the response.
func bindControlAction[Response proto.Message](
	a *application, command *cobra.Command, call *controlCall,
	action func(context.Context) (Response, error), printText func(Response),
) *cobra.Command {
	path := command.Flags().String(
		"config", "",
		"any node's configuration `file` "+
			"(default: TINE_CONFIG, or the one in "+config.SystemDirectory+" or beside the socket)",
	)
	directory := command.Flags().String("dir", "", "use a node of this `directory` of tine cluster init or tine dev up")
	command.MarkFlagsMutuallyExclusive("config", "dir")
	if command.Args == nil {
		command.Args = cobra.NoArgs
	}
	command.RunE = func(command *cobra.Command, arguments []string) (err error) {
		call.service, err = a.connectToServers(*path, *directory)
		if err != nil {
			return err
		}
		defer call.service.Close()
		call.arguments = arguments
		call.clusterDirectory = *directory
		if call.requestID == "" && command.Flags().Lookup("request-id") != nil {
			call.requestID = client.NewRequestID()
		}
		ctx, cancel := a.withTimeout(command.Context())
		defer cancel()
		response, err := action(ctx)
		if errcode.Classify(err) == errcode.OutcomeUnknown {
			return &client.Error{Code: client.OutcomeUnknown, Message: err.Error(), RequestID: call.requestID}
		} else if err != nil {
			return err
		}
		return a.printResult(response, func() { printText(response) })
	}
	return command
}

// markRemoved records in the directory of --dir, if there is one, that the cluster has removed the nodes names.
func (c *controlCall) markRemoved(role pki.Role, names ...string) error {
	if c.clusterDirectory == "" {
		return nil
	}
	directory, err := provision.Open(c.clusterDirectory)
	if err == nil {
		err = directory.MarkRemoved(role, names)
	}
	if err != nil {
		return fmt.Errorf("the cluster has removed %q, but %s would still issue secrets for it, so delete its "+
			"directory there: %w", names, c.clusterDirectory, err)
	}
	return nil
}

func (a *application) connectToServers(path, clusterDirectory string) (*control.Client, error) {
	if clusterDirectory != "" {
		directory, err := provision.Open(clusterDirectory)
		if err != nil {
			return nil, err
		}
		nodes, err := directory.ListNodes()
		if err != nil {
			return nil, err
		}
		index := slices.IndexFunc(nodes, func(node provision.Node) bool { return node.Role == pki.RoleServer })
		if index >= 0 {
			path = nodes[index].GetConfigPath()
		}
	} else {
		path = cmp.Or(path, os.Getenv("TINE_CONFIG"), findExistingFile(
			filepath.Join(filepath.Dir(a.getSocket()), "host.toml"),
			filepath.Join(config.SystemDirectory, "server.toml"),
			filepath.Join(config.SystemDirectory, "host.toml"),
		))
	}
	if path == "" {
		return nil, errcode.NotFound.Errorf(
			"found no node's configuration; name a file with --config, or a cluster directory with --dir",
		)
	}
	node, credentials, err := loadAnyNode(path)
	if err != nil {
		return nil, err
	}
	servers, err := node.GetServerAddresses()
	if err != nil {
		return nil, err
	}
	return control.NewClient(control.Config{Servers: servers, TLS: credentials.NewClientConfig(pki.RoleServer)})
}

// loadAnyNode reads the file of either role. If neither fits, the error is for the role that its name suggests.
func loadAnyNode(path string) (node *config.Node, credentials *pki.Credentials, err error) {
	roles := []pki.Role{pki.RoleServer, pki.RoleHost}
	if strings.Contains(filepath.Base(path), "server") {
		slices.Reverse(roles)
	}
	for _, role := range roles {
		node, err = config.LoadNode(role, path)
		if err != nil {
			continue
		}
		credentials, err = node.LoadCredentials(nil)
		if err == nil {
			break
		}
	}
	return node, credentials, err
}
