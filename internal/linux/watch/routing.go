package watch

import (
	"errors"

	"golang.org/x/sys/unix"

	"github.com/nuvola-labs/tine/internal/linux/fd"
)

const (
	// Each of these caches is emptied at its bound.
	maxDirectoryCount = 1 << 18
	maxThreadCount    = 1 << 14
)

// filesystem finds the layer of an event. A layer is a whole filesystem, or a directory two levels below its root.
type filesystem struct {
	root      int
	rootInode Inode
	// subscriptions are by the inode of the layer's directory.
	subscriptions map[Inode]*Subscription
	// layers caches that inode, or 0, for directories. No directory ever moves between layers.
	layers map[Inode]Inode
	// hasHiddenWriter is true once a thread outside the daemon's PID namespace has written.
	hasHiddenWriter bool
}

// threadState links the events of one system call. A change of a link count has an event with no directory, next to
// the one for the name.
type threadState struct {
	subscription *Subscription
	relinked     Inode
	opened       Inode
}

func (f *filesystem) open(target Inode, flags int) (int, error) {
	return unix.OpenByHandleAt(f.root, target.encodeHandle(), flags|unix.O_CLOEXEC)
}

// findLayer gives ESTALE or ENOENT if directory has been deleted and is not in the cache.
func (f *filesystem) findLayer(directory Inode) (layer Inode, err error) {
	if f.subscriptions[f.rootInode] != nil {
		return f.rootInode, nil
	}
	if cached, isFound := f.layers[directory]; isFound {
		return cached, nil
	}
	current, err := f.open(directory, unix.O_PATH)
	if err != nil {
		return 0, err
	}
	return f.walkToLayer(current, directory)
}

// walkToLayer closes current, which is a descriptor of directory. It stops at the first ancestor whose layer is known,
// and caches those that it passes, so the lookups in a tree cost one step for each directory.
func (f *filesystem) walkToLayer(current int, directory Inode) (layer Inode, err error) {
	var visited []Inode
	var inode Inode
	for err == nil {
		parent := current
		switch inode, err = ReadInode(parent, ""); {
		case err != nil:
		case inode == f.rootInode || f.layers[inode] != 0:
			fd.Close(parent)
			layer = f.layers[inode]
			if inode == f.rootInode && len(visited) >= 2 {
				visited = visited[:len(visited)-1] // A child of the root is in no layer.
				layer = visited[len(visited)-1]
			}
			for _, passed := range visited {
				f.addDirectory(passed, layer)
			}
			f.addDirectory(directory, layer)
			return layer, nil
		case len(visited) > 0 && inode == visited[len(visited)-1]:
			err = unix.ESTALE // A deleted directory can be its own parent.
		default:
			visited = append(visited, inode)
			current, err = unix.Openat(parent, "..", unix.O_PATH|unix.O_CLOEXEC, 0)
		}
		fd.Close(parent)
	}
	return 0, err
}

func (f *filesystem) addDirectory(directory, layer Inode) {
	if len(f.layers) == maxDirectoryCount {
		clear(f.layers)
	}
	f.layers[directory] = layer
}

// routeEvent delivers an event to its layer, or to every layer that it could matter to.
func (g *Group) routeEvent(current *event) {
	owner := g.filesystems[current.filesystem]
	if owner == nil {
		return
	}
	owner.hasHiddenWriter = owner.hasHiddenWriter || current.thread == 0 && current.mask&unix.FAN_MODIFY != 0
	thread := g.getThread(current.thread)
	if current.directory == 0 {
		thread.relinked = current.object
		thread.subscription.addEvent(&event{mask: current.mask, object: current.object})
		if current.thread == 0 { // All threads outside the daemon's PID namespace share this state.
			owner.broadcastInode(current.object)
		}
		return
	}
	layer, err := owner.findLayer(current.directory)
	if errors.Is(err, unix.ESTALE) || errors.Is(err, unix.ENOENT) {
		owner.broadcastUnroutedEvent(current)
	} else if err != nil {
		g.markAllIncomplete()
	}
	if layer != 0 && layer != owner.rootInode && current.mask&unix.FAN_ONDIR != 0 && current.mask&unix.FAN_CREATE != 0 {
		owner.addDirectory(current.object, layer)
	}
	subscription := owner.subscriptions[layer]
	if thread.relinked != 0 {
		subscription.addEvent(&event{mask: unix.FAN_ATTRIB, object: thread.relinked})
	}
	subscription.addEvent(current)
	*thread = threadState{subscription: subscription, opened: thread.opened}
	if current.mask&unix.FAN_OPEN != 0 {
		thread.opened = current.object
	}
}

func (g *Group) getThread(id int) *threadState {
	if g.threads[id] != nil {
		return g.threads[id]
	}
	if len(g.threads) >= maxThreadCount {
		for _, evicted := range g.threads {
			if evicted.relinked == 0 {
				continue
			}
			for _, owner := range g.filesystems {
				owner.broadcastInode(evicted.relinked)
			}
		}
		clear(g.threads)
	}
	g.threads[id] = &threadState{}
	return g.threads[id]
}

func (f *filesystem) broadcastInode(inode Inode) {
	for _, subscription := range f.subscriptions {
		subscription.hints.addEvent(&event{mask: unix.FAN_OPEN, object: inode})
	}
}

// broadcastUnroutedEvent tells every layer of an event in a directory that no longer exists.
func (f *filesystem) broadcastUnroutedEvent(current *event) {
	if current.mask&unix.FAN_ONDIR == 0 && current.mask&^entryMask != 0 {
		f.broadcastInode(current.object) // The file may have another name.
	}
	for _, subscription := range f.subscriptions {
		subscription.hints.addUnroutedDirectory(current.directory)
	}
}
