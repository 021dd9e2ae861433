package cli

import (
	"fmt"
	"strings"

	"github.com/spf13/cobra"

	"github.com/nuvola-labs/tine/internal/cli/output"
	"github.com/nuvola-labs/tine/internal/dev/bench/machine"
)

func newBenchMonitorCommand(a *application) *cobra.Command {
	return &cobra.Command{
		Use:     "monitor",
		Short:   "Print this machine's use of processors, network and disk as JSON lines, until interrupted",
		Example: "  tine bench monitor >results/machine.jsonl &",
		Args:    cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			return machine.Monitor(command.Context(), a.stdout)
		},
	}
}

func newBenchBreakdownCommand(a *application) *cobra.Command {
	return &cobra.Command{
		Use:   "breakdown BENCHMARK DIR...",
		Short: "Show where the time of a run on many machines went",
		Long: `Each DIR holds one machine's results: its role in "role", the output of tine bench monitor in
"machine.jsonl", and the samples of its shards in "BENCHMARK.*.samples".`,
		Example: "  tine bench breakdown fresh results/*",
		Args:    cobra.MinimumNArgs(2),
		RunE: func(_ *cobra.Command, arguments []string) error {
			var machines []*machine.Results
			for _, directory := range arguments[1:] {
				results, err := machine.ReadResults(directory, arguments[0])
				if err != nil {
					return err
				}
				machines = append(machines, results)
			}
			var tables strings.Builder
			if err := machine.WriteBreakdown(&tables, machines); err != nil {
				return err
			}
			result := output.Object{{Name: "markdown", Value: tables.String()}}
			return a.printResult(result, func() { fmt.Fprint(a.stdout, tables.String()) })
		},
	}
}
