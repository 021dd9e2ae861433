package server

import (
	"sync"

	"github.com/nuvola-labs/tine/api/controlv1"
	"github.com/nuvola-labs/tine/internal/server/catalog"
)

// peerList holds the live hosts, which every host asks for after each change. It is immutable.
type peerList struct {
	version      uint64
	peers        []*controlv1.Peer
	removedNames []string
}

// peerListCache builds one list at a time, since a build reads every host's row and concurrent renewals need the same
// list.
type peerListCache struct {
	mutex  sync.Mutex
	latest *peerList
}

// getList returns a list that is at least as new as the view of reader.
func (c *peerListCache) getList(reader *catalog.Reader) (*peerList, error) {
	cluster, err := reader.GetCluster()
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if err != nil || (c.latest != nil && c.latest.version >= cluster.GetPeerListVersion()) {
		return c.latest, err
	}
	hosts, err := reader.ListHosts()
	if err != nil {
		return nil, err
	}
	list := &peerList{version: cluster.GetPeerListVersion()}
	list.removedNames, err = reader.ListRemovedNames()
	if err != nil {
		return nil, err
	}
	for _, host := range hosts {
		if host.IsLive && host.GetPeerAddress() != "" {
			list.peers = append(list.peers, &controlv1.Peer{
				HostId: host.GetId(), Address: host.GetPeerAddress(), JoinIndex: host.GetJoinIndex(),
			})
		}
	}
	c.latest = list
	return list, nil
}
