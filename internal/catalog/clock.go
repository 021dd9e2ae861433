package catalog

import (
	"cmp"
	"math/rand/v2"
	"time"

	"github.com/nuvola-labs/tine/internal/catalog/catalogv1"
	"github.com/nuvola-labs/tine/internal/failpoint"
)

// An age decides a deletion, so it is measured in steady time, which no step of a wall clock moves. Steady time
// advances by the leader's monotonic clock. It stands still between two leaders, so an age is never too high.

var (
	processClockID   = rand.Uint64() | 1
	processStartTime = time.Now()
)

// ClockReading is the time of one process. Two uptimes are comparable only if their ids are equal.
type ClockReading struct {
	id               uint64
	uptime, wallTime int64
}

// ReadClock returns the present time of this process.
func ReadClock() ClockReading {
	wallTime := time.Now()
	if failpoint.Enabled("step-wall-clock") {
		wallTime = wallTime.AddDate(1, 0, 0)
	}
	return ClockReading{id: processClockID, uptime: int64(time.Since(processStartTime)), wallTime: wallTime.UnixNano()}
}

// StampCommand sets the time of command.
func (c ClockReading) StampCommand(command *catalogv1.Command) {
	command.Time = c.wallTime
	command.ClockId = c.id
	command.Uptime = c.uptime
}

// GetSteadyTime returns the steady time of a command with the time clock.
func (r *Reader) GetSteadyTime(clock ClockReading) time.Time {
	now := cmp.Or(r.cluster.GetSteadyTime(), clock.wallTime)
	if clock.id == r.cluster.GetClockId() {
		now += max(clock.uptime-r.cluster.GetUptime(), 0)
	}
	return time.Unix(0, now)
}

// advanceSteadyTime takes effect only if the command writes. Otherwise the next command covers the same interval.
func (t *transaction) advanceSteadyTime() {
	clock := ClockReading{id: t.command.GetClockId(), uptime: t.command.GetUptime(), wallTime: t.command.GetTime()}
	isReordered := clock.id == t.cluster.GetClockId() && clock.uptime < t.cluster.GetUptime()
	if clock.id == 0 || isReordered {
		return
	}
	t.cluster.SteadyTime = t.GetSteadyTime(clock).UnixNano()
	t.cluster.ClockId = clock.id
	t.cluster.Uptime = clock.uptime
}

// getSteadyTimestamp returns the steady time that the command stores in a row, or 0 if the command has no clock id,
// as before format version 3.
func (t *transaction) getSteadyTimestamp() int64 {
	if t.command.GetClockId() == 0 {
		return 0
	}
	return t.cluster.GetSteadyTime()
}

// getAgeEnd returns the time up to which the command measures ages.
func (t *transaction) getAgeEnd() int64 { return cmp.Or(t.getSteadyTimestamp(), t.command.GetTime()) }

func getAgeStart(workspace *catalogv1.Workspace) int64 {
	return cmp.Or(workspace.GetAgeStart(), workspace.GetUpdatedAt())
}

// markUpdated restarts the age of workspace, which the caller stores.
func (t *transaction) markUpdated(workspace *catalogv1.Workspace) {
	workspace.UpdatedAt = t.command.GetTime()
	workspace.AgeStart = t.getSteadyTimestamp()
}
