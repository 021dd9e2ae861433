package cli

import (
	"fmt"
	"math"
	"strconv"
	"strings"
	"time"

	"github.com/spf13/pflag"

	"github.com/nuvola-labs/tine/internal/dev/bench"
)

// benchFlags adds flags that reject values out of range.
type benchFlags struct{ *pflag.FlagSet }

// maxBenchAmount bounds every count and rate, which size allocations.
const maxBenchAmount = 100_000_000

// boundedValue is a flag whose value lies in [minimum, maximum].
type boundedValue[T int | float64 | time.Duration] struct {
	target           *T
	minimum, maximum T
	typeName         string
	parse            func(string) (T, error)
}

func (v boundedValue[T]) String() string { return fmt.Sprint(*v.target) }
func (v boundedValue[T]) Type() string   { return v.typeName }

func (v boundedValue[T]) Set(text string) error {
	value, err := v.parse(text)
	if err != nil || math.IsNaN(float64(value)) || value < v.minimum || value > v.maximum {
		return fmt.Errorf("expected a %s from %v to %v", v.typeName, v.minimum, v.maximum)
	}
	*v.target = value
	return nil
}

func (f benchFlags) addCount(target *int, name string, defaultValue, minimum int, usage string) {
	*target = defaultValue
	f.Var(boundedValue[int]{target, minimum, maxBenchAmount, "count", strconv.Atoi}, name, usage)
}

func (f benchFlags) addNumber(target *float64, name string, defaultValue, minimum float64, usage string) {
	*target = defaultValue
	f.Var(
		boundedValue[float64]{
			target,
			minimum,
			maxBenchAmount,
			"number",
			func(text string) (float64, error) { return strconv.ParseFloat(text, 64) },
		},
		name, usage,
	)
}

func (f benchFlags) addDuration(target *time.Duration, name string, defaultValue time.Duration, usage string) {
	*target = defaultValue
	f.Var(
		boundedValue[time.Duration]{target, time.Microsecond, 24 * time.Hour, "duration", time.ParseDuration}, name,
		usage,
	)
}

func (f benchFlags) addCountList(target *[]int, name string, defaultValue []int, usage string) {
	*target = defaultValue
	f.Var((*countList)(target), name, usage)
}

// countList is a flag that holds positive counts in ascending order.
type countList []int

func (l *countList) Type() string { return "counts" }

func (l *countList) String() string {
	return strings.ReplaceAll(strings.Trim(fmt.Sprint([]int(*l)), "[]"), " ", ",")
}

func (l *countList) Set(text string) error {
	*l = nil
	previous := 0
	for element := range strings.SplitSeq(text, ",") {
		count, err := strconv.Atoi(element)
		if err != nil || count <= previous || count > maxBenchAmount {
			return fmt.Errorf("expected ascending counts from 1 to %d, such as 100,200", maxBenchAmount)
		}
		*l = append(*l, count)
		previous = count
	}
	return nil
}

func (f benchFlags) addWorkingSet(config *bench.WorkingSetConfig, defaultFileCount int) {
	f.addCount(&config.FileCount, "working-set", defaultFileCount, 1, "files that each job reads")
	f.addNumber(&config.ZipfExponent, "zipf", 1, 0, "exponent of the packages' popularity")
}

// startTime is a flag that holds an absolute time.
type startTime time.Time

func (t *startTime) Type() string { return "time" }

func (t *startTime) String() string {
	if time.Time(*t).IsZero() {
		return ""
	}
	return time.Time(*t).UTC().Format(time.RFC3339Nano)
}

func (t *startTime) Set(text string) error {
	parsed, err := bench.ParseStartTime(text)
	*t = startTime(parsed)
	return err
}
