package inject

import (
	"errors"
	"fmt"
	"os"
	"slices"
	"strings"
	"syscall"
	"time"

	"github.com/nuvola-labs/tine/test/fault/history"
)

// stepTimeout is how long a random fault waits for its step. If the traffic does not reach that, no fault is counted.
// NewCrashAtStep leaves its step to the random traffic for as long.
const stepTimeout = 2 * time.Second

// HostSteps are the failpoints between the steps of fork, mount, checkpoint, restore, rescue, unmount and discard.
var HostSteps = []string{
	"mount-before-lease", "mount-after-lease", "layer-create", "mount-after-layer", "mount-after-record",
	"mount-after-overlay",
	"checkpoint-after-capture", "checkpoint-before-upload", "checkpoint-before-publish", "checkpoint-after-publish",
	"restore-after-intent", "restore-before-swap", "restore-after-swap", "restore-before-commit",
	"restore-before-deletion", "restore-before-checkpoint",
	"rescue-after-lease",
	"unmount-before-detach", "unmount-after-detach", "unmount-before-removal", "unmount-after-commit",
	"discard-before-removal",
	"removal-after-record", "layer-destroy", "removal-after-layer",
}

// getCallKind returns the kind of call that passes through step, which is one of HostSteps.
func getCallKind(step string) history.Kind {
	switch prefix, _, _ := strings.Cut(step, "-"); {
	case prefix == "mount", step == "layer-create":
		return history.Fork
	case prefix == "removal", step == "layer-destroy":
		return history.Discard
	default:
		return history.Kind(prefix)
	}
}

// Crash says what ends at a step.
type Crash string

// The kinds of Crash.
const (
	CrashWorker Crash = "worker-crash"
	CrashHost   Crash = "host-crash"
	CrashPower  Crash = "host-power-loss"
)

// ListHostFaults returns the faults of a host.
func ListHostFaults() []Fault {
	newRandomCrash := func(crash Crash) Fault {
		return Fault{Name: string(crash) + "-at-step", Weight: 4, inject: func(i *injection) error {
			_, err := i.crashAtStep(crash, HostSteps[i.random.IntN(len(HostSteps))], "", stepTimeout)
			return err
		}}
	}
	return append([]Fault{
		{Name: "worker-kill", Weight: 6, inject: func(i *injection) error { return i.record(i.killWorker, i.node) }},
		{Name: "worker-pause", Weight: 1, inject: func(i *injection) error { return i.record(i.pauseWorker, i.node) }},
		{Name: "host-kill", Weight: 3, inject: func(i *injection) error {
			return i.checkRestartDuration(func() error { return i.restartNodes(i.drawShortDuration(), i.node) })
		}},
		{Name: "host-pause", Weight: 2, inject: func(i *injection) error {
			return i.pauseNodes(i.drawShortDuration(), i.node)
		}},
		{Name: "host-pause-past-grace", Weight: 1, inject: func(i *injection) error {
			return i.pauseNodes(i.drawLongDuration(), i.node)
		}},
		{Name: "host-power-loss", Weight: 4, inject: func(i *injection) error { return i.cutPower(i.node) }},
		{Name: "host-old-disk", Weight: 2, inject: (*injection).returnOnOldDisk},
		{Name: "host-empty-disk", Weight: 1, inject: (*injection).returnOnEmptyDisk},
		{Name: "host-full-disk", Weight: 2, inject: (*injection).fillDisk},
		{Name: "host-partition-past-grace", Weight: 2, inject: (*injection).isolateHost},
		{Name: "worker-hang-past-grace", Weight: 1, inject: (*injection).isolateHostWithBlockedSwitch},
		{Name: "host-dropped-replies", Weight: 3, inject: func(i *injection) error {
			return i.dropReplies([]*Node{i.node}, i.listServices())
		}},
		{Name: "host-delayed-replies", Weight: 2, inject: func(i *injection) error {
			return i.filterFor(i.drawShortDuration(), matchPackets(i.listServices(), []*Node{i.node}, dropAll))
		}},
		{Name: "host-delayed-requests", Weight: 2, inject: func(i *injection) error {
			return i.filterFor(i.drawShortDuration(), matchPackets([]*Node{i.node}, i.listServices(), dropAll))
		}},
		{Name: "host-packet-loss", Weight: 1, inject: func(i *injection) error {
			return i.filterFor(i.drawShortDuration(), matchBothWays([]*Node{i.node}, i.listAllNodes(), dropSome))
		}},
		{Name: "host-data-partition", Weight: 2, inject: func(i *injection) error {
			return i.filterFor(
				i.drawShortDuration(), matchBothWays([]*Node{i.node}, slices.Concat(i.Hosts, i.Stores), dropAll),
			)
		}},
		{Name: "host-peer-partition", Weight: 1, inject: func(i *injection) error {
			return i.filterFor(i.drawLongDuration(), matchBothWays([]*Node{i.node}, i.Hosts, dropAll))
		}},
		{Name: "host-damaged-cache", Weight: 2, inject: (*injection).corruptCache},
		newRandomCrash(CrashWorker), newRandomCrash(CrashHost), newRandomCrash(CrashPower),
		{Name: "host-stalled-disk", Weight: 2, inject: (*injection).stallDisk},
	}, ListHostIdentityFaults()...)
}

// NewCrashAtStep returns a fault that requests the call which has step from the host's recorder, and fails unless the
// host then reaches step. A rescue needs a second host.
func NewCrashAtStep(crash Crash, step string) Fault {
	return Fault{Name: string(crash) + "-at-" + step, inject: func(i *injection) error {
		kind := getCallKind(step)
		isReached, err := i.crashAtStep(crash, step, kind, recoveryTimeout)
		if err == nil && !isReached {
			err = fmt.Errorf("no %s call reached the step within %s", kind, recoveryTimeout)
		}
		return err
	}}
}

// crashAtStep requests calls of kind, which may be empty, until the host reaches step.
func (i *injection) crashAtStep(
	crash Crash, step string, kind history.Kind, timeout time.Duration,
) (isReached bool, err error) {
	suffix := ".pause"
	if crash == CrashWorker {
		suffix = ".crash"
	}
	requested := make(chan error, 1)
	request := time.AfterFunc(stepTimeout, func() { requested <- i.config.Recorders.RequestCall(i.node.Index, kind) })
	isReached, release, err := i.waitForStep(step, suffix, timeout)
	if !request.Stop() {
		requestErr := errors.Join(<-requested, i.config.Recorders.RequestCall(i.node.Index, ""))
		defer func() { err = errors.Join(err, requestErr) }()
	}
	switch {
	case !isReached:
		return false, err
	case crash == CrashWorker:
		return true, i.record(func() error { return i.startNodes(i.node) }, i.node)
	case crash == CrashPower:
		return true, i.recordStop(func() error {
			err := i.powerOff(i.node)
			release()
			return errors.Join(err, i.powerOn("", i.node))
		}, i.node)
	}
	return true, i.checkRestartDuration(func() error {
		return i.record(func() error {
			err := i.killNodes(i.node)
			release()
			return errors.Join(err, i.startNodes(i.node))
		}, i.node)
	})
}

// checkRestartDuration fails if restart outlasts the time for which the watchdog keeps a crashed host's reads waiting.
func (i *injection) checkRestartDuration(restart func() error) error {
	const connectionTimeout = 30 * time.Second
	start := time.Now()
	err := restart()
	if duration := time.Since(start); err == nil && duration > connectionTimeout {
		return fmt.Errorf("the restart of %s took %v; reads fail after %v", i.node.Name, duration, connectionTimeout)
	}
	return err
}

// listServices returns the servers, the store nodes, or both.
func (i *injection) listServices() []*Node {
	if choice := i.random.IntN(3); choice == 0 || !i.Stores[0].hasProcess() {
		return i.Servers
	} else if choice == 1 {
		return i.Stores
	}
	return slices.Concat(i.Servers, i.Stores)
}

// FindProcess returns the pid of a node, which for a host is that of its newest worker.
func (c *Cluster) FindProcess(node *Node) (pid int, err error) {
	isFound := waitUntil(recoveryTimeout, func() bool {
		statuses, statusErr := c.GetStatus()
		for _, status := range statuses {
			if status.Name == node.Name {
				pid = *status.PID
			}
		}
		err = statusErr
		return pid != 0 || err != nil
	})
	if !isFound {
		return 0, fmt.Errorf("%s has no process", node.Name)
	}
	return pid, err
}

func (i *injection) signalWorker(signal syscall.Signal) (pid int, err error) {
	pid, err = i.FindProcess(i.node)
	if err != nil {
		return 0, err
	}
	return pid, syscall.Kill(pid, signal)
}

func (i *injection) killWorker() error {
	_, err := i.signalWorker(syscall.SIGKILL)
	return errors.Join(err, i.startNodes(i.node))
}

// pauseWorker leaves it to the supervisor to replace the worker.
func (i *injection) pauseWorker() error {
	pid, err := i.signalWorker(syscall.SIGSTOP)
	if err == nil && !waitUntil(recoveryTimeout, func() bool { return syscall.Kill(pid, 0) != nil }) {
		err = fmt.Errorf("the supervisor did not replace the stopped worker %d", pid)
	}
	return errors.Join(err, i.startNodes(i.node))
}

// isolateHost cuts one or both directions to the servers until the host's leases expire. Its worker may die meanwhile.
func (i *injection) isolateHost() error {
	host := []*Node{i.node}
	rules := [][]string{
		matchPackets(host, i.Servers, dropAll),
		matchPackets(i.Servers, host, dropAll),
		matchBothWays(host, i.listAllNodes(), dropAll),
	}[i.random.IntN(3)]
	duration := i.drawLongDuration()
	killsWorker := i.random.IntN(2) == 0
	return filterDuring(rules, func() error {
		return i.recordIsolation(func() (err error) {
			end := time.Now().Add(duration)
			time.Sleep(i.drawShortDuration())
			if killsWorker {
				err = i.killWorker()
			}
			time.Sleep(time.Until(end))
			return err
		}, i.node)
	})
}

// isolateHostWithBlockedSwitch keeps every worker from making a mount read-only,
// so only the supervisor can stop the writes.
func (i *injection) isolateHostWithBlockedSwitch() error {
	duration := i.drawLongDuration()
	pausePath := i.node.getFailpointPath("access-switch.pause")
	return filterDuring(matchBothWays([]*Node{i.node}, i.Servers, dropAll), func() error {
		if err := os.WriteFile(pausePath, nil, 0o600); err != nil {
			return err
		}
		err := i.recordIsolation(sleepFor(duration), i.node)
		return errors.Join(err, os.Remove(pausePath), i.startNodes(i.node))
	})
}
