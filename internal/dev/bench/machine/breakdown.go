package machine

import (
	"cmp"
	"fmt"
	"io"
	"maps"
	"math"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/nuvola-labs/tine/internal/base/errcode"
	"github.com/nuvola-labs/tine/internal/dev/bench/measure"
)

const (
	// stormStart is the time after the first arrival within which a job counts as early.
	stormStart        = 5 * time.Second
	shownProgramCount = 4
)

// phaseNames are the series of the main job, in its order.
var phaseNames = []string{"fork", "ready", "checkpoint", "unmount"}

// job is the time to ready of one job of a storm, by cause.
type job struct {
	operation
	machine                 *Results
	fork, running, runnable time.Duration
	isFirstOnHost           bool
}

// jobGroup is a range of the jobs in the order of their time to ready.
type jobGroup struct {
	name string
	jobs []job
}

// breakdown holds a run whose first arrival was at start and whose last operation finished at end.
type breakdown struct {
	machines   []*Results
	start, end time.Time
	text       strings.Builder
}

// WriteBreakdown writes Markdown tables that show where the time of a storm or a checkpoint benchmark went.
func WriteBreakdown(output io.Writer, machines []*Results) error {
	b := &breakdown{machines: machines}
	for _, shard := range b.listShards() {
		if b.start.IsZero() || shard.Origin.Before(b.start) {
			b.start = shard.Origin
		}
	}
	if b.start.IsZero() {
		return errcode.NotFound.Errorf("none of the %d directories has samples of that benchmark", len(machines))
	}
	b.writePhases()
	groups := groupJobs(b.listJobs())
	b.writeJobs(groups)
	b.writeMachines(groups)
	_, err := io.WriteString(output, b.text.String())
	return err
}

func (b *breakdown) listShards() []*measure.Report {
	var shards []*measure.Report
	for _, machine := range b.machines {
		shards = append(shards, machine.Shards...)
	}
	return shards
}

func (b *breakdown) writeHeader(names ...string) {
	b.text.WriteString("\n")
	b.writeRow(names...)
	b.text.WriteString(strings.Repeat("|---", len(names)) + "|\n")
}

func (b *breakdown) writeRow(cells ...string) {
	b.text.WriteString("| " + strings.Join(cells, " | ") + " |\n")
}

// writePhases also sets b.end.
func (b *breakdown) writePhases() {
	b.writeHeader("Phase", "Requests", "One request, ms: p50 / p90 / p99 / slowest",
		"A host's slowest, ms: half / 90% / last", "Hosts finished at, ms: half / 90% / last")
	for _, name := range phaseNames {
		var latencies, slowestLatencies, endOffsets []time.Duration
		for _, shard := range b.listShards() {
			operations := listOperations(shard, name)
			if len(operations) == 0 {
				continue
			}
			var slowest, endOffset time.Duration
			for _, o := range operations {
				latencies = append(latencies, o.latency)
				slowest = max(slowest, o.latency)
				endOffset = max(endOffset, o.getEnd().Sub(b.start))
			}
			slowestLatencies = append(slowestLatencies, slowest)
			endOffsets = append(endOffsets, endOffset)
			b.end = b.start.Add(max(endOffset, b.end.Sub(b.start)))
		}
		if len(latencies) > 0 {
			b.writeRow(name, strconv.Itoa(len(latencies)), formatPercentiles(latencies, 50, 90, 99, 100),
				formatPercentiles(slowestLatencies, 50, 90, 100), formatPercentiles(endOffsets, 50, 90, 100))
		}
	}
}

func formatPercentiles(durations []time.Duration, percents ...float64) string {
	slices.Sort(durations)
	var cells []string
	for _, percent := range percents {
		rank := int(math.Ceil(percent * float64(len(durations)) / 100))
		cells = append(cells, strconv.FormatInt(durations[rank-1].Round(time.Millisecond).Milliseconds(), 10))
	}
	return strings.Join(cells, " / ")
}

// listJobs joins the series of each shard by the arrival's time, and sorts the jobs by their time to ready.
func (b *breakdown) listJobs() []job {
	var jobs []job
	for _, machine := range b.machines {
		for _, shard := range machine.Shards {
			indexLatencies := func(seriesName string) map[time.Time]time.Duration {
				latencies := map[time.Time]time.Duration{}
				for _, o := range listOperations(shard, seriesName) {
					latencies[o.start] = o.latency
				}
				return latencies
			}
			forks, firstJobs := indexLatencies("fork"), indexLatencies("first_job.ready")
			running, runnable := indexLatencies("read_running"), indexLatencies("read_runnable")
			for _, o := range listOperations(shard, "ready") {
				_, isFirstOnHost := firstJobs[o.start]
				jobs = append(jobs, job{o, machine, forks[o.start], running[o.start], runnable[o.start], isFirstOnHost})
			}
		}
	}
	slices.SortFunc(jobs, func(a, b job) int { return cmp.Compare(a.latency, b.latency) })
	return jobs
}

func groupJobs(jobs []job) []jobGroup {
	rank90, rank99 := len(jobs)*90/100, len(jobs)*99/100
	groups := []jobGroup{
		{"fastest 90%", jobs[:rank90]}, {"next 9%", jobs[rank90:rank99]}, {"slowest 1%", jobs[rank99:]},
	}
	return slices.DeleteFunc(groups, func(group jobGroup) bool { return len(group.jobs) == 0 })
}

func (b *breakdown) writeJobs(groups []jobGroup) {
	if len(groups) == 0 {
		return
	}
	b.writeHeader("Jobs", "Mean time to ready, ms", "In the fork", "Computing", "Waiting for a processor",
		"Waiting for the daemon or the disk", "A host's first", "Arrived in the first 5 s", "Machines")
	for _, group := range groups {
		var total, fork, running, runnable, firstCount, earlyCount float64
		machines := map[*Results]bool{}
		for _, j := range group.jobs {
			total += j.latency.Seconds()
			fork += j.fork.Seconds()
			running += j.running.Seconds()
			runnable += j.runnable.Seconds()
			machines[j.machine] = true
			if j.isFirstOnHost {
				firstCount++
			}
			if j.start.Sub(b.start) < stormStart {
				earlyCount++
			}
		}
		count := float64(len(group.jobs))
		b.writeRow(group.name, fmt.Sprintf("%.0f", total/count*1000), formatShare(fork, total),
			formatShare(running, total), formatShare(runnable, total), formatShare(total-fork-running-runnable, total),
			formatShare(firstCount, count), formatShare(earlyCount, count), strconv.Itoa(len(machines)))
	}
}

func (b *breakdown) writeMachines(groups []jobGroup) {
	b.writeHeader("Machines", "Computing", "Of which", "Withheld by the hypervisor", "Waiting for the disk", "Idle",
		"Disk busy", "Sent; received, MB/s")
	totals := map[string]*usageTotal{}
	for _, machine := range b.machines {
		totals[machine.Role] = cmp.Or(totals[machine.Role], &usageTotal{})
		totals[machine.Role].addInterval(machine.Samples, b.start, b.end)
	}
	for _, role := range slices.Sorted(maps.Keys(totals)) {
		b.writeUsage(role+", whole run", totals[role])
	}
	for _, group := range groups {
		total := &usageTotal{}
		for _, j := range group.jobs {
			total.addInterval(j.machine.Samples, j.start, j.getEnd())
		}
		b.writeUsage("host, during the "+group.name, total)
	}
}

func (b *breakdown) writeUsage(name string, t *usageTotal) {
	if t.machineSeconds == 0 {
		return
	}
	capacity := t.BusySeconds + t.IdleSeconds + t.IOWaitSeconds + t.StolenSeconds
	programs := slices.SortedFunc(maps.Keys(t.ProgramSeconds), func(a, b string) int {
		return cmp.Or(cmp.Compare(t.ProgramSeconds[b], t.ProgramSeconds[a]), cmp.Compare(a, b))
	})
	var shares []string
	for _, program := range programs[:min(len(programs), shownProgramCount)] {
		shares = append(shares, strconv.QuoteToGraphic(program)+" "+formatShare(t.ProgramSeconds[program], capacity))
	}
	b.writeRow(name, formatShare(t.BusySeconds, capacity), strings.Join(shares, ", "),
		formatShare(t.StolenSeconds, capacity), formatShare(t.IOWaitSeconds, capacity),
		formatShare(t.IdleSeconds, capacity), formatShare(t.DiskBusySeconds, t.machineSeconds),
		fmt.Sprintf("%.1f; %.1f", t.SentBytes/t.machineSeconds/1e6, t.ReceivedBytes/t.machineSeconds/1e6))
}

func formatShare(part, whole float64) string { return fmt.Sprintf("%.0f%%", 100*part/whole) }
