package validate

import (
	"cmp"
	"fmt"
	"maps"
	"math"
	"slices"
	"strings"
	"time"

	"github.com/anishathalye/porcupine"

	"github.com/nuvola-labs/tine/test/fault/history"
	"github.com/nuvola-labs/tine/test/fault/model"
)

const (
	// searchTimeout bounds porcupine on one workspace. A search that it ends is a failure.
	searchTimeout = time.Minute
	// endOfTraffic is later than every operation of a recorder, and earlier than the final logs.
	endOfTraffic          = math.MaxInt64 - 2
	maxDescribedStepCount = 120
)

// checkLinearizable checks each workspace once for each machine that used it. That machine's operations then have
// their exact intervals, and the others' are widened by what is unknown about the clocks.
func (c *checker) checkLinearizable() {
	// offsets converts the time since a boot to Unix time. A later boot of a shard may have begun with a stepped clock, and has none.
	offsets := map[string]int64{}
	for _, starts := range c.starts {
		if first := starts[0]; c.ClockTolerance >= 0 {
			offsets[first.Time.Boot] = first.WallClock - int64(first.Time.SinceBoot)
		}
	}
	byWorkspace := map[string][]*history.Operation{}
	for _, o := range c.operations {
		if len(c.getSteps(o)) > 0 {
			byWorkspace[o.Workspace] = append(byWorkspace[o.Workspace], o)
		}
	}
	for _, o := range c.operations {
		if o.Kind == history.Import {
			delete(byWorkspace, o.Workspace)
		}
	}
	for _, workspace := range slices.Sorted(maps.Keys(byWorkspace)) {
		boots := map[string]bool{}
		for _, o := range byWorkspace[workspace] {
			if o.Kind != history.FinalLog || len(boots) == 0 {
				boots[o.Time.Boot] = true
			}
		}
		for boot := range boots {
			timed := c.convertOperations(byWorkspace[workspace], timeline{boot: boot, offsets: offsets, tolerance: c.ClockTolerance})
			if verdict := porcupine.CheckOperationsTimeout(model.New(), timed, searchTimeout); verdict != porcupine.Ok {
				c.fail(Linearizable, "workspace %q: porcupine's result is %s for\n%s", workspace, verdict, describeSteps(timed))
				break
			}
		}
	}
}

// timeline expresses instants in the clock of one boot.
type timeline struct {
	boot      string
	offsets   map[string]int64
	tolerance time.Duration
}

// convert returns bounds of an instant.
func (t timeline) convert(instant history.Instant) (earliest, latest int64, isKnown bool) {
	own, hasOwn := t.offsets[t.boot]
	other, hasOther := t.offsets[instant.Boot]
	switch estimate := int64(instant.SinceBoot) + other - own; {
	case instant.Boot == t.boot:
		return estimate, estimate, true
	case hasOwn && hasOther:
		return estimate - int64(t.tolerance), estimate + int64(t.tolerance), true
	default:
		return math.MinInt64, endOfTraffic, false
	}
}

func (c *checker) convertOperations(operations []*history.Operation, clock timeline) (timed []porcupine.Operation) {
	for _, o := range operations {
		call, _, isKnown := clock.convert(o.Time)
		end := int64(endOfTraffic)
		if o.Result != nil {
			_, end, _ = clock.convert(o.Result.Time)
		}
		if o.Kind == history.FinalLog {
			call, end, isKnown = endOfTraffic+1, endOfTraffic+2, true
		}
		for _, step := range c.getSteps(o) {
			// Leaving out an observation is sound, and many with no time would make the search exponential.
			if !isKnown && slices.Contains([]model.Action{model.Read, model.ReadAbsent, model.Confirm, model.Release}, step.Action) {
				continue
			}
			step.Mount, step.OperationID = o.MountID, o.ID
			converted := porcupine.Operation{Input: step, Call: call, Return: end}
			if step.IsOptional && !o.IsAcknowledged() {
				converted.Return = endOfTraffic
			}
			timed = append(timed, converted)
		}
	}
	return timed
}

func describeSteps(timed []porcupine.Operation) string {
	timed = slices.SortedStableFunc(slices.Values(timed), func(a, b porcupine.Operation) int { return cmp.Compare(a.Call, b.Call) })
	var description strings.Builder
	for _, operation := range timed[:min(len(timed), maxDescribedStepCount)] {
		fmt.Fprintf(&description, "\t%.3f %.3f %v\n", time.Duration(operation.Call).Seconds(), time.Duration(operation.Return).Seconds(), operation.Input)
	}
	return description.String()
}
