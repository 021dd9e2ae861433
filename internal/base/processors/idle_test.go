package processors

import (
	"runtime"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestMachineIsIdleWhileMostOrSeveralCoresAre(t *testing.T) {
	for _, test := range []struct {
		coreCount     int
		idleCoreCount float64
		expected      bool
	}{{1, 0.9, true}, {2, 1, false}, {2, 1.5, true}, {32, 4, true}, {32, 2, false}} {
		earlier := cpuTimes{idle: 500, total: 1000, coreCount: test.coreCount}
		current := cpuTimes{
			idle: 500 + test.idleCoreCount, total: 1000 + float64(test.coreCount), coreCount: test.coreCount,
		}
		require.Equal(t, test.expected, current.isIdleSince(earlier), "%+v", test)
	}
	require.True(t, cpuTimes{}.isIdleSince(cpuTimes{}), "the kernel did not tell")
}

func TestTimesCoverTheCoresOfThisProcess(t *testing.T) {
	times := readCPUTimes()
	require.Equal(t, runtime.NumCPU(), times.coreCount)
	require.Greater(t, times.total, times.idle)
}
