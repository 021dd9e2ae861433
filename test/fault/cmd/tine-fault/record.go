package main

import (
	"fmt"
	"time"

	"github.com/spf13/cobra"

	"github.com/nuvola-labs/tine/test/fault/history"
	"github.com/nuvola-labs/tine/test/fault/traffic"
)

func newRecordCommand() *cobra.Command {
	var config traffic.Config
	command := &cobra.Command{
		Use:   "record",
		Short: "Drive one host daemon and record its history; repeat the command after a power loss",
		Args:  cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			if config.Disk != "" && config.Disk != history.OldDisk && config.Disk != history.EmptyDisk {
				return fmt.Errorf("--disk is %q, expected %s or %s", config.Disk, history.OldDisk, history.EmptyDisk)
			}
			if config.Shard < 0 || config.AgentCount < 1 {
				return fmt.Errorf(
					"--shard is %d and --agents is %d, expected at least 0 and 1", config.Shard, config.AgentCount,
				)
			}
			config.OnStart = func() {
				fmt.Println("recording to", traffic.GetHistoryPath(config.Directory, config.Shard))
			}
			return traffic.Record(command.Context(), config)
		},
	}
	flags := command.Flags()
	flags.StringVar(&config.Socket, "socket", "", "socket of this machine's host daemon (default: as for tine)")
	flags.StringVar(&config.Directory, "dir", "", "directory of the history file shardN.jsonl and of the mount points")
	flags.Uint64Var(&config.Seed, "seed", 0, "seed, equal on all machines and new to the cluster")
	flags.IntVar(&config.Shard, "shard", 0, "index of this machine; one must be 0")
	flags.IntVar(&config.AgentCount, "agents", 4, "count of concurrent clients")
	flags.BoolVar(&config.RestoresPaths, "restore-paths", false, "limit half of the restores to chosen paths")
	flags.DurationVar(&config.Duration, "duration", time.Minute, "length of the load, from this shard's first start")
	flags.DurationVar(
		&config.DrainTimeout, "drain-timeout", 3*time.Minute, "time after that to resolve calls and to save mounts",
	)
	flags.StringVar(
		&config.Disk, "disk", "", "old or empty, if the daemon has returned on such a disk since the last start",
	)
	requireFlags(command, "dir", "seed", "shard")
	return command
}
