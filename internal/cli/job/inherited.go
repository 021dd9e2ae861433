package job

import (
	"fmt"
	"os"

	"github.com/prometheus/procfs"
)

// inheritedProcesses are the descendants that this process had before it started the command. A shell leaves it those
// of a process substitution, as in `tine run ... > >(gzip)`, and with exec all of its own.
type inheritedProcesses struct {
	// startTicks has the start time of each, by process id.
	startTicks map[int]uint64
	// groups has their process groups, by which their later orphans are known.
	groups map[int]bool
}

func findInheritedProcesses() (inheritedProcesses, error) {
	inherited := inheritedProcesses{startTicks: map[int]uint64{}, groups: map[int]bool{}}
	if _, _, hasChildren := reapChildren(0); !hasChildren {
		return inherited, nil
	}
	children, err := listChildrenByParent()
	for pending := children[os.Getpid()]; len(pending) > 0; pending = pending[1:] {
		process := pending[0]
		inherited.startTicks[process.PID] = process.Starttime
		inherited.groups[process.PGRP] = true
		pending = append(pending, children[process.PID]...)
		delete(children, process.PID)
	}
	return inherited, err
}

func (i inheritedProcesses) contains(process procfs.ProcStat) bool {
	startTicks, isListed := i.startTicks[process.PID]
	return (isListed && startTicks == process.Starttime) || i.groups[process.PGRP]
}

func listChildrenByParent() (map[int][]procfs.ProcStat, error) {
	processes, err := procfs.AllProcs()
	if err != nil {
		return nil, fmt.Errorf("list processes: %w", err)
	}
	children := map[int][]procfs.ProcStat{}
	for _, process := range processes {
		if stat, err := process.Stat(); err == nil {
			children[stat.PPID] = append(children[stat.PPID], stat)
		}
	}
	return children, nil
}
