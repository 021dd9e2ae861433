package host

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestFindSmallHashTables(t *testing.T) {
	const memoryBytes = 64 << 30
	for commandLine, expected := range map[string]string{
		"quiet dhash_entries=131072 ihash_entries=0x10000": "dhash_entries=131072 ihash_entries=0x10000",
		"dhash_entries=8388608 ihash-entries=65536":        "ihash-entries=65536",
		"dhash_entries=0 ihash_entries thash_entries=1024": "",
		"ro -- dhash_entries=1024":                         "",
	} {
		require.Equal(t, expected, strings.Join(findSmallHashTables(strings.Fields(commandLine), memoryBytes), " "))
	}
}
