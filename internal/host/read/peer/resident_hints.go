package peer

import (
	"context"
	"fmt"
	"slices"
	"time"

	"github.com/nuvola-labs/tine/internal/base/tick"
	"github.com/nuvola-labs/tine/internal/format/pack"
	"github.com/nuvola-labs/tine/internal/protocol/hint"
)

// One owner copies the list of resident packs into hints, from which every host merges it. So the list reaches the
// hosts that are no owners, and outlasts all hosts. The packs are spread over hintShardCount hints by their hashes, so
// that a new pack changes a small one.
const (
	hintPrefix     = "packs/"
	hintShardCount = 16
	// maxHintPackCount packs of the highest priority fit into a hint of 256 KiB.
	maxHintPackCount = (256 << 10) / residentEntrySize
	// Each write reaches every host. It is followed by a pause of minHintPause, and of its size at hintBytesPerSecond.
	minHintPause       = 200 * time.Millisecond
	hintBytesPerSecond = 64 << 10
)

// HintBoard is the part of a hint.Board that a Node uses.
type HintBoard interface {
	Put(key string, value []byte, lifetime time.Duration)
	List(prefix string) []hint.Entry
	Watch() <-chan struct{}
	WaitUntilLoaded(ctx context.Context) error
}

// decodeResidentHint returns the packs of entry that have not expired since it was written, or none if it is invalid.
func decodeResidentHint(entry hint.Entry) []residentPack {
	packs, _ := decodeResidentPacks(entry.Value)
	age := max(headLifetime-time.Until(entry.ExpiresAt), 0)
	for index := range packs {
		packs[index].expiresAt = packs[index].expiresAt.Add(-age)
	}
	return slices.DeleteFunc(packs, func(p residentPack) bool { return time.Until(p.expiresAt) <= 0 })
}

// loadResidentHints merges each new version of a hint, until ctx ends.
func (n *Node) loadResidentHints(ctx context.Context) {
	versions := map[string]uint64{}
	for ctx.Err() == nil {
		changed := n.config.Hints.Watch()
		var packs []residentPack
		for _, entry := range n.config.Hints.List(hintPrefix) {
			if versions[entry.Key] != entry.Version {
				versions[entry.Key] = entry.Version
				packs = append(packs, decodeResidentHint(entry)...)
			}
		}
		n.mergeResidentPacks(packs)
		select {
		case <-changed:
		case <-ctx.Done():
		}
	}
}

// saveResidentHints keeps the hints up to date while this host runs the fleet's gate, until ctx ends.
func (n *Node) saveResidentHints(ctx context.Context) {
	if n.config.Hints.WaitUntilLoaded(ctx) != nil {
		return
	}
	var saved <-chan struct{}
	for ctx.Err() == nil {
		changed := n.residents.watch()
		if changed != saved && n.membership.Load().self != nil && n.findGateLink() == nil {
			saved = changed
			tick.Sleep(ctx, minHintPause+time.Duration(n.writeResidentHints())*time.Second/hintBytesPerSecond)
		}
		select {
		case <-changed:
		case <-time.After(syncInterval): // The gate may move here.
		case <-ctx.Done():
		}
	}
}

// writeResidentHints writes the hints that lack something of this host's list, and returns their size.
func (n *Node) writeResidentHints() (byteCount int) {
	written := map[pack.ID]residentPack{}
	for _, entry := range n.config.Hints.List(hintPrefix) {
		packs := decodeResidentHint(entry)
		n.mergeResidentPacks(packs) // loadResidentHints may not have done that yet.
		for _, p := range packs {
			written[p.id] = p
		}
	}
	var shards [hintShardCount][]residentPack
	for _, p := range sortByPriority(n.residents.list()) {
		if shard := &shards[hashPack(0, p.id)%hintShardCount]; !p.isDeleted && len(*shard) < maxHintPackCount {
			*shard = append(*shard, p)
		}
	}
	for index, shard := range shards {
		if slices.ContainsFunc(shard, func(p residentPack) bool { return p.supersedes(written[p.id]) }) {
			encoded := encodeResidentPacks(shard)
			n.config.Hints.Put(fmt.Sprint(hintPrefix, index), encoded, headLifetime)
			byteCount += len(encoded)
		}
	}
	return byteCount
}
