package validate

import (
	"cmp"
	"fmt"
	"maps"
	"math"
	"runtime"
	"slices"
	"strings"
	"time"

	"github.com/anishathalye/porcupine"
	"golang.org/x/sync/errgroup"

	"github.com/nuvola-labs/tine/test/fault/history"
	"github.com/nuvola-labs/tine/test/fault/model"
)

const (
	// DefaultSearchTimeout is the default of Config.SearchTimeout.
	DefaultSearchTimeout = 5 * time.Minute
	// maxWorkspaceSearchTime keeps one search from taking the others' time, and all memory.
	maxWorkspaceSearchTime = time.Minute
	// endOfTraffic is later than every operation of a recorder, and earlier than the final logs.
	endOfTraffic          = math.MaxInt64 - 2
	maxDescribedStepCount = 120
)

// checkLinearizable checks each workspace once for each machine that used it. That machine's operations then have
// their exact intervals, and the others' are widened by what is unknown about the clocks.
func (c *checker) checkLinearizable() {
	byWorkspace := map[string][]*history.Operation{}
	for _, o := range slices.Concat(c.cutAtBackup(), c.listNewWorkspaceOperations()) {
		if len(c.getSteps(o)) > 0 {
			byWorkspace[o.Workspace] = append(byWorkspace[o.Workspace], o)
		}
	}
	for _, o := range c.operations {
		if o.Kind == history.Import {
			delete(byWorkspace, o.Workspace)
		}
	}
	workspaces := slices.Sorted(maps.Keys(byWorkspace))
	deadline := time.Now().Add(cmp.Or(c.SearchTimeout, DefaultSearchTimeout))
	violations := make([]*Violation, len(workspaces))
	progress := newProgress(c.ProgressOutput, "searched", len(workspaces))
	var group errgroup.Group
	group.SetLimit(runtime.GOMAXPROCS(0))
	for index, workspace := range workspaces {
		group.Go(func() error {
			violations[index] = c.searchWorkspace(byWorkspace[workspace], deadline)
			progress.addWorkspace()
			return nil
		})
	}
	_ = group.Wait() // No search returns an error.
	for index, violation := range violations {
		if violation != nil {
			c.fail(violation.Rule, "workspace %q: %s", workspaces[index], violation.Message)
		}
	}
}

// searchWorkspace returns nil only if every search found a linearization.
func (c *checker) searchWorkspace(operations []*history.Operation, deadline time.Time) (violation *Violation) {
	boots := map[string]bool{}
	for _, o := range operations {
		if o.Kind != history.FinalLog || len(boots) == 0 {
			boots[o.Time.Boot] = true
		}
	}
	for boot := range boots {
		timed := c.convertOperations(operations, c.getTimeline(boot))
		verdict := porcupine.Unknown
		if timeout := min(time.Until(deadline), maxWorkspaceSearchTime); timeout > 0 {
			verdict = model.Check(timed, timeout)
		}
		switch verdict {
		case porcupine.Illegal:
			return &Violation{Rule: Linearizable, Message: "no order explains\n" + formatSteps(timed)}
		case porcupine.Unknown:
			violation = &Violation{
				Rule:    NotChecked,
				Message: fmt.Sprintf("the search for an order of its %d steps timed out", len(timed)),
			}
		}
	}
	return violation
}

func (c *checker) getTimeline(boot string) timeline {
	return timeline{boot: boot, offsets: c.offsets, tolerance: c.ClockTolerance}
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
			call = endOfTraffic + 1
			end = endOfTraffic + 2
			isKnown = true
		}
		for _, step := range c.getSteps(o) {
			// Leaving out an observation is sound, and many with no time would make the search exponential.
			observations := []model.Action{model.Read, model.ReadAbsent, model.Confirm, model.Release}
			if !isKnown && slices.Contains(observations, step.Action) {
				continue
			}
			step.Mount = o.MountID
			step.OperationID = o.ID
			converted := porcupine.Operation{Input: step, Call: call, Return: end}
			if step.IsOptional && !o.IsAcknowledged() {
				converted.Return = endOfTraffic
			}
			timed = append(timed, converted)
		}
	}
	return timed
}

func formatSteps(timed []porcupine.Operation) string {
	timed = slices.SortedStableFunc(slices.Values(timed), func(a, b porcupine.Operation) int {
		return cmp.Compare(a.Call, b.Call)
	})
	var description strings.Builder
	for _, operation := range timed[:min(len(timed), maxDescribedStepCount)] {
		fmt.Fprintf(
			&description, "\t%.3f %.3f %v\n",
			time.Duration(operation.Call).Seconds(), time.Duration(operation.Return).Seconds(), operation.Input,
		)
	}
	return description.String()
}
