package peer

import (
	"cmp"
	"context"
	"encoding/binary"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/nuvola-labs/tine/internal/base/tick"
	"github.com/nuvola-labs/tine/internal/format/pack"
	"github.com/nuvola-labs/tine/internal/host/read/peer/transport"
)

const (
	// syncInterval is how often an owner compares its list of resident packs with another owner's.
	syncInterval = 5 * time.Second
	// joinPollInterval is how often a new owner looks for a joined one, until its connections have opened.
	joinPollInterval = 20 * time.Millisecond
	// listingTime is about the longest that a coordinator needs to list the packs of a snapshot.
	listingTime = 30 * time.Second
)

// KeepResident asks the owners to keep each pack of extents cached, up to the extent's end, for the next 24 hours.
// Packs of a stream of trees are loaded and followed first. It never blocks, and sends only what the owners are not
// known to have been told.
func (n *Node) KeepResident(extents []pack.Extent, stream pack.Stream) {
	n.announcePacks(extents, stream, headLifetime)
}

func (n *Node) announcePacks(extents []pack.Extent, stream pack.Stream, lifetime time.Duration) {
	expiresAt := time.Now().Add(lifetime)
	class := getPackClass(stream)
	packs := make([]residentPack, len(extents))
	for index, extent := range extents {
		packs[index] = residentPack{
			id: extent.Pack, length: min(extent.End(), pack.MaxSize), expiresAt: expiresAt, class: class,
		}
	}
	n.publishPacks(packs)
}

// RankByHead gives the lowest priority to the earlier packs of a workspace that its head lacks, and takes that back for
// the packs that the head has. rootPack has the head's root, and extents lists all of its packs. It never blocks.
func (n *Node) RankByHead(rootPack pack.ID, extents []pack.Extent) {
	isListed := make(map[pack.ID]bool, len(extents))
	for _, extent := range extents {
		isListed[extent.Pack] = true
	}
	var changed []residentPack
	for _, p := range n.residents.list() {
		isEarlier := p.id.Workspace == rootPack.Workspace &&
			cmp.Or(cmp.Compare(p.id.Epoch, rootPack.Epoch), cmp.Compare(p.id.Attempt, rootPack.Attempt)) < 0
		switch {
		case p.standing == standingCurrent && isEarlier && !isListed[p.id]:
			p.standing = standingObsolete
		case p.standing == standingObsolete && isListed[p.id]:
			p.standing = standingReinstated
		default:
			continue
		}
		changed = append(changed, p)
	}
	n.publishPacks(changed)
}

// publishPacks merges packs, and sends those that changed this host's list to the owners.
func (n *Node) publishPacks(packs []residentPack) {
	for page := range slices.Chunk(n.mergeResidentPacks(packs), maxPageCount) {
		request := transport.Request{Kind: transport.KindAddResident, Payload: encodeResidentPacks(page)}
		for _, o := range n.membership.Load().owners {
			if o.link != nil && !o.isDead() {
				o.link.Send(request, nil) // An owner that misses it finds out in runResidentSync.
			}
		}
	}
}

func (n *Node) mergeResidentPacks(packs []residentPack) (changed []residentPack) {
	changed = n.residents.merge(packs)
	if len(changed) > 0 {
		n.share.requestPlan()
	}
	return changed
}

// isNeededWhole reports whether the owners are going to load all of a pack. They are if it is resident and fits,
// judging by this host's disk, and probably if its workspace is so newly resident that not all packs are listed yet.
func (n *Node) isNeededWhole(id pack.ID) bool {
	if n.residents.getLength(id) > 0 {
		return !n.share.plan.Load().excessPacks[id]
	}
	return time.Since(n.residents.getHead(id.Workspace).addedAt) < listingTime
}

// ReportFork passes root to Config.HandleFork of one host, the coordinator of workspace. It never blocks, and a report
// may be lost. Following pauses for the new job, and prefers workspace from now on.
func (n *Node) ReportFork(workspace uint64, root []byte) {
	n.activity.recordWork(mountHoldTime)
	n.follower.recordMount(workspace)
	ranked := n.membership.Load().rankOwners(getCoordinatorKey(workspace), 1, (*owner).isDead)
	switch {
	case len(ranked) == 0:
	case ranked[0].link == nil:
		n.config.HandleFork(root)
	default:
		ranked[0].link.Send(transport.Request{Kind: transport.KindFork, Payload: root}, nil)
	}
}

// runResidentSync repairs an owner's list of resident packs periodically, and at once when this host becomes one.
func (n *Node) runResidentSync(ctx context.Context) {
	for ctx.Err() == nil {
		members := n.membership.Load()
		switch {
		case members.self == nil:
			select {
			case <-members.replaced:
			case <-ctx.Done():
			}
		case n.syncResidentPacks(ctx, members) || n.share.isSynced():
			n.share.markSynced()
			tick.Sleep(ctx, syncInterval/2+rand.N(syncInterval))
		default:
			tick.Sleep(ctx, joinPollInterval)
		}
	}
}

// syncResidentPacks merges the list of a random joined owner. It reports false if the call failed, or an owner that may
// have the list is still connecting.
func (n *Node) syncResidentPacks(ctx context.Context, members *membership) bool {
	members.pingOwners(syncInterval)
	sources := members.rankOwners(placementKey(rand.Uint64()), 1, func(o *owner) bool {
		return o.link == nil || o.link.GetState() != transport.StateJoined || o.isDead()
	})
	if len(sources) == 0 {
		return !slices.ContainsFunc(members.owners, func(o *owner) bool { return o.isConnecting() && !o.isDead() })
	}
	request := transport.Request{
		Kind: transport.KindListResident, Extent: pack.Extent{Length: transport.MaxPayloadSize},
		Payload: binary.LittleEndian.AppendUint64(nil, n.residents.getDigest()),
	}
	for range maxResidentCount/(maxPageCount-1) + 1 {
		reply := n.callOwner(ctx, sources[0], request)
		packs, err := decodeResidentPacks(reply.Data)
		if reply.Status != transport.StatusOK || err != nil {
			return false
		}
		n.mergeResidentPacks(packs)
		if len(packs) < maxPageCount {
			break
		}
		request.Extent.Pack = packs[len(packs)-1].id
	}
	return true
}
