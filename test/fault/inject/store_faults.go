package inject

import (
	"errors"
	"io/fs"
	"os"
	"path/filepath"

	"github.com/nuvola-labs/tine/internal/dev/devcluster"
)

// syncGarageFiles runs after a node's start. Garage writes its own identity and layout without fsync, and fails to
// start if a power loss has torn them. Nothing that holds an object is synced,
// so the store's durability stays under test.
func (n *Node) syncGarageFiles() (err error) {
	if n.Role != devcluster.RoleStore {
		return nil
	}
	for _, name := range []string{"garage-marker", "data_layout", "cluster_layout", "node_key*"} {
		paths, _ := filepath.Glob(filepath.Join(n.DataDirectory, "*", name)) // The patterns are valid.
		for _, path := range paths {
			if file, openErr := os.Open(path); openErr == nil {
				err = errors.Join(err, file.Sync(), file.Close())
			} else if !errors.Is(openErr, fs.ErrNotExist) {
				err = errors.Join(err, openErr)
			}
		}
	}
	return err
}

// ListStoreFaults returns the faults of a store node. The embedded store has only a disk.
func (c *Cluster) ListStoreFaults() []Fault {
	fullDisk := Fault{Name: "store-full-disk", Weight: 1, inject: (*injection).fillDisk}
	stalledDisk := Fault{Name: "store-stalled-disk", Weight: 1, inject: (*injection).stallDisk}
	if !c.Stores[0].hasProcess() {
		return []Fault{fullDisk, stalledDisk}
	}
	return []Fault{
		fullDisk, stalledDisk,
		{Name: "store-kill", Weight: 3, inject: func(i *injection) error {
			return i.restartNodes(i.drawShortDuration(), i.node)
		}},
		{Name: "store-pause", Weight: 3, inject: func(i *injection) error {
			return i.pauseNodes(i.drawShortDuration(), i.node)
		}},
		{Name: "store-power-loss", Weight: 3, inject: func(i *injection) error { return i.cutPower(i.node) }},
		{Name: "store-partition", Weight: 2, inject: func(i *injection) error {
			return i.filterFor(i.drawShortDuration(), matchBothWays([]*Node{i.node}, i.listAllNodes(), dropAll))
		}},
		{Name: "store-one-way-partition", Weight: 2, inject: func(i *injection) error {
			return i.filterFor(i.drawShortDuration(), matchPackets([]*Node{i.node}, i.listAllNodes(), dropAll))
		}},
		{Name: "store-dropped-replies", Weight: 2, inject: func(i *injection) error {
			return i.dropReplies(i.Hosts, []*Node{i.node})
		}},
		{Name: "store-outage", Weight: 1, inject: func(i *injection) error {
			return i.pauseNodes(i.drawLongDuration(), i.Stores...)
		}},
		{Name: "all-stores-power-loss", Weight: 1, inject: func(i *injection) error { return i.cutPower(i.Stores...) }},
	}
}

// ListStoreDiskFaults returns the faults that take a Garage node's data. Garage acknowledges a write on two of its
// three nodes and repairs the third within hours, so it tolerates one of these,
// and only before any other fault of the store.
func ListStoreDiskFaults() []Fault {
	return []Fault{
		{Name: "store-old-disk", Weight: 1, inject: (*injection).returnOnOldDisk},
		{Name: "store-empty-disk", Weight: 1, inject: (*injection).returnOnEmptyDisk},
	}
}
