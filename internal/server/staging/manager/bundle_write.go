package manager

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"sync"

	"golang.org/x/sync/errgroup"

	"github.com/nuvola-labs/tine/api/controlv1"
	"github.com/nuvola-labs/tine/internal/base/errcode"
	"github.com/nuvola-labs/tine/internal/base/failpoint"
	"github.com/nuvola-labs/tine/internal/format/bundle"
	"github.com/nuvola-labs/tine/internal/format/pack"
	"github.com/nuvola-labs/tine/internal/protocol/contract"
	"github.com/nuvola-labs/tine/internal/server/catalog/catalogv1"
	"github.com/nuvola-labs/tine/internal/store"
)

// maxConcurrentMemberReads is for one object.
const maxConcurrentMemberReads = 16

// ErrNoBundleNumber says that a bundle has used all of its numbers, or that its slot is closed.
var ErrNoBundleNumber = errors.New("the bundle has no number left")

// StoreBundle writes packs, which must fit in one object, under the next number of the bundle id, and records that as
// their location. It runs on the leader.
func (m *Manager) StoreBundle(ctx context.Context, id pack.BundleID, packs []bundle.Pack) error {
	return m.commitBundle(ctx, id, func(number uint64) (*controlv1.BundleContent, error) {
		return m.putBundle(ctx, id, number, packs)
	})
}

// commitBundle opens a number of the bundle id, calls write once, and closes the number with the result.
// After an error the number may still be open, until the collector closes it.
func (m *Manager) commitBundle(
	ctx context.Context, id pack.BundleID, write func(number uint64) (*controlv1.BundleContent, error),
) error {
	m.bundleWrites.add(id, 1)
	defer m.bundleWrites.add(id, -1)
	begin := &catalogv1.Command_BeginBundle{BeginBundle: &catalogv1.BeginBundle{Bundle: contract.EncodeBundleID(id)}}
	result, err := m.config.Execute(ctx, &catalogv1.Command{Operation: begin})
	number, _ := result.(uint64)
	if err != nil || number == 0 {
		return cmp.Or(err, ErrNoBundleNumber)
	}
	content, writeErr := write(number)
	m.bundleWrites.recordSize(content.GetSize())
	failpoint.Reach("bundle-before-record")
	record := &catalogv1.RecordBundle{Bundle: contract.EncodeBundleID(id), Number: number, Content: content}
	_, err = m.config.Execute(ctx, &catalogv1.Command{Operation: &catalogv1.Command_RecordBundle{RecordBundle: record}})
	return cmp.Or(writeErr, err)
}

// writeCounts counts the running calls of commitBundle by bundle. The zero value is ready for concurrent use.
type writeCounts struct {
	mutex  sync.Mutex
	counts map[pack.BundleID]int
	// largestBytes is the size of the largest object that a call has written.
	largestBytes uint64
}

func (w *writeCounts) recordSize(byteCount uint64) {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	w.largestBytes = max(w.largestBytes, byteCount)
}

// GetLargestBundleBytes implements gc.Config.GetLargestBundleBytes.
func (m *Manager) GetLargestBundleBytes() uint64 {
	m.bundleWrites.mutex.Lock()
	defer m.bundleWrites.mutex.Unlock()
	return m.bundleWrites.largestBytes
}

func (w *writeCounts) add(id pack.BundleID, delta int) {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	if w.counts == nil {
		w.counts = map[pack.BundleID]int{}
	}
	w.counts[id] += delta
	if w.counts[id] == 0 {
		delete(w.counts, id)
	}
}

// IsWritingBundle reports whether this server may still record a number of the bundle id that is open now.
func (m *Manager) IsWritingBundle(id pack.BundleID) bool {
	m.bundleWrites.mutex.Lock()
	defer m.bundleWrites.mutex.Unlock()
	return m.bundleWrites.counts[id] > 0
}

// WriteBundle implements staging.Policy.
func (m *Manager) WriteBundle(
	ctx context.Context, request *controlv1.WriteBundleRequest,
) (*controlv1.BundleContent, error) {
	m.config.Store.SetStoreID(m.state.Load().cluster.GetStoreId())
	// The leader bounds these writes. They must not compete with the hosts for a share of a busy store, since each
	// spares it hundreds of requests.
	ctx = store.WithRemotePacing(ctx)
	if size := request.GetProbeBytes(); size > 0 {
		return &controlv1.BundleContent{}, m.putProbe(ctx, min(int(size), bundle.MaxSize), m.putAndConfirm)
	}
	packs, err := m.readMembers(ctx, request.GetPacks())
	if len(packs) == 0 {
		return nil, cmp.Or(err, errcode.InvalidArgument.Errorf("the bundle has no pack"))
	}
	return m.putBundle(ctx, contract.DecodeBundleID(request.GetBundle()), request.GetNumber(), packs)
}

// readMembers returns those of members that it could read, also with an error.
func (m *Manager) readMembers(ctx context.Context, members []*controlv1.Pack) ([]bundle.Pack, error) {
	// A server that is paused must not keep the other packs from the store.
	ctx, cancel := context.WithTimeout(ctx, requestTimeout)
	defer cancel()
	packs := make([]bundle.Pack, len(members))
	var reads errgroup.Group
	reads.SetLimit(maxConcurrentMemberReads)
	for index, member := range members {
		reads.Go(func() error {
			staged := &catalogv1.StagedPack{Id: member.GetId(), Size: member.GetSize(), Crc32C: member.GetCrc32C()}
			data, err := m.readFromServers(ctx, staged)
			if err == nil {
				packs[index] = bundle.Pack{ID: contract.DecodePackID(member.GetId()), Data: data}
			}
			return err
		})
	}
	err := reads.Wait()
	return slices.DeleteFunc(packs, func(member bundle.Pack) bool { return member.Data == nil }), err
}

// putBundle writes the object with number, which the leader has opened for this one call.
func (m *Manager) putBundle(
	ctx context.Context, id pack.BundleID, number uint64, packs []bundle.Pack,
) (*controlv1.BundleContent, error) {
	data, index, err := bundle.Encode(packs)
	if err != nil {
		return nil, err
	}
	failpoint.Reach("bundle-before-put")
	if err := m.putAndConfirm(ctx, id.GetKey(m.config.ClusterID, number), data); err != nil {
		return nil, err
	}
	failpoint.Reach("bundle-after-put")
	m.bundleCount.Add(1)
	content := &controlv1.BundleContent{Size: uint64(len(data))}
	for _, entry := range index {
		member := &controlv1.BundleMember{Id: contract.EncodePackID(entry.ID), Offset: entry.Offset}
		content.Members = append(content.Members, member)
	}
	return content, nil
}

// GetBundleCount returns the number of objects of bundles that this process has written.
func (m *Manager) GetBundleCount() uint64 { return m.bundleCount.Load() }
