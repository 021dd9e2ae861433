package cli

import (
	"context"
	"strconv"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/nuvola-labs/tine/api/controlv1"
	"github.com/nuvola-labs/tine/internal/node/config"
	"github.com/nuvola-labs/tine/internal/node/provision"
	"github.com/nuvola-labs/tine/internal/protocol/token"
)

func newTokenCommand(a *application) *cobra.Command {
	command := &cobra.Command{Use: "token", Short: "Create and revoke the tokens of a gateway's callers"}
	command.AddCommand(newTokenCreateCommand(a), newTokenRevokeCommand(a))
	return command
}

// tokenDescription is the result of `tine token create`.
type tokenDescription struct {
	Token             string    `json:"token"`
	ID                string    `json:"id"`
	Name              string    `json:"name,omitempty"`
	ExpiresAt         time.Time `json:"expires_at"`
	ReadPatterns      []string  `json:"read"`
	WritePatterns     []string  `json:"write"`
	UID               uint32    `json:"uid"`
	GID               uint32    `json:"gid"`
	MaxMountCount     *uint64   `json:"max_mounts,omitempty"`
	MaxWorkspaceCount *uint64   `json:"max_workspaces,omitempty"`
}

func newTokenCreateCommand(a *application) *cobra.Command {
	claims := &token.Claims{}
	lifetime := config.Duration(token.DefaultLifetime)
	var clusterDirectory config.Path
	command := &cobra.Command{
		Use:   "create --dir DIR [--read PATTERN]... [--write PATTERN]...",
		Short: "Print a new token",
		Long: `Signs a token with the cluster's CA, and prints it. It needs no running node.
A PATTERN is a workspace name in which *, ? and [a-z] match as in a shell. What may be written may be read.`,
		Example: `  tine token create --dir prod --read main --write 'ads-*' --name ads --uid 5001
  tine token create --dir prod --read main --write 'ci-*' --ttl 12h --max-mounts 500 --json`,
		Args: cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			if !command.Flags().Changed("gid") {
				claims.GID = claims.UID
			}
			directory, err := provision.Open(string(clusterDirectory))
			if err != nil {
				return err
			}
			text, err := directory.IssueToken(claims, time.Duration(lifetime))
			if err != nil {
				return err
			}
			return a.printResult(tokenDescription{
				Token: text, ID: claims.ID, Name: claims.Subject, ExpiresAt: claims.ExpiresAt.UTC(),
				ReadPatterns:  append([]string{}, claims.ReadPatterns...),
				WritePatterns: append([]string{}, claims.WritePatterns...), UID: claims.UID, GID: claims.GID,
				MaxMountCount: claims.MaxMountCount, MaxWorkspaceCount: claims.MaxWorkspaceCount,
			}, func() { a.printLine("%s", text) })
		},
	}
	flags := command.Flags()
	flags.Var(&clusterDirectory, "dir", "the directory of tine cluster init or tine dev up, which holds the CA's key")
	command.MarkFlagsOneRequired("dir")
	flags.StringArrayVar(&claims.ReadPatterns, "read", nil,
		"`pattern` of the workspaces that it may list, read and fork; repeatable")
	flags.StringArrayVar(&claims.WritePatterns, "write", nil,
		"`pattern` of the workspaces that it may also create, mount, change and delete; repeatable")
	flags.StringVar(&claims.Subject, "name", "", "`text` by which the audit log names the caller, besides the id")
	flags.Var(&lifetime, "ttl", "time until the token expires")
	flags.Uint32Var(&claims.UID, "uid", token.DefaultUID, "user `id` that owns the token's mounts; not 0")
	flags.Uint32Var(&claims.GID, "gid", 0, "group `id` of the token's mounts (default: the uid)")
	addLimitFlag(command, &claims.MaxMountCount, "max-mounts", "mounts")
	addLimitFlag(command, &claims.MaxWorkspaceCount, "max-workspaces", "workspaces")
	return command
}

// addLimitFlag leaves the field nil unless the flag is given.
func addLimitFlag(command *cobra.Command, field **uint64, name, noun string) {
	usage := "limit on the `count` of the token's " + noun + " at one time (default: none)"
	command.Flags().Func(name, usage, func(text string) error {
		count, err := strconv.ParseUint(text, 10, 64)
		*field = &count
		return err
	})
}

func newTokenRevokeCommand(a *application) *cobra.Command {
	call := &controlCall{}
	var id string
	revoke := func(ctx context.Context) (_ *controlv1.RevokeTokenResponse, err error) {
		if id, err = token.ParseID(strings.TrimSpace(call.arguments[0])); err != nil {
			return nil, err
		}
		return call.service.RevokeToken(ctx, &controlv1.RevokeTokenRequest{TokenId: id})
	}
	return bindControlAction(a, &cobra.Command{
		Use:     "revoke {ID | TOKEN}",
		Short:   "Make every gateway reject a token",
		Long:    "Revokes a token for good. Its mounts and workspaces stay. The audit log has the id of each caller.",
		Example: "  tine token revoke --dir prod 7ACKQ2J5XW3T6M4HZRNB5DFYLE",
		Args:    expectArguments(1, 1),
	}, call, revoke, func(*controlv1.RevokeTokenResponse) { a.printLine("Revoked token %s", id) })
}
