package cli

import (
	"cmp"
	"log/slog"
	"os"
	"path/filepath"

	"github.com/spf13/cobra"

	"github.com/nuvola-labs/tine/internal/node/config"
	"github.com/nuvola-labs/tine/internal/protocol/pki"
)

const settingsHelp = `Each flag is also a key of the configuration file and a variable: ` +
	`--data-dir is data_dir and TINE_DATA_DIR.
A flag overrides a variable, which overrides the file.`

// nodeAction is the body of a command that acts as a server, a host or a gateway.
type nodeAction func(command *cobra.Command, node *config.Node, logger *slog.Logger) error

// bindNodeSettings gives command the settings of role as flags, and makes it run action with them.
func (a *application) bindNodeSettings(command *cobra.Command, role pki.Role, action nodeAction) *cobra.Command {
	node := config.NewNode(role)
	defaultPath := filepath.Join(config.SystemDirectory, string(role)+".toml")
	path := command.Flags().String(
		"config", "", "TOML `file` of settings (default: TINE_CONFIG, or "+defaultPath+" if it exists)",
	)
	command.Flags().AddFlagSet(node.Flags)
	command.Args = cobra.NoArgs
	command.RunE = func(command *cobra.Command, _ []string) error {
		if !command.Flags().Changed("config") {
			*path = cmp.Or(os.Getenv("TINE_CONFIG"), findExistingFile(defaultPath))
		}
		if err := config.Apply(node.Flags, *path); err != nil {
			return err
		}
		options := &slog.HandlerOptions{Level: node.LogLevel}
		var handler slog.Handler = slog.NewTextHandler(a.stderr, options)
		if node.LogsJSON {
			handler = slog.NewJSONHandler(a.stderr, options)
		}
		slog.SetDefault(slog.New(handler)) // Libraries that use package log then share the format.
		return action(command, node, slog.Default())
	}
	return command
}

// findExistingFile returns the first of paths that exists, or "".
func findExistingFile(paths ...string) string {
	for _, path := range paths {
		if _, err := os.Stat(path); !os.IsNotExist(err) {
			return path
		}
	}
	return ""
}
