package host

import (
	"context"
	"reflect"
	"slices"
	"time"

	"github.com/nuvola-labs/tine/api/controlv1"
	"github.com/nuvola-labs/tine/internal/host/read/peer"
	"github.com/nuvola-labs/tine/internal/host/record"
)

const peerListRetryDelay = time.Second

// loadPeerList returns the list with which a worker that starts in a control outage finds and authorizes its peers.
func (d *daemon) loadPeerList() (peers []peer.Peer, removedNames []string) {
	list, err := d.records.LoadPeerList()
	if err != nil {
		d.logger.Warn("cannot read the saved list of peers, so the first renewal supplies it", "error", err)
	}
	for _, saved := range list.Peers {
		peers = append(peers, peer.Peer(saved))
	}
	return peers, list.RemovedNames
}

// setPeers applies a renewal's list, and queues it for runPeerListSaver.
// It never waits for the disk, and has one caller.
func (d *daemon) setPeers(listed []*controlv1.Peer, removedNames []string) {
	list := record.PeerList{RemovedNames: slices.Clone(removedNames)}
	peers := make([]peer.Peer, len(listed))
	for index, host := range listed {
		peers[index] = peer.Peer{ID: host.GetHostId(), Address: host.GetAddress(), JoinIndex: host.GetJoinIndex()}
		list.Peers = append(list.Peers, record.Peer(peers[index]))
	}
	d.data.SetPeers(peers, removedNames)
	select {
	case <-d.unsavedPeerLists:
	default:
	}
	d.unsavedPeerLists <- list
}

// runPeerListSaver saves the latest list of setPeers until ctx ends. It repeats a write that fails.
func (d *daemon) runPeerListSaver(ctx context.Context) {
	saved, _ := d.records.LoadPeerList() // The first list replaces an unreadable one.
	latest := saved
	var retry <-chan time.Time
	for ctx.Err() == nil || len(d.unsavedPeerLists) > 0 {
		select {
		case latest = <-d.unsavedPeerLists:
		case <-retry:
		case <-ctx.Done():
			continue
		}
		if reflect.DeepEqual(latest, saved) {
			continue
		}
		err := d.records.SavePeerList(latest)
		if err == nil {
			saved = latest
			retry = nil
			continue
		}
		if retry == nil {
			d.logger.Warn("cannot save the list of peers, which a restart in a control outage needs", "error", err)
		}
		retry = time.After(peerListRetryDelay)
	}
}
