package catalog

import (
	"cmp"
	"math/rand/v2"
	"sync"
	"time"

	"github.com/nuvola-labs/tine/internal/base/failpoint"
	"github.com/nuvola-labs/tine/internal/server/catalog/catalogv1"
)

// An age decides a deletion, so it is measured in steady time, which no step of a wall clock moves. Steady time
// advances by the leader's monotonic clock. It stands still between two leaders, and while the leader has no quorum.

// maxUnconfirmedTime is how much of an outage or a pause counts as age. A leader confirms itself every second.
const maxUnconfirmedTime = 2 * time.Second

// LeaderClock measures the time in which one process has led a quorum. The zero value is ready for concurrent use.
type LeaderClock struct {
	mutex sync.Mutex
	id    uint64
	// uptime is the reading at confirmedAt.
	uptime      time.Duration
	confirmedAt time.Time
}

// getUptime needs c.mutex.
func (c *LeaderClock) getUptime(now time.Time) time.Duration {
	if c.id == 0 {
		c.id = rand.Uint64() | 1
		c.confirmedAt = now
	}
	return c.uptime + min(max(now.Sub(c.confirmedAt), 0), maxUnconfirmedTime)
}

// ConfirmLeadership records that a quorum has just followed this process.
func (c *LeaderClock) ConfirmLeadership(now time.Time) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.uptime = c.getUptime(now)
	if now.After(c.confirmedAt) {
		c.confirmedAt = now
	}
}

// ClockReading is the time of one process. Two uptimes are comparable only if their ids are equal.
type ClockReading struct {
	id               uint64
	uptime, wallTime int64
}

// Read returns the time of this process at now.
func (c *LeaderClock) Read(now time.Time) ClockReading {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	uptime := c.getUptime(now)
	if failpoint.Enabled("step-wall-clock") {
		now = now.AddDate(1, 0, 0)
	}
	return ClockReading{id: c.id, uptime: int64(uptime), wallTime: now.UnixNano()}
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
