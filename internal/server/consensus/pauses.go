package consensus

import (
	"slices"
	"time"

	"go.etcd.io/raft/v3/raftpb"
	"golang.org/x/sys/unix"

	"github.com/nuvola-labs/tine/internal/server/consensus/replica"
)

const (
	pauseWindowInElectionTimeouts = 3
	// A pause that is shorter than the window divided by minPauseDivisor is ordinary scheduling delay.
	minPauseDivisor = 20
	// A leader resigns at slowPausePercent, if a majority of the voters has at most healthyPausePercent.
	slowPausePercent    = 33
	healthyPausePercent = 8
	// resignationWindowCount is for how many windows a server that has resigned reports itself as slow.
	resignationWindowCount = 50
)

// pauseLog holds the recent intervals in which no thread of the process ran, as under a CPU quota, a starved virtual
// machine or a stop signal. An overloaded process is late too, but it uses CPU time meanwhile. Its load would follow
// the leadership, so only pauses are a reason to resign.
type pauseLog struct {
	window time.Duration
	// lastTick and lastCPUTime are from the previous tick.
	lastTick    time.Time
	lastCPUTime time.Duration
	pauses      []pause
	// resignationTime is when the server last resigned because of its pauses.
	resignationTime time.Time
}

type pause struct {
	end      time.Time
	duration time.Duration
}

// recordTick takes the time, and the CPU time of all threads so far. The time since the previous tick, less the CPU
// time in it, is a lower bound of the pause.
func (p *pauseLog) recordTick(now time.Time, cpuTime time.Duration) {
	duration := now.Sub(p.lastTick) - (cpuTime - p.lastCPUTime)
	if !p.lastTick.IsZero() && duration >= p.window/minPauseDivisor {
		p.pauses = append(p.pauses, pause{now, duration})
	}
	p.lastTick = now
	p.lastCPUTime = cpuTime
	p.pauses = slices.DeleteFunc(p.pauses, func(old pause) bool { return now.Sub(old.end) > p.window })
}

// getPercent returns the share of the window that the pauses took.
func (p *pauseLog) getPercent() uint64 {
	var total time.Duration
	for _, recent := range p.pauses {
		total += recent.duration
	}
	return uint64(min(100*total/p.window, 100)) //nolint:gosec // It is not negative.
}

// getReportedPercent is what a follower tells its leader. Under a CPU quota only the busy server is paused, so one that
// has resigned looks healthy at once. If it reported that, its successors would all resign in turn.
func (p *pauseLog) getReportedPercent() uint64 {
	if !p.resignationTime.IsZero() && p.lastTick.Sub(p.resignationTime) < resignationWindowCount*p.window {
		return 100
	}
	return p.getPercent()
}

// isSlow ignores a single pause, which has ended and may not recur.
func (p *pauseLog) isSlow() bool { return len(p.pauses) > 1 && p.getPercent() >= slowPausePercent }

func getProcessCPUTime() time.Duration {
	var cpuTime unix.Timespec
	_ = unix.ClockGettime(unix.CLOCK_PROCESS_CPUTIME_ID, &cpuTime) // It fails only for an unknown clock.
	return time.Duration(cpuTime.Nano())
}

// checkPauses runs at each tick.
func (l *loop) checkPauses() {
	l.pauses.recordTick(time.Now(), getProcessCPUTime())
	if l.leaderTerm == 0 || !l.pauses.isSlow() {
		return
	}
	isHealthy := func(id replica.ID) bool {
		percent, hasReported := l.followerPausePercents[id]
		return hasReported && percent <= healthyPausePercent && l.isReachable(id)
	}
	if isMajority(l.replica.GetMembership().BuildConfState().GetVoters(), isHealthy) &&
		l.resign("its process is often paused, and those of a majority are not") {
		l.pauses.resignationTime = l.pauses.lastTick
	}
}

// attachPausePercent uses RejectHint, to which Raft gives no meaning in the response to a heartbeat.
func (l *loop) attachPausePercent(m replica.Message) {
	if m.Raft.GetType() == raftpb.MsgHeartbeatResp {
		m.Raft.RejectHint = new(l.pauses.getReportedPercent())
	}
}

func (l *loop) recordPausePercent(m replica.Message) {
	if m.Raft.GetType() == raftpb.MsgHeartbeatResp {
		l.followerPausePercents[m.From] = m.Raft.GetRejectHint()
	}
}
