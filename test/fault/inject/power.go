package inject

import (
	"context"
	"errors"
	"time"

	"github.com/nuvola-labs/tine/internal/dev/devcluster"
	"github.com/nuvola-labs/tine/test/fault/history"
)

// powerOff ends the nodes and their recorders, and drops whatever their disks have not made durable.
// The processes stop before the disks do, so none of them acts on an I/O error.
func (i *injection) powerOff(nodes ...*Node) error {
	for _, shard := range listShards(nodes) {
		i.config.Recorders.Kill(shard)
	}
	err := i.stopProcesses(nodes)
	for _, node := range nodes {
		err = errors.Join(err, node.disk.cutPower())
	}
	err = errors.Join(err, i.killNodes(nodes...))
	for _, node := range nodes {
		if node.Role == devcluster.RoleHost {
			err = errors.Join(err, i.DetachMounts(i.ctx, node.Name))
		}
		err = errors.Join(err, node.disk.unmount())
	}
	return err
}

// powerOn starts nodes on their own disks, or as disk says on an earlier copy or an empty one.
func (i *injection) powerOn(disk string, nodes ...*Node) (err error) {
	for _, node := range nodes {
		switch disk {
		case history.OldDisk:
			err = node.disk.restoreCopy()
		case history.EmptyDisk:
			err = node.disk.format()
		}
		err = errors.Join(err, node.disk.mount())
		if err != nil {
			return err
		}
	}
	err = i.startNodes(nodes...)
	for _, shard := range listShards(nodes) {
		err = errors.Join(err, i.config.Recorders.Start(shard, disk))
	}
	return err
}

func (i *injection) cyclePower(disk string, nodes ...*Node) error {
	if err := i.powerOff(nodes...); err != nil {
		return err
	}
	return i.powerOn(disk, nodes...)
}

func (i *injection) cutPower(nodes ...*Node) error {
	return i.recordStop(func() error { return i.cyclePower("", nodes...) }, nodes...)
}

func (i *injection) returnOnEmptyDisk() error {
	return i.recordStop(func() error { return i.cyclePower(history.EmptyDisk, i.node) }, i.node)
}

// returnOnOldDisk makes the node forget its last seconds of work.
func (i *injection) returnOnOldDisk() error {
	return i.recordStop(func() error {
		if err := i.node.disk.saveCopy(); err != nil {
			return err
		}
		time.Sleep(i.drawShortDuration())
		return i.cyclePower(history.OldDisk, i.node)
	}, i.node)
}

// ReplaceHosts ends every host permanently, with its disk, and starts the first on an empty one.
// No recorder may be running.
func (c *Cluster) ReplaceHosts() error {
	ctx, cancel := context.WithTimeout(context.Background(), recoveryTimeout)
	defer cancel()
	i := &injection{Cluster: c, ctx: ctx}
	first := c.Hosts[0]
	if err := i.powerOff(c.Hosts...); err != nil {
		return err
	}
	if err := errors.Join(first.disk.format(), first.disk.mount()); err != nil {
		return err
	}
	return i.startNodes(first)
}
