package cli

import (
	"github.com/spf13/cobra"

	"github.com/nuvola-labs/tine/internal/dev/devcluster"
)

func newLimitedStoreCommand() *cobra.Command {
	return &cobra.Command{
		Use:    devcluster.LimitedStoreCommand + " ADDRESS DIRECTORY CREDENTIALS_FILE",
		Short:  "Run the store node of `tine dev up --store limited`",
		Hidden: true,
		Args:   expectArguments(3, 3),
		RunE: func(command *cobra.Command, arguments []string) error {
			return devcluster.ServeLimitedStore(command.Context(), arguments[0], arguments[1], arguments[2])
		},
	}
}
