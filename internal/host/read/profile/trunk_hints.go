package profile

import (
	"bytes"
	"cmp"
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"math"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/nuvola-labs/tine/api/controlv1"
	"github.com/nuvola-labs/tine/internal/base/errcode"
	"github.com/nuvola-labs/tine/internal/format/tree"
	"github.com/nuvola-labs/tine/internal/host/read/residency"
	"github.com/nuvola-labs/tine/internal/protocol/hint"
	"github.com/nuvola-labs/tine/internal/protocol/limits"
	"github.com/nuvola-labs/tine/internal/snapshot/inode"
)

const (
	trunkKeyPrefix = "trunk/"
	activityName   = "activity"
	headName       = "head"
	hotSetName     = "hot"
	// trunkLifetime is how long the hints of a trunk outlast its last fork. Each is written again once renewalAge of
	// that has passed.
	trunkLifetime = 7 * 24 * time.Hour
	renewalAge    = 24 * time.Hour
	// maxOwnerCount bounds the owners for which a trunk is put into the kernel's caches.
	maxOwnerCount = 4
	// maxTrunkCount full hot sets take three quarters of a hint.Board.
	maxTrunkCount = 24
)

func formatKey(source uint64, name string) string {
	return fmt.Sprintf("%s%d/%s", trunkKeyPrefix, source, name)
}

// parseKey returns the source 0, which no workspace has, for an invalid key.
func parseKey(key string) (source uint64, name string) {
	digits, name, _ := strings.Cut(strings.TrimPrefix(key, trunkKeyPrefix), "/")
	source, _ = strconv.ParseUint(digits, 10, 64)
	return source, name
}

func needsRenewal(entry hint.Entry) bool {
	return time.Until(entry.ExpiresAt) < trunkLifetime-renewalAge
}

// head is the newest snapshot of a trunk, with the name by which jobs fork it.
type head struct {
	name string
	root tree.Entry
}

func (h head) encode() []byte { return append([]byte(h.name+"\x00"), tree.EncodeRoot(h.root)...) }

func decodeHead(value []byte) (head, error) {
	name, encoded, _ := bytes.Cut(value, []byte{0})
	root, err := tree.DecodeRoot(encoded)
	return head{string(name), root}, errors.Join(err, limits.CheckName(string(name)))
}

// activity says how a trunk is used.
type activity struct {
	forks  forkCount
	owners []inode.Owner
}

func (a activity) encode() []byte {
	value := binary.LittleEndian.AppendUint32([]byte{messageVersion}, uint32(min(a.forks.get(), math.MaxUint32)))
	value, _ = binary.Append(value, binary.LittleEndian, a.owners) // An Owner has a fixed size.
	return value
}

// decodeActivity returns the zero activity for an invalid entry.
func decodeActivity(entry hint.Entry) (a activity) {
	const headerBytes = 5
	if len(entry.Value) < headerBytes || entry.Value[0] != messageVersion {
		return a
	}
	writtenAt := entry.ExpiresAt.Add(-trunkLifetime)
	a.forks = forkCount{float64(binary.LittleEndian.Uint32(entry.Value[1:])), writtenAt}
	encoded := entry.Value[headerBytes:]
	a.owners = make([]inode.Owner, min(len(encoded)/binary.Size(inode.Owner{}), maxOwnerCount))
	_, _ = binary.Decode(encoded, binary.LittleEndian, a.owners) // encoded is long enough.
	return a
}

// listedTrunk is a trunk that has an activity.
type listedTrunk struct {
	activity
	source uint64
}

// listTrunks returns the trunks in the order in which their activities were written.
func listTrunks(hints *hint.Board) (listed []listedTrunk) {
	for _, entry := range hints.List(trunkKeyPrefix) {
		if source, name := parseKey(entry.Key); name == activityName {
			listed = append(listed, listedTrunk{decodeActivity(entry), source})
		}
	}
	return listed
}

func encodeHotSet(accesses []sizedAccess) []byte { return encodeMessage(struct{}{}, accesses) }

// decodeHotSet returns none for an invalid value.
func decodeHotSet(value []byte) []sizedAccess {
	accesses, _ := decodeMessage(value, &struct{}{})
	return accesses
}

// ObserveHead makes every host follow the new head of a workspace, if that is a trunk. It never blocks.
func (s *Service) ObserveHead(checkpoint *controlv1.Checkpoint) {
	root, err := tree.DecodeRoot(checkpoint.GetRoot())
	if err != nil {
		return
	}
	source := residency.GetWorkspace(root)
	if _, isTrunk := s.config.Hints.Get(formatKey(source, activityName)); !isTrunk {
		return
	}
	previous, exists := s.config.Hints.Get(formatKey(source, headName))
	value := head{checkpoint.GetWorkspace(), root}.encode()
	// An unchanged fork has its source's root, and must not take the trunk back to that.
	isSource := checkpoint.GetWorkspaceId() == source
	if !exists || (isSource && !bytes.Equal(previous.Value, value)) {
		s.config.Hints.Put(formatKey(source, headName), value, trunkLifetime)
	}
}

// offerHead publishes the snapshot of a trunk's job as the head, if none is known.
func (s *Service) offerHead(job Job) {
	key := formatKey(job.getSource(), headName)
	if _, exists := s.config.Hints.Get(key); !exists && job.SourceName != "" {
		s.config.Hints.Put(key, head{job.getTrunkName(), job.Root}.encode(), trunkLifetime)
	}
}

// ResolveFunc returns the head of a workspace from the catalog.
type ResolveFunc func(ctx context.Context, name string) (*controlv1.Checkpoint, error)

// VerifyHeads compares each trunk's head with the catalog's, so that no host follows a deleted trunk or a stale head.
// It also deletes the least used trunks beyond maxTrunkCount. One host calls it periodically.
func (s *Service) VerifyHeads(ctx context.Context, resolve ResolveFunc) {
	hints := s.config.Hints
	s.pruneTrunks()
	for _, entry := range hints.List(trunkKeyPrefix) {
		source, name := parseKey(entry.Key)
		if _, isActive := hints.Get(formatKey(source, activityName)); name != headName || !isActive {
			continue
		}
		value, err := resolveHead(ctx, entry.Value, source, resolve)
		if err != nil {
			return
		}
		current, _ := hints.Get(entry.Key)
		switch {
		case current.Version != entry.Version: // A commit has overtaken the call.
		case value == nil:
			hints.Delete(entry.Key)
		case needsRenewal(entry) || !bytes.Equal(value, entry.Value):
			hints.Put(entry.Key, value, trunkLifetime)
		}
	}
}

// resolveHead returns the current form of the encoded head value, or nil if its name no longer leads to source.
func resolveHead(ctx context.Context, value []byte, source uint64, resolve ResolveFunc) ([]byte, error) {
	known, err := decodeHead(value)
	if err != nil {
		return nil, nil
	}
	checkpoint, err := resolve(ctx, known.name)
	if err != nil && !errors.Is(err, errcode.NotFound) {
		return nil, err
	}
	known.root, err = tree.DecodeRoot(checkpoint.GetRoot())
	if err != nil || residency.GetWorkspace(known.root) != source {
		return nil, nil
	}
	return known.encode(), nil
}

// pruneTrunks keeps many short-lived trunks, such as checkpoints of jobs that were forked a few times, from filling the
// hints. The newest stays, since it may be the start of a storm.
func (s *Service) pruneTrunks() {
	listed := listTrunks(s.config.Hints)
	if len(listed) <= maxTrunkCount {
		return
	}
	listed = listed[:len(listed)-1]
	slices.SortFunc(listed, func(first, second listedTrunk) int {
		return cmp.Compare(second.forks.get(), first.forks.get())
	})
	for _, pruned := range listed[maxTrunkCount-1:] {
		s.forgetSource(pruned.source)
	}
}

// Forget deletes the hot set of the trunk that wrote root, on every host.
func (s *Service) Forget(root tree.Entry) { s.forgetSource(residency.GetWorkspace(root)) }

func (s *Service) forgetSource(source uint64) {
	for _, entry := range s.config.Hints.List(formatKey(source, "")) {
		s.config.Hints.Delete(entry.Key)
	}
}
