package cli

import (
	"runtime"

	"github.com/spf13/cobra"

	"github.com/nuvola-labs/tine/internal/base/version"
)

func newVersionCommand(a *application) *cobra.Command {
	return &cobra.Command{
		Use:   "version",
		Short: "Print this program's version",
		Args:  cobra.NoArgs,
		RunE: func(*cobra.Command, []string) error {
			platform := runtime.GOOS + "/" + runtime.GOARCH
			result := map[string]string{"version": version.Get(), "go_version": runtime.Version(), "platform": platform}
			return a.printResult(result, func() {
				a.printLine("tine %s (%s, %s)", version.Get(), runtime.Version(), platform)
			})
		},
	}
}
