package cli

import (
	"github.com/spf13/cobra"

	"github.com/nuvola-labs/tine/internal/dev/bench"
)

func (c *scenarioCommand) addLedgerFlag() {
	c.flags.StringVar(&c.config.LedgerPath, "ledger", "",
		"append each acknowledged checkpoint to this `file`, for tine bench read-back; use it with --keep")
}

func newReadBackBenchmark(a *application) *cobra.Command {
	s := &bench.ReadBack{}
	c := newScenarioCommand(a, s, "read-back", "Check the checkpoints that an earlier run was told were saved",
		"  tine bench checkpoint --keep --ledger saved.jsonl\n  tine bench read-back --ledger saved.jsonl")
	c.flags.StringVar(&s.LedgerPath, "ledger", "", "`file` that the earlier run's --ledger wrote")
	cobra.CheckErr(c.MarkFlagRequired("ledger"))
	c.flags.addCount(&s.SampleCount, "sample", 0, 0, "read only this many random checkpoints of the ledger")
	c.addTimelineFlags()
	return c.Command
}
