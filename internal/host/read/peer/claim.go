package peer

import (
	"context"
	"encoding/binary"
	"maps"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/nuvola-labs/tine/internal/format/pack"
	"github.com/nuvola-labs/tine/internal/host/read/peer/transport"
)

// A claim goes to all owners. While a large fleet restarts, the hosts that return first are owners only until those
// that joined before them are back, so an earlier claimant may be no owner any more, or not yet in this host's list.
// So each owner remembers a pack's first claimants, and refers the later ones to them.
//
// The payload of a claim is the claimant's hash (8 bytes) and its address. A reply of StatusOK with no payload says to
// copy the pack from the sender, and with one it lists the addresses of earlier claimants, separated by spaces.
const (
	maxReferralCount = 8
	maxAddressLength = 512
)

// copyOutcome says how a load continues after a claim.
type copyOutcome int

const (
	// copyEnded leaves what is still missing to the store.
	copyEnded copyOutcome = iota
	// copyInterrupted needs another claim.
	copyInterrupted
	// copyUnneeded ends a backup load, because the first loader has the pack.
	copyUnneeded
)

// copyFromPeer copies as much of the pack as another host can supply, which is usually nothing.
func (l *loader) copyFromPeer(ctx context.Context, load *packLoad) copyOutcome {
	n := l.node
	members := n.membership.Load()
	claim := transport.Request{
		Kind:    transport.KindClaim,
		Extent:  pack.Extent{Pack: load.id, Length: maxReferralCount * (maxAddressLength + 1)},
		Payload: append(binary.LittleEndian.AppendUint64(nil, hashHostID(n.config.ID)), members.ownAddress...),
	}
	source, referrals := n.claimFromOwners(ctx, members.owners, claim, load.isUrgent.Load)
	for _, address := range l.listClaimants(load.id) { // This host may not have reconnected to them yet.
		referrals = addAddress(referrals, address)
	}

	var links sync.WaitGroup
	defer links.Wait()
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	for _, address := range referrals {
		if source != nil || address == members.ownAddress {
			continue
		}
		// An owner is asked again, since it may not have replied in time.
		referred := members.findOwner(address)
		if referred == nil || referred.link.GetState() == transport.StateFailed {
			referred = &owner{link: transport.NewLink(n.dialer, address)}
			links.Go(func() { referred.link.Run(ctx, 0) })
		}
		if n.isOverloaded(referred) {
			continue
		}
		if n.canCopyFrom(referred, n.callOwner(ctx, referred, claim)) {
			source = referred
		}
	}
	if source == nil {
		return copyEnded
	}
	l.setState(load, loadCopying)
	if load.isBackup.Load() {
		if !l.awaitFirstLoader(ctx, load.id, source) {
			return copyEnded
		}
		if load.isBackup.Load() {
			return copyUnneeded
		}
	}
	return l.copyPack(ctx, load, source)
}

// canCopyFrom reports whether sender offers the pack with its reply to a claim, and is worth waiting for.
func (n *Node) canCopyFrom(sender *owner, reply transport.Reply) bool {
	return reply.Status == transport.StatusOK && len(reply.Data) == 0 && !n.shouldBypassLoader(sender)
}

func (l *loader) listClaimants(id pack.ID) []string {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	return slices.Clone(l.getHistory(id).claimants)
}

func (m *membership) findOwner(address string) *owner {
	for _, o := range m.owners {
		if o.link != nil && o.Address == address {
			return o
		}
	}
	return nil
}

// claimFromOwners returns an owner that can supply the pack, or else the addresses of earlier claimants.
// Once isUrgent reports true, it waits for no owner that is unresponsive or overloaded. Until then it waits for each
// that lives, since the first connections of a restarted fleet are slow, and each may lead to a host with the pack.
//
// An urgent claim also needs only a majority after minTakeoverDelay. That includes an owner which an earlier claim has
// reached, whereas the last reply of a busy fleet can take as long as the load.
func (n *Node) claimFromOwners(
	ctx context.Context, owners []*owner, claim transport.Request, isUrgent func() bool,
) (source *owner, referrals []string) {
	replies := make(chan transport.Reply, len(owners))
	awaited := map[*transport.Link]*owner{}
	timeout := n.getTakeoverDelay()
	for _, o := range owners {
		if o.link == nil || o.isDead() || (isUrgent() && (o.isDown(timeout) || n.isOverloaded(o))) {
			continue
		}
		if o.link.Send(claim, replies) {
			awaited[o.link] = o
		}
	}
	start := time.Now()
	repliedCount := 0
	for expired := time.After(minTakeoverDelay); len(awaited) > 0; {
		select {
		case reply := <-replies:
			if reply.Status != transport.StatusFailed {
				repliedCount++
			}
			sender := awaited[reply.From]
			if sender != nil && n.canCopyFrom(sender, reply) {
				return sender, nil
			}
			delete(awaited, reply.From)
			for address := range strings.FieldsSeq(string(reply.Data)) {
				referrals = addAddress(referrals, address)
			}
		case <-expired:
			isSufficient := 2*repliedCount > len(owners) || time.Since(start) >= timeout
			if isSufficient && isUrgent() {
				return nil, referrals
			}
			maps.DeleteFunc(awaited, func(_ *transport.Link, o *owner) bool { return o.isDead() })
			expired = time.After(minTakeoverDelay)
		case <-ctx.Done():
			return nil, nil
		}
	}
	return nil, referrals
}

func addAddress(addresses []string, address string) []string {
	if address == "" || len(addresses) == maxReferralCount || slices.Contains(addresses, address) {
		return addresses
	}
	return append(addresses, address)
}

// handleClaim returns the reply to a request of KindClaim.
func (l *loader) handleClaim(request transport.Request) (transport.Status, []byte) {
	if len(request.Payload) < 8 || len(request.Payload) > 8+maxAddressLength {
		return transport.StatusFailed, nil
	}
	id := request.Extent.Pack
	hasLowerHash := hashHostID(l.node.config.ID) < binary.LittleEndian.Uint64(request.Payload)
	l.mutex.Lock()
	defer l.mutex.Unlock()
	history := l.getHistory(id)
	referrals := strings.Join(history.claimants, " ")
	history.claimants = addAddress(history.claimants, string(request.Payload[8:]))
	canSupply := history.loadedLength > 0
	if load := l.loads[id]; load != nil {
		canSupply = !l.isStoreFailing && (load.state == loadReading || (load.state == loadClaiming && hasLowerHash))
	}
	switch {
	case canSupply:
		return transport.StatusOK, nil
	case referrals == "" || len(referrals) > int(request.Extent.Length):
		return transport.StatusMiss, nil
	default:
		return transport.StatusOK, []byte(referrals)
	}
}
