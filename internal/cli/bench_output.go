package cli

import (
	"cmp"
	"errors"
	"fmt"
	"io"
	"os"

	"github.com/spf13/cobra"

	"github.com/nuvola-labs/tine/internal/cli/output"
	"github.com/nuvola-labs/tine/internal/dev/bench/measure"
)

// benchOutput holds the flags that say what becomes of a report.
type benchOutput struct {
	samplesPath, plotPath string
	plotSeries            []string
	allowsErrors          bool
}

func (o *benchOutput) addFlags(flags benchFlags) {
	flags.StringVar(&o.samplesPath, "samples", "", "write the raw samples to this `file`, for tine bench merge")
	flags.StringVar(&o.plotPath, "plot", "", "write the latency distribution and the timeline to this SVG `file`")
	flags.StringSliceVar(&o.plotSeries, "series", nil, "`names` of the operations to plot (default: the main ones)")
	flags.BoolVar(
		&o.allowsErrors, "allow-errors", false,
		"succeed despite failed operations, as under faults; never despite a wrong result",
	)
}

// writeReport prints the summary even after runErr, or if a file cannot be written, because a run may have taken hours.
func (o *benchOutput) writeReport(a *application, report *measure.Report, runErr error) error {
	summary := report.Summarize()
	err := errors.Join(
		cmp.Or(runErr, summary.CheckFailures(o.allowsErrors)),
		writeOptionalFile(o.samplesPath, report.WriteSamples),
		writeOptionalFile(o.plotPath, func(file io.Writer) error { return report.WritePlot(file, o.plotSeries) }),
	)
	result := output.Object{
		{Name: "scenario", Value: summary.Scenario}, {Name: "parameters", Value: summary.Parameters},
		{Name: "series", Value: summary.Series},
		{Name: "values", Value: summary.Values}, {Name: "ratios", Value: summary.Ratios},
		{Name: "failures", Value: summary.Failures},
		{Name: "notes", Value: summary.Notes},
	}
	switch {
	case !a.printsJSON:
		return errors.Join(err, summary.WriteTable(a.stdout))
	case err != nil:
		return resultError{err, result}
	default:
		return output.WriteJSON(a.stdout, result)
	}
}

func writeOptionalFile(path string, write func(io.Writer) error) error {
	if path == "" {
		return nil
	}
	file, err := os.Create(path)
	if err != nil {
		return err
	}
	return errors.Join(write(file), file.Close())
}

func newBenchMergeCommand(a *application) *cobra.Command {
	options := &benchOutput{}
	command := &cobra.Command{
		Use:     "merge FILE...",
		Short:   "Combine the samples of a run's shards, and plot them",
		Example: "  tine bench merge */storm.samples --plot storm.svg",
		Args:    cobra.MinimumNArgs(1),
		RunE: func(_ *cobra.Command, paths []string) error {
			reports := make([]*measure.Report, len(paths))
			for index, path := range paths {
				file, err := os.Open(path)
				if err != nil {
					return err
				}
				reports[index], err = measure.ReadSamples(file)
				if err := errors.Join(err, file.Close()); err != nil {
					return fmt.Errorf("%s: %w", path, err)
				}
			}
			merged, err := measure.Merge(reports)
			if err != nil {
				return err
			}
			return options.writeReport(a, merged, nil)
		},
	}
	options.addFlags(benchFlags{command.Flags()})
	return command
}
