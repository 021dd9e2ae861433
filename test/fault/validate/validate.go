// Package validate checks a history against Tine's guarantees; see docs/guarantees.md.
package validate

import (
	"fmt"
	"time"

	"github.com/nuvola-labs/tine/client"
	"github.com/nuvola-labs/tine/test/fault/history"
)

// Rule names a check.
type Rule string

// The rules.
const (
	// Linearizable: the heads and lease holders that clients saw have a sequential explanation.
	Linearizable Rule = "linearizable"
	// SingleHistory: a sequence has one digest and one message, a request publishes once, and epochs never decrease.
	SingleHistory Rule = "single-history"
	// RefusedCall: a call that was refused left nothing.
	RefusedCall Rule = "refused-call"
	// Durable: every retained checkpoint can be read back.
	Durable Rule = "durable"
	// Content: a checkpoint holds exactly what its mount did, and every read returns those bytes.
	Content Rule = "content"
	// LocalChanges: a mount keeps what was written to it until it is saved or discarded.
	LocalChanges Rule = "local-changes"
	// GraceDeadline: no write succeeds after the grace window.
	GraceDeadline Rule = "grace-deadline"
	// ServedReads: uncached reads succeed for as long as the host's daemon runs.
	ServedReads Rule = "served-reads"
	// Progress: once faults end, every mount is saved, and none is fenced without a cause.
	Progress Rule = "progress"
)

// Violation is a broken guarantee.
type Violation struct {
	Rule    Rule
	Message string
}

// Config configures Check.
type Config struct {
	// ClockTolerance bounds the difference between two machines' clocks at their recorders' first starts, plus their
	// drift since. Later clock steps have no effect. If it is negative, clocks of different machines are never compared.
	ClockTolerance time.Duration
}

type checker struct {
	Config
	operations []*history.Operation
	byID       map[string]*history.Operation
	// starts holds each shard's Start operations.
	starts    map[int][]*history.Operation
	finalLogs map[string]*history.Operation
	// claims says what each NAME@SEQUENCE must contain.
	claims map[string][]claim
	report *Report
}

// Check validates the operations of all shards, each shard's in the order of its file, together with those of ReadBack.
func Check(operations []*history.Operation, config Config) *Report {
	c := &checker{
		Config: config, operations: operations, byID: map[string]*history.Operation{}, starts: map[int][]*history.Operation{},
		finalLogs: map[string]*history.Operation{}, claims: map[string][]claim{}, report: newReport(operations),
	}
	for _, o := range operations {
		switch c.byID[o.ID] = o; o.Kind {
		case history.Start:
			c.starts[o.Shard] = append(c.starts[o.Shard], o)
		case history.FinalLog:
			c.finalLogs[o.Workspace] = o
		}
	}
	published := c.checkSingleHistory()
	c.checkLinearizable()
	c.checkMounts(published)
	c.checkContent()
	c.checkDurable()
	c.checkGraceDeadline()
	c.checkReadsAreServed()
	c.checkProgress()
	return c.report
}

func (c *checker) fail(rule Rule, format string, arguments ...any) {
	c.report.Violations = append(c.report.Violations, Violation{Rule: rule, Message: fmt.Sprintf(format, arguments...)})
}

// hasLostDisk reports whether a shard returned on an old or empty disk after the instant from, and no later than to.
func (c *checker) hasLostDisk(shard int, from, to history.Instant) bool {
	for _, start := range c.starts[shard] {
		if index := start.Time.StartIndex; start.Disk != "" && from.StartIndex < index && index <= to.StartIndex {
			return true
		}
	}
	return false
}

// isRefused reports whether a call's final answer promises that it did not publish, create or delete.
func (c *checker) isRefused(o *history.Operation) bool {
	if o.Result == nil {
		return false
	}
	switch o.Result.Code {
	case client.Unavailable:
		return true
	case client.Fenced:
		// A host that lost its disk does not know that it sent the request before.
		return !c.hasLostDisk(o.Shard, o.Time, o.Result.Time)
	case client.NotFound, client.LeaseHeld, client.AlreadyExists, client.FailedPrecondition, client.UnsavedChanges, client.Busy:
		return !o.Result.WasUnknown
	case client.NoSpace:
		// A fork may have created its workspace before it ran out of space.
		return o.Kind == history.Save && !o.Result.WasUnknown
	default:
		return false
	}
}
