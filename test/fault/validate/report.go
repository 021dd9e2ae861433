package validate

import (
	"fmt"
	"io"
	"maps"
	"slices"
	"strings"

	"github.com/nuvola-labs/tine/client"
	"github.com/nuvola-labs/tine/test/fault/history"
)

const maxPrintedViolationCount = 20

// Report is the verdict on a history, and what that history exercised.
type Report struct {
	Violations []Violation
	// FaultCounts is by FaultDetails.Name.
	FaultCounts map[string]int
	// OutcomeCounts is by "KIND OUTCOME", where the outcome is ok, unresolved or an error code. A restore of
	// chosen paths has the kind restore-paths.
	OutcomeCounts map[string]int
	// Examples has one message for each outcome that no fault should cause, although it breaks no guarantee.
	Examples map[string]string
	// CheckpointCount counts the acknowledged calls that published a new checkpoint.
	CheckpointCount int
	ReadBackCount   int
	// CompactionCount counts the objects of bundles that the collector has rewritten.
	CompactionCount int
	// StagedMountCount counts the forks and mounts that began at a staged checkpoint.
	StagedMountCount int
	// RetriedCount counts the calls that were resolved after an unknown outcome.
	RetriedCount int
	// RejectedLateWriteCount counts the probes that failed, as they must, after the deadline that their daemon
	// reported, and RejectedIsolatedWriteCount the others that failed after the deadline of an isolation.
	RejectedLateWriteCount, RejectedIsolatedWriteCount int
}

func newReport(operations []*history.Operation) *Report {
	r := &Report{FaultCounts: map[string]int{}, OutcomeCounts: map[string]int{}, Examples: map[string]string{}}
	for _, o := range operations {
		outcome := "ok"
		switch {
		case o.Kind == history.Fault:
			r.FaultCounts[o.Fault.Name]++
			continue
		case o.Kind == history.Start, o.Kind == history.Finish:
		case o.Result == nil:
			outcome = "unresolved"
		default:
			r.countResult(o)
			if !o.IsAcknowledged() {
				outcome = string(o.Result.Code)
			}
		}
		kind := string(o.Kind)
		if len(o.Paths) > 0 {
			kind += "-paths"
		}
		r.OutcomeCounts[kind+" "+outcome]++
	}
	return r
}

func (r *Report) countResult(o *history.Operation) {
	if o.Result.WasUnknown {
		r.RetriedCount++
	}
	if o.Result.IsStaged && (o.Kind == history.Fork || o.Kind == history.Mount) {
		r.StagedMountCount++
	}
	switch {
	case o.HasFailedWith(client.Internal), o.HasFailedWith(client.InvalidArgument), o.HasFailedWith(client.Corrupt),
		o.HasFailedWith(client.AlreadyExists), o.HasFailedWith(client.FailedPrecondition),
		o.Kind == history.Restore && o.HasFailedWith(client.UnsavedChanges):
		r.Examples[fmt.Sprint(o.Kind, " ", o.Result.Code)] = o.Result.Message
	case o.HasPublished():
		r.CheckpointCount++
	case o.Kind == history.ReadBack && o.IsAcknowledged():
		r.ReadBackCount++
	case o.Result.IsPastDeadline && !o.IsAcknowledged():
		r.RejectedLateWriteCount++
	}
}

// Add accumulates the report of another run.
func (r *Report) Add(other *Report) {
	if r.FaultCounts == nil {
		*r = *newReport(nil)
	}
	maps.Copy(r.Examples, other.Examples)
	for name, count := range other.FaultCounts {
		r.FaultCounts[name] += count
	}
	for name, count := range other.OutcomeCounts {
		r.OutcomeCounts[name] += count
	}
	r.Violations = append(r.Violations, other.Violations...)
	r.CheckpointCount += other.CheckpointCount
	r.ReadBackCount += other.ReadBackCount
	r.CompactionCount += other.CompactionCount
	r.StagedMountCount += other.StagedMountCount
	r.RetriedCount += other.RetriedCount
	r.RejectedLateWriteCount += other.RejectedLateWriteCount
	r.RejectedIsolatedWriteCount += other.RejectedIsolatedWriteCount
}

// HasViolation reports whether rule was broken.
func (r *Report) HasViolation(rule Rule) bool {
	return slices.ContainsFunc(r.Violations, func(violation Violation) bool { return violation.Rule == rule })
}

// Summarize returns the totals in one line.
func (r *Report) Summarize() string {
	faultCount := 0
	for _, count := range r.FaultCounts {
		faultCount += count
	}
	uncheckedCount := 0
	for _, violation := range r.Violations {
		if violation.Rule == NotChecked {
			uncheckedCount++
		}
	}
	return fmt.Sprintf(
		"%d faults, %d acknowledged checkpoints, %d checkpoints read back, %d unknown outcomes resolved, "+
			"%d mounts of staged heads, "+
			"%d compactions, %d late writes rejected, %d violations, %d checks without a verdict",
		faultCount, r.CheckpointCount, r.ReadBackCount, r.RetriedCount, r.StagedMountCount, r.CompactionCount,
		r.RejectedLateWriteCount+r.RejectedIsolatedWriteCount, len(r.Violations)-uncheckedCount, uncheckedCount,
	)
}

// Print writes the first violations of each rule, the counts, and the totals.
func (r *Report) Print(output io.Writer) {
	fmt.Fprint(output, r.formatViolations(maxPrintedViolationCount))
	fmt.Fprintln(output, "faults:", formatCounts(r.FaultCounts))
	fmt.Fprintln(output, "operations:", formatCounts(r.OutcomeCounts))
	for _, outcome := range slices.Sorted(maps.Keys(r.Examples)) {
		fmt.Fprintf(output, "example of %s: %s\n", outcome, r.Examples[outcome])
	}
	fmt.Fprintln(output, r.Summarize())
}

// formatViolations returns one line for each of the first maxCount violations of each rule.
func (r *Report) formatViolations(maxCount int) string {
	var lines strings.Builder
	counts := map[Rule]int{}
	for _, violation := range r.Violations {
		counts[violation.Rule]++
		if counts[violation.Rule] <= maxCount {
			fmt.Fprintf(&lines, "%s: %s\n", violation.getLabel(), violation.Message)
		}
	}
	return lines.String()
}

func (v Violation) getLabel() string {
	if v.Rule == NotChecked {
		return "NOT CHECKED"
	}
	return "VIOLATION " + string(v.Rule)
}

// GetError returns nil only if every check reached a verdict and passed. The error has each rule's first violation.
func (r *Report) GetError() error {
	if len(r.Violations) > 0 {
		return fmt.Errorf("found %d violations or checks without a verdict:\n%s",
			len(r.Violations), strings.TrimSuffix(r.formatViolations(1), "\n"))
	}
	return nil
}

func formatCounts(counts map[string]int) string {
	var parts []string
	for _, name := range slices.Sorted(maps.Keys(counts)) {
		parts = append(parts, fmt.Sprint(name, " ", counts[name]))
	}
	return strings.Join(parts, ", ")
}
