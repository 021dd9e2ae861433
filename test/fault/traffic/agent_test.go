package traffic

import (
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/nuvola-labs/tine/test/fault/history"
)

func TestAgentStopsScanningOnlyAMountWhoseBaseARestoreHasLost(t *testing.T) {
	for name, test := range map[string]struct {
		isStaged, isForgotten bool
		scanResults           []history.Result
		expected              history.Kind
	}{
		"lost base":            {true, true, []history.Result{{Code: history.FileError}}, history.Discard},
		"no later scan":        {true, true, nil, history.Scan},
		"stored base":          {false, true, []history.Result{{Code: history.FileError}}, history.Scan},
		"takeover":             {true, false, []history.Result{{Code: history.FileError}}, history.Scan},
		"base was read before": {true, true, []history.Result{{}, {Code: history.FileError}}, history.Scan},
	} {
		a := &agent{random: rand.New(rand.NewPCG(1, 0))}
		observe := func(kind history.Kind, result history.Result) {
			a.observe(&history.Operation{Kind: kind, MountID: "mount", Result: &result})
		}
		observe(history.Fork, history.Result{IsStaged: test.isStaged})
		observe(history.Scan, history.Result{Code: history.FileError}) // One before the fencing does not count.
		status := history.Result{State: "fenced", IsForgotten: test.isForgotten}
		observe(history.Status, status)
		for _, result := range test.scanResults {
			observe(history.Scan, result)
			observe(history.Status, status)
		}
		operation, _ := a.chooseOperation(t.Context(), false)
		require.Equal(t, test.expected, operation.Kind, name)
	}
}
