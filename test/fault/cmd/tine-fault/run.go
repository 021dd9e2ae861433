package main

import (
	"errors"
	"fmt"
	"sync"
	"time"

	"github.com/spf13/cobra"

	"github.com/nuvola-labs/tine/internal/dev/devcluster"
	"github.com/nuvola-labs/tine/test/fault/scenario"
	"github.com/nuvola-labs/tine/test/fault/validate"
)

type runOptions struct {
	config                  scenario.Config
	duration, roundDuration time.Duration
	clusterCount            int
	faultNames              []string
}

func newRunCommand() *cobra.Command {
	var options runOptions
	command := &cobra.Command{
		Use:   "run",
		Short: "Run local clusters under load and random faults; needs root, and the checkout as the working directory",
		Args:  cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			if options.clusterCount < 1 || options.duration <= 0 || options.roundDuration <= 0 {
				return errors.New("--clusters, --duration and --round must be positive")
			}
			scenario.EnterSandbox()
			return options.runRounds(command)
		},
	}
	flags := command.Flags()
	config := &options.config
	flags.DurationVar(&options.duration, "duration", 10*time.Minute, "time under faults, for each of --clusters")
	flags.DurationVar(
		&options.roundDuration, "round", time.Minute,
		"time under faults until a cluster is validated, and replaced by one with the next seed",
	)
	flags.IntVar(&options.clusterCount, "clusters", 1, "count of concurrent clusters")
	flags.StringSliceVar(&options.faultNames, "faults", nil, "inject only these faults, by the names in a report")
	flags.Uint64Var(&config.Seed, "seed", uint64(time.Now().Unix()), "seed of the first round")
	flags.StringVar(&config.Store, "store", devcluster.StoreDirectory, "dir or garage")
	flags.IntVar(&config.ServerCount, "servers", 3, "count of servers: 3 or 5")
	flags.IntVar(&config.HostCount, "hosts", 3, "count of hosts")
	flags.IntVar(&config.AgentCount, "agents", 4, "count of concurrent clients on each host")
	flags.BoolVar(&config.DisablesStaging, "no-staging", false, "give the servers no staging file")
	flags.BoolVar(&config.RestoresPaths, "restore-paths", false, "limit half of the restores to chosen paths")
	flags.StringSliceVar(&config.Bugs, "bugs", nil, "deliberate bugs to switch on, such as skip-epoch-check")
	flags.StringVar(
		&config.OutputDirectory, "output-dir", "", "where failed rounds are saved (default: the temporary directory)",
	)
	return command
}

// runRounds goes on after a failed round, so that one long run finds every kind of failure that it can.
func (o *runOptions) runRounds(command *cobra.Command) error {
	var mutex sync.Mutex
	var total validate.Report
	var failures error
	var group sync.WaitGroup
	for clusterIndex := range o.clusterCount {
		group.Go(func() {
			config := o.config
			config.Seed += uint64(clusterIndex)
			for remaining := o.duration; remaining > 0 && command.Context().Err() == nil; remaining -= o.roundDuration {
				config.Schedule = scenario.NewRandomSchedule(min(remaining, o.roundDuration), o.faultNames...)
				report, err := scenario.Run(command.Context(), config)
				mutex.Lock()
				if report != nil {
					fmt.Printf("seed %d: %s\n", config.Seed, report.Summarize())
					total.Add(report)
				}
				failures = errors.Join(failures, err)
				if err != nil {
					fmt.Println("FAILED:", err)
				}
				mutex.Unlock()
				config.Seed += uint64(o.clusterCount)
			}
		})
	}
	group.Wait()
	if total.CheckpointCount == 0 {
		failures = errors.Join(failures, errors.New("no round had an acknowledged checkpoint"))
	}
	return errors.Join(printReport(&total), failures)
}
