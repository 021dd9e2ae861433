package inject

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"os"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/nuvola-labs/tine/internal/dev/devcluster"
	"github.com/nuvola-labs/tine/test/fault/history"
)

// Fault is one kind of fault. It heals itself, and ends once its nodes are running again.
type Fault struct {
	Name string
	// Weight is its share of the random choices among the faults of its role.
	Weight int
	// affectsAll excludes every other fault meanwhile.
	affectsAll bool
	inject     func(i *injection) error
}

// injection is one run of a Fault on a node.
type injection struct {
	*Cluster
	ctx    context.Context // It ends with the injection.
	name   string
	node   *Node
	random *rand.Rand
	// killTime is history.Result.KillTime.
	killTime time.Duration
}

// Inject runs fault on node. It cannot be cancelled, because it must heal what it broke.
func (c *Cluster) Inject(fault Fault, node *Node, random *rand.Rand) error {
	if fault.affectsAll {
		c.powerMutex.Lock()
		defer c.powerMutex.Unlock()
	} else {
		c.powerMutex.RLock()
		defer c.powerMutex.RUnlock()
	}
	ctx, cancel := context.WithTimeout(context.Background(), 2*recoveryTimeout)
	defer cancel()
	i := &injection{Cluster: c, ctx: ctx, name: fault.Name, node: node, random: random}
	err := fault.inject(i)
	if err == nil && node.Role == devcluster.RoleServer {
		// The next fault may replace a disk, which is tolerated only once every server has rejoined.
		err = c.WaitForServers()
	}
	if err != nil {
		return fmt.Errorf("fault %s on %s: %w", fault.Name, node.Name, err)
	}
	return nil
}

func (i *injection) drawDuration(minimum, maximum time.Duration) time.Duration {
	return minimum + time.Duration(i.random.Int64N(int64(maximum-minimum)))
}

// drawShortDuration is within the grace window, and drawLongDuration past the expiry of a lease.
func (i *injection) drawShortDuration() time.Duration {
	return i.drawDuration(200*time.Millisecond, i.config.Options.Grace/2)
}

func (i *injection) drawLongDuration() time.Duration {
	return i.config.Options.Grace*9/8 + i.drawDuration(time.Second, 2*time.Second)
}

func listShards(nodes []*Node) (shards []int) {
	for _, node := range nodes {
		if node.Role == devcluster.RoleHost {
			shards = append(shards, node.Index)
		}
	}
	return shards
}

func (i *injection) recordDetails(details history.FaultDetails, nodes []*Node, during func() error) error {
	details.Name = i.name
	details.Grace = i.config.Options.Grace
	for _, node := range nodes {
		details.Nodes = append(details.Nodes, node.Name)
	}
	operation := &history.Operation{Kind: history.Fault, Fault: &details}
	if err := i.writer.Append(operation); err != nil {
		return err
	}
	err := during()
	result := history.NewFileResult(err)
	result.KillTime = i.killTime
	return errors.Join(err, i.writer.End(operation, result))
}

// record records a fault under which hosts must still serve reads.
func (i *injection) record(during func() error, nodes ...*Node) error {
	return i.recordDetails(history.FaultDetails{}, nodes, during)
}

// recordStop records a fault under which the hosts among nodes cannot serve reads, such as a power loss.
func (i *injection) recordStop(during func() error, nodes ...*Node) error {
	return i.recordDetails(history.FaultDetails{StoppedShards: listShards(nodes)}, nodes, during)
}

// recordIsolation needs the hosts to be cut off from the control service for all of during.
func (i *injection) recordIsolation(during func() error, hosts ...*Node) error {
	return i.recordDetails(history.FaultDetails{IsolatedShards: listShards(hosts)}, hosts, during)
}

func (i *injection) filterFor(duration time.Duration, rules []string) error {
	return filterDuring(rules, func() error { return i.record(sleepFor(duration), i.node) })
}

// dropReplies lets the requests of clients take effect, and resets their connections before any reply arrives.
func (i *injection) dropReplies(clients, services []*Node) error {
	return filterDuring(matchPackets(services, clients, dropAll), func() error {
		err := i.record(sleepFor(i.drawShortDuration()), i.node)
		return errors.Join(err, resetConnections(clients, services))
	})
}

// resetConnections works on the output hook, so that it takes precedence over rules that drop arriving packets.
func resetConnections(first, second []*Node) error {
	remove, err := addTable("output", matchBothWays(first, second, reset))
	if err != nil {
		return err
	}
	time.Sleep(500 * time.Millisecond)
	return remove()
}

func (i *injection) listOthers(nodes []*Node) []*Node {
	return slices.DeleteFunc(slices.Clone(nodes), func(node *Node) bool { return node == i.node })
}

// runOnEach calls run concurrently for each node that has a process.
func runOnEach(nodes []*Node, run func(node *Node) error) error {
	var group errgroup.Group
	for _, node := range nodes {
		if node.hasProcess() {
			group.Go(func() error { return run(node) })
		}
	}
	return group.Wait()
}

func (i *injection) killNodes(nodes ...*Node) error {
	return runOnEach(nodes, func(node *Node) error { return i.Kill(i.ctx, node.Name) })
}

func (i *injection) startNodes(nodes ...*Node) error {
	return runOnEach(nodes, func(node *Node) error {
		return errors.Join(i.Start(i.ctx, node.Name), node.syncGarageFiles())
	})
}

func (i *injection) restartNodes(downtime time.Duration, nodes ...*Node) error {
	return i.record(func() error {
		err := i.killNodes(nodes...)
		time.Sleep(downtime)
		return errors.Join(err, i.startNodes(nodes...))
	}, nodes...)
}

func (i *injection) pauseNodes(duration time.Duration, nodes ...*Node) error {
	return i.record(func() error {
		err := i.stopProcesses(nodes)
		time.Sleep(duration)
		return errors.Join(err, runOnEach(nodes, func(node *Node) error { return i.Resume(node.Name) }))
	}, nodes...)
}

// stopProcesses does not wait for a process that is blocked in the kernel. That one stops when it returns from there.
func (i *injection) stopProcesses(nodes []*Node) error {
	ctx, cancel := context.WithTimeout(i.ctx, time.Second)
	defer cancel()
	if err := runOnEach(nodes, func(node *Node) error { return i.Pause(ctx, node.Name) }); ctx.Err() == nil {
		return err
	}
	return nil
}

// fillDisk restarts a server or store node afterwards, because that stops when its disk is full.
func (i *injection) fillDisk() error {
	return i.record(func() error {
		release, err := i.node.disk.fill()
		if err != nil {
			return err
		}
		time.Sleep(i.drawShortDuration())
		if err := release(); err != nil || i.node.Role == devcluster.RoleHost {
			return errors.Join(err, i.checkLayersRun())
		}
		return errors.Join(i.killNodes(i.node), i.startNodes(i.node))
	}, i.node)
}

// stallDisk blocks the node's writes, in one case of three for longer than the grace window.
func (i *injection) stallDisk() error {
	duration := i.drawShortDuration()
	if i.random.IntN(3) == 0 {
		duration = i.drawLongDuration()
	}
	return i.record(func() error {
		// A supervisor may have replaced a worker that was blocked.
		return errors.Join(i.node.disk.freezeDuring(sleepFor(duration)), i.startNodes(i.node))
	}, i.node)
}

// waitForStep reports whether the node reached a failpoint within timeout. With the suffix .crash that process is then
// dead. With .pause it waits at the step until release.
func (i *injection) waitForStep(
	step, suffix string, timeout time.Duration,
) (isReached bool, release func(), err error) {
	controlPath := i.node.getFailpointPath(step + suffix)
	reachedPath := i.node.getFailpointPath(step + ".reached")
	exists := func(path string) bool {
		_, err := os.Stat(path)
		return err == nil
	}
	_ = os.Remove(reachedPath) // It is usually absent.
	if err := os.WriteFile(controlPath, nil, 0o600); err != nil {
		return false, nil, err
	}
	isReached = waitUntil(timeout, func() bool { return !exists(controlPath) || exists(reachedPath) })
	if !isReached {
		// The process removes a .crash file, so whoever removes it first decides.
		isReached = os.Remove(controlPath) != nil
	}
	return isReached, func() { _ = os.Remove(controlPath) }, nil
}
