package bench_test

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/nuvola-labs/tine/internal/dev/bench"
)

func FuzzParseFault(f *testing.F) {
	f.Add("10s=NAME=value command")
	f.Add("-1s=command")
	f.Fuzz(func(t *testing.T, text string) {
		if fault, err := bench.ParseFault(text); err == nil {
			require.GreaterOrEqual(t, int64(fault.Offset), int64(0))
			require.Equal(t, text[strings.Index(text, "=")+1:], fault.Command)
		}
	})
}
