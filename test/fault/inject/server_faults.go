package inject

import (
	"errors"
	"fmt"
	"io"
	"net/http"
	"slices"
	"strings"
	"time"

	"github.com/nuvola-labs/tine/internal/dev/devcluster"
	"github.com/nuvola-labs/tine/test/fault/history"
)

var serverSteps = []string{"server-after-commit", "gc-before-delete", "gc-after-delete", "gc-after-compaction"}

// ListServerFaults returns the faults of the control service.
func ListServerFaults() []Fault {
	return []Fault{
		{Name: "server-kill", Weight: 5, inject: func(i *injection) error {
			return i.restartNodes(i.drawShortDuration(), i.node)
		}},
		{Name: "server-pause", Weight: 4, inject: func(i *injection) error {
			return i.pauseNodes(i.drawShortDuration(), i.node)
		}},
		{Name: "server-power-loss", Weight: 3, inject: func(i *injection) error { return i.cutPower(i.node) }},
		{Name: "server-empty-disk", Weight: 2, inject: (*injection).returnOnEmptyDisk},
		{Name: "server-old-disk", Weight: 2, inject: (*injection).returnOnOldDisk},
		{Name: "server-old-disk-beside-stale-replica", Weight: 1, inject: (*injection).returnBesideStaleReplica},
		{Name: "server-full-disk", Weight: 2, inject: (*injection).fillDisk},
		{Name: "server-crash-at-step", Weight: 3, inject: (*injection).crashServerAtStep},
		{Name: "server-crash-at-bundle-step", Weight: 3, inject: (*injection).crashServerAtBundleStep},
		{Name: "server-pause-at-bundle-step", Weight: 2, inject: (*injection).pauseServerAtBundleStep},
		// Hosts still reach the server, so a deposed leader gets calls.
		{Name: "server-partition", Weight: 3, inject: func(i *injection) error {
			return i.filterFor(i.drawShortDuration(), matchBothWays([]*Node{i.node}, i.Servers, dropAll))
		}},
		{Name: "server-one-way-partition", Weight: 3, inject: func(i *injection) error {
			sides := [][]*Node{{i.node}, i.listOthers(i.listAllNodes())}
			sender := i.random.IntN(2)
			return i.filterFor(i.drawShortDuration(), matchPackets(sides[sender], sides[1-sender], dropAll))
		}},
		{Name: "server-dropped-replies", Weight: 2, inject: func(i *injection) error {
			return i.dropReplies(i.Hosts, []*Node{i.node})
		}},
		{Name: "server-stalled-disk", Weight: 2, inject: (*injection).stallDisk},
		NewServerWrongStore(),
		{Name: "all-servers-power-loss", Weight: 1, inject: func(i *injection) error {
			return i.cutPower(i.Servers...)
		}},
		{Name: "outage-past-grace", Weight: 1, inject: (*injection).stopAllServers},
		{Name: "all-nodes-power-loss", Weight: 1, affectsAll: true, inject: func(i *injection) error {
			return i.cutPower(i.listAllNodes()...)
		}},
	}
}

func (i *injection) stopAllServers() error {
	err := i.killNodes(i.Servers...)
	if err == nil {
		err = i.recordIsolation(sleepFor(i.drawLongDuration()), i.Hosts...)
	}
	return errors.Join(err, i.startNodes(i.Servers...))
}

func (i *injection) crashServerAtStep() error {
	isReached, _, err := i.waitForStep(serverSteps[i.random.IntN(len(serverSteps))], ".crash", stepTimeout)
	if !isReached {
		return err
	}
	return i.restartNodes(0, i.node)
}

// returnBesideStaleReplica is the case that plain Raft loses. Commands commit on a bare majority. Then one member of
// that returns on an old disk, and can reach only the servers that missed those commands.
func (i *injection) returnBesideStaleReplica() error {
	leader, err := i.FindLeader()
	if err != nil {
		return err
	}
	followers := slices.DeleteFunc(slices.Clone(i.Servers), func(node *Node) bool { return node == leader })
	reverted := followers[0]
	stale := followers[len(followers)/2:]
	current := append([]*Node{leader}, followers[1:len(followers)/2]...)
	return i.record(func() error {
		if err := reverted.disk.saveCopy(); err != nil {
			return err
		}
		err := filterDuring(matchBothWays(stale, append([]*Node{reverted}, current...), reset), func() error {
			time.Sleep(i.drawDuration(time.Second, 2*time.Second))
			return errors.Join(i.powerOff(reverted), i.killNodes(current...))
		})
		err = errors.Join(err, i.powerOn(history.OldDisk, reverted))
		if err == nil {
			time.Sleep(i.drawDuration(2*time.Second, 3*time.Second))
		}
		return errors.Join(err, i.startNodes(current...))
	}, reverted)
}

// readHealth returns the description of a server that has rejoined and knows a leader, or "".
func readHealth(server devcluster.Node) string {
	probe := http.Client{Timeout: time.Second, Transport: &http.Transport{DisableKeepAlives: true}}
	response, err := probe.Get("http://" + server.MetricsAddress + "/healthz")
	if err != nil {
		return ""
	}
	defer response.Body.Close()
	body, err := io.ReadAll(response.Body)
	if err != nil || response.StatusCode != http.StatusOK {
		return ""
	}
	return string(body)
}

// IsLeader reports whether a server calls itself the leader.
func IsLeader(server devcluster.Node) bool {
	return strings.HasPrefix(readHealth(server), "role leader")
}

// WaitForServers returns once every server has rejoined.
func (c *Cluster) WaitForServers() error {
	for _, server := range c.Servers {
		if !waitUntil(recoveryTimeout, func() bool { return readHealth(server.Node) != "" }) {
			return fmt.Errorf("%s has not rejoined within %s", server.Name, recoveryTimeout)
		}
	}
	return nil
}

// FindLeader waits for a leader.
func (c *Cluster) FindLeader() (*Node, error) {
	index := -1
	if !waitUntil(recoveryTimeout, func() bool {
		index = slices.IndexFunc(c.Servers, func(server *Node) bool { return IsLeader(server.Node) })
		return index >= 0
	}) {
		return nil, fmt.Errorf("no server became the leader within %s", recoveryTimeout)
	}
	return c.Servers[index], nil
}
