// Package validate checks a history against Tine's guarantees; see docs/guarantees.md.
package validate

import (
	"fmt"
	"io"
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
	// SingleHistory: a sequence has one digest and one message, a request publishes once, logs have no gaps,
	// and epochs never decrease and belong to one mount each.
	SingleHistory Rule = "single-history"
	// RejectedCall: a call that was rejected left nothing.
	RejectedCall Rule = "refused-call"
	// Durable: every retained checkpoint can be read back.
	Durable Rule = "durable"
	// Content: a checkpoint holds exactly what its mount did, and every read returns those bytes.
	Content Rule = "content"
	// PointInTime: of the writes beside a checkpoint, it holds the first few, at most one in part, and no other.
	PointInTime Rule = "point-in-time"
	// Excluded: no checkpoint holds an excluded path or one of git's locks.
	Excluded Rule = "excluded"
	// Confined: a control socket serves no other workspace.
	Confined Rule = "confined"
	// RestoredCatalog: a restore of the catalog fences every mount, and corrupts only what could be collected.
	RestoredCatalog Rule = "restored-catalog"
	// LocalChanges: a mount keeps what was written to it until it is saved or discarded.
	LocalChanges Rule = "local-changes"
	// GraceDeadline: no write succeeds after the grace window, or in a mount that was reported as fenced.
	GraceDeadline Rule = "grace-deadline"
	// ServedReads: uncached reads succeed for as long as the host's daemon runs.
	ServedReads Rule = "served-reads"
	// Outage: a host that reaches no server acknowledges no fork, mount or checkpoint.
	Outage Rule = "outage"
	// Collected: retention trims logs, and once everything is deleted, no pin or pack remains.
	Collected Rule = "collected"
	// Progress: once faults end, writes resume and every mount is saved. None is fenced or rejected without a cause.
	Progress Rule = "progress"
	// NotChecked is no rule of Tine's. It fails a validation in which a check reached no verdict.
	NotChecked Rule = "not-checked"
)

// Violation is a broken guarantee.
type Violation struct {
	Rule    Rule
	Message string
}

// Config configures Check.
type Config struct {
	// ClockTolerance bounds the difference between two machines' clocks at their recorders' first starts, plus their
	// drift since. Later clock steps have no effect. If it is negative,
	// clocks of different machines are never compared.
	ClockTolerance time.Duration
	// SearchTimeout bounds the search for linearizations of all workspaces together; default DefaultSearchTimeout.
	SearchTimeout time.Duration
	// ProgressOutput, if not nil, gets a line about once a second during long phases.
	ProgressOutput io.Writer
}

type checker struct {
	Config
	operations []*history.Operation
	byID       map[string]*history.Operation
	// starts holds each shard's Start operations.
	starts     map[int][]*history.Operation
	finalLogs  map[string]*history.Operation
	retentions map[string]retention
	// claims says what each NAME@SEQUENCE must contain.
	claims          map[string][]claim
	partialRestores []*failedRestore
	pathRestores    []pathRestore
	overlaps        []overlap
	// catalogRestore is the fault that restored the catalog, or nil.
	catalogRestore *history.Operation
	// offsets converts the time since a boot to Unix time.
	// A later boot of a shard may have begun with a stepped clock, and has none.
	offsets map[string]int64
	report  *Report
}

// Check validates the operations of all shards, each shard's in the order of its file, together with those of ReadBack.
func Check(operations []*history.Operation, config Config) *Report {
	c := &checker{
		Config:     config,
		operations: operations,
		byID:       map[string]*history.Operation{},
		starts:     map[int][]*history.Operation{},
		finalLogs:  map[string]*history.Operation{},
		claims:     map[string][]claim{},
		offsets:    map[string]int64{},
		report:     newReport(operations),
		retentions: findRetentions(operations),
	}
	for _, o := range operations {
		switch c.byID[o.ID] = o; o.Kind {
		case history.Start:
			c.starts[o.Shard] = append(c.starts[o.Shard], o)
			if len(c.starts[o.Shard]) == 1 && c.ClockTolerance >= 0 {
				c.offsets[o.Time.Boot] = o.WallClock - int64(o.Time.SinceBoot)
			}
		case history.FinalLog:
			c.finalLogs[o.Workspace] = o
		case history.Fault:
			if o.Fault.RestoresCatalog {
				c.catalogRestore = o
			}
		}
	}
	published := c.checkSingleHistory()
	c.checkEpochs()
	c.checkLinearizable()
	c.checkMounts(published)
	c.checkContent()
	c.checkPathRestores()
	c.checkOverlaps()
	c.checkExcluded()
	c.checkControlSockets()
	c.checkFencedByCatalogRestore()
	c.checkPartialRestores()
	c.checkDurable()
	c.checkGraceDeadline()
	c.checkOutages()
	c.checkReadsAreServed()
	c.checkCollected()
	c.checkProgress()
	c.checkRejectedForks()
	return c.report
}

// CountOperations returns the counts of Check's report, for a history that may still be growing.
func CountOperations(operations []*history.Operation) *Report {
	c := &checker{operations: operations, report: newReport(operations)}
	c.checkGraceDeadline()
	c.report.Violations = nil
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

// isRejected reports whether a call's final reply promises that it did not publish, create or delete.
func (c *checker) isRejected(o *history.Operation) bool {
	if o.Result == nil {
		return false
	}
	switch o.Result.Code {
	case client.Unavailable:
		return true
	case client.Fenced:
		// A host that lost its disk does not know that it sent the request before.
		return !c.hasLostDisk(o.Shard, o.Time, o.Result.Time)
	case client.NotFound, client.LeaseHeld, client.AlreadyExists, client.FailedPrecondition, client.UnsavedChanges,
		client.Busy:
		return !o.Result.WasUnknown
	case client.Corrupt:
		return isUncleanStopReport(o) && !o.Result.WasUnknown
	case client.NoSpace:
		// A fork may have created its workspace before it ran out of space.
		return o.Kind == history.Save && !o.Result.WasUnknown
	default:
		return false
	}
}
