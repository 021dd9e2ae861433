package gitlock

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestArgumentsGiveTheSubcommandAndTheRepository(t *testing.T) {
	for line, expected := range map[string][2]string{
		"git":                              {"", ""},
		"git -C":                           {"", ""},
		"git -C log -c a=b --no-pager gc":  {"gc", ""},
		"git --git-dir log repack -d":      {"repack", "log"},
		"git --git-dir=a=b --bare log":     {"log", "a=b"},
		"/usr/lib/git-core/git-prune log":  {"prune", ""},
		"git commit --git-dir=path -m log": {"commit", ""},
	} {
		subcommand, gitDirectory := parseArguments(strings.Fields(line))
		require.Equal(t, expected, [2]string{subcommand, gitDirectory}, line)
	}
}
