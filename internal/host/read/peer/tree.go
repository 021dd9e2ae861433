package peer

import (
	"context"
	"slices"
)

// treeFanOut is the number of owners below each owner in the tree of hosts.
const treeFanOut = 8

// CallFunc passes payload to Config.HandleCall of one peer, as CallCoordinator does.
type CallFunc func(ctx context.Context, payload []byte) ([]byte, error)

// GetTreeRoot returns the call of the live owner that joined first, or nil if that is this host or there is none.
func (n *Node) GetTreeRoot() CallFunc {
	for _, o := range n.membership.Load().owners {
		if o.link == nil {
			break
		}
		if !o.isDead() {
			return n.bindCall(o)
		}
	}
	return nil
}

// GetTreeParent returns the call of this host's parent in a tree of all hosts, or nil if GetTreeRoot does.
//
// The owners form a heap in the order in which they joined, and the other hosts are spread evenly below them. A dead
// parent is replaced by its own. Every parent joined before its child, so hosts that disagree on who is dead form no
// cycle.
func (n *Node) GetTreeParent() CallFunc {
	members := n.membership.Load()
	if len(members.owners) == 0 {
		return nil
	}
	index := int(hashHostID(n.config.ID) % uint64(len(members.owners)))
	if members.self != nil {
		index = (slices.Index(members.owners, members.self) - 1) / treeFanOut
	}
	for ; index > 0; index = (index - 1) / treeFanOut {
		if parent := members.owners[index]; !parent.isDead() {
			return n.bindCall(parent)
		}
	}
	return n.GetTreeRoot()
}

// WaitForPeers returns after the first SetPeers with any peer, or when ctx ends.
func (n *Node) WaitForPeers(ctx context.Context) {
	for members := n.membership.Load(); members.hostCount == 0; members = n.membership.Load() {
		select {
		case <-members.replaced:
		case <-ctx.Done():
			return
		}
	}
}
