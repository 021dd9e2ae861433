// Package machine samples what a benchmark's machine does, and explains where the time of a run on many machines went.
package machine

import (
	"context"
	"encoding/json"
	"errors"
	"io"
	"math"
	"path/filepath"
	"strings"
	"time"

	"github.com/prometheus/procfs"
	"github.com/prometheus/procfs/blockdevice"
)

const sampleInterval = 250 * time.Millisecond

// Usage holds what a machine consumed in one or more intervals. Times of processors are summed over all of them.
type Usage struct {
	BusySeconds float64 `json:"busy_seconds"`
	IdleSeconds float64 `json:"idle_seconds"`
	// IOWaitSeconds is idle time with a task that waited for a disk. It is not part of IdleSeconds.
	IOWaitSeconds float64 `json:"io_wait_seconds"`
	// StolenSeconds is the time for which a hypervisor withheld the processors.
	StolenSeconds float64 `json:"stolen_seconds"`
	// ProgramSeconds divides BusySeconds by program. It lacks processes that lived for less than an interval.
	ProgramSeconds map[string]float64 `json:"program_seconds"`
	// The remaining fields are those of the busiest device, since a tunnel or a loop device repeats another's work.
	SentBytes       float64 `json:"sent_bytes"`
	ReceivedBytes   float64 `json:"received_bytes"`
	DiskBusySeconds float64 `json:"disk_busy_seconds"`
}

// Sample is the Usage of the interval from Start to End.
type Sample struct {
	Usage
	Start time.Time `json:"start"`
	End   time.Time `json:"end"`
}

// counters holds the kernel's totals at one time.
type counters struct {
	time           time.Time
	processors     procfs.CPUStat
	processSeconds map[int]float64
	network        procfs.NetDev
	diskSeconds    map[string]float64
}

// Monitor writes one Sample for each interval to output, as a line of JSON, until ctx ends.
func Monitor(ctx context.Context, output io.Writer) error {
	previous, err := readCounters()
	if err != nil {
		return err
	}
	encoder := json.NewEncoder(output)
	ticker := time.NewTicker(sampleInterval)
	defer ticker.Stop()
	for {
		select {
		case <-ctx.Done():
			return nil
		case <-ticker.C:
		}
		current, err := readCounters()
		if err != nil {
			return err
		}
		if err := encoder.Encode(subtractCounters(current, previous)); err != nil {
			return err
		}
		previous = current
	}
}

func readCounters() (counters, error) {
	result := counters{time: time.Now(), processSeconds: map[int]float64{}, diskSeconds: map[string]float64{}}
	proc, procErr := procfs.NewDefaultFS()
	devices, devicesErr := blockdevice.NewDefaultFS()
	if err := errors.Join(procErr, devicesErr); err != nil {
		return result, err
	}
	stat, statErr := proc.Stat()
	network, networkErr := proc.NetDev()
	disks, disksErr := devices.ProcDiskstats()
	processes, processesErr := proc.AllProcs()
	result.processors = stat.CPUTotal
	result.network = network
	delete(result.network, "lo")
	for _, disk := range disks {
		result.diskSeconds[disk.DeviceName] = float64(disk.IOsTotalTicks) / 1000
	}
	for _, process := range processes {
		if processStat, err := process.Stat(); err == nil { // The process may have ended.
			result.processSeconds[process.PID] = processStat.CPUTime()
		}
	}
	return result, errors.Join(statErr, networkErr, disksErr, processesErr)
}

func subtractCounters(current, previous counters) Sample {
	sumBusy := func(c procfs.CPUStat) float64 { return c.User + c.Nice + c.System + c.IRQ + c.SoftIRQ }
	usage := Usage{
		BusySeconds:    roundSeconds(sumBusy(current.processors) - sumBusy(previous.processors)),
		IdleSeconds:    roundSeconds(current.processors.Idle - previous.processors.Idle),
		IOWaitSeconds:  roundSeconds(current.processors.Iowait - previous.processors.Iowait),
		StolenSeconds:  roundSeconds(current.processors.Steal - previous.processors.Steal),
		ProgramSeconds: map[string]float64{},
	}
	for processID, seconds := range current.processSeconds {
		if gain := seconds - previous.processSeconds[processID]; gain > 0 {
			name := getProgramName(processID)
			usage.ProgramSeconds[name] = roundSeconds(usage.ProgramSeconds[name] + gain)
		}
	}
	for name, device := range current.network {
		usage.SentBytes = max(usage.SentBytes, float64(device.TxBytes)-float64(previous.network[name].TxBytes))
		usage.ReceivedBytes = max(usage.ReceivedBytes, float64(device.RxBytes)-float64(previous.network[name].RxBytes))
	}
	for name, seconds := range current.diskSeconds {
		usage.DiskBusySeconds = max(usage.DiskBusySeconds, roundSeconds(seconds-previous.diskSeconds[name]))
	}
	return Sample{usage, previous.time, current.time}
}

// roundSeconds keeps the kernel's resolution, and the output short.
func roundSeconds(seconds float64) float64 { return math.Round(seconds*1000) / 1000 }

// getProgramName returns the base name of a process's program, with the subcommand if that is Tine.
func getProgramName(processID int) string {
	process, err := procfs.NewProc(processID)
	if err != nil {
		return "ended"
	}
	arguments, err := process.CmdLine()
	if err != nil || len(arguments) == 0 {
		return "kernel"
	}
	name := filepath.Base(arguments[0])
	if strings.HasPrefix(name, "tine") && len(arguments) > 1 {
		return "tine " + arguments[1]
	}
	return name
}
