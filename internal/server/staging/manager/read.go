package manager

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"time"

	"github.com/nuvola-labs/tine/internal/base/errcode"
	"github.com/nuvola-labs/tine/internal/format/pack"
	"github.com/nuvola-labs/tine/internal/protocol/contract"
	"github.com/nuvola-labs/tine/internal/server/catalog"
	"github.com/nuvola-labs/tine/internal/server/catalog/catalogv1"
	"github.com/nuvola-labs/tine/internal/store"
	"github.com/nuvola-labs/tine/internal/store/packstore"
)

// fallbackReadTimeout bounds a read from the store while some server could not be asked.
const fallbackReadTimeout = 3 * time.Second

// ReadPack is store.Store's Get for a registered pack, wherever that is. Any other pack is errcode.NotFound, since the
// collector may delete its keys.
func (m *Manager) ReadPack(ctx context.Context, id pack.ID, offset, length int64) ([]byte, error) {
	var row *catalogv1.Pack
	var staged *catalogv1.StagedPack
	err := m.readCatalog(func(reader *catalog.Reader, _ uint64) (err error) {
		row, err = reader.GetPack(id)
		if row.GetStagedIndex() != 0 {
			staged, _, err = reader.FindUnstoredPack(id)
		}
		return err
	})
	switch {
	case err != nil:
		return nil, err
	case row == nil:
		return nil, errcode.NotFound.Errorf("pack %s is not registered in the catalog", id)
	case staged == nil:
		return m.readStored(ctx, id, row, offset, length)
	}
	data, err := m.readStaged(ctx, staged)
	if err != nil {
		// Only searchInherited may conclude that a staged pack is gone.
		return nil, errcode.Unavailable.Errorf("read the staged pack %s: %s", id, err.Error())
	}
	size := int64(len(data))
	return data[min(offset, size):min(offset+length, size)], nil
}

// readStored is ReadPack for a pack whose row was not staged.
func (m *Manager) readStored(
	ctx context.Context, id pack.ID, row *catalogv1.Pack, offset, length int64,
) ([]byte, error) {
	key, packOffset := catalog.LocatePack(m.config.ClusterID, id, row)
	if row.GetBundleNumber() == 0 {
		return m.config.Store.Get(ctx, key, offset, length)
	}
	length = store.ClampLength(int64(row.GetSize()), offset, length)
	if length == 0 {
		return []byte{}, nil
	}
	data, err := m.config.Store.Get(ctx, key, packOffset+offset, length)
	if errcode.Classify(err) != errcode.NotFound {
		return data, err
	}
	// A compaction may have moved the pack since the row was read.
	latest, readErr := m.getPackRow(id)
	if latest != nil && latest.GetBundleNumber() != row.GetBundleNumber() {
		return m.readStored(ctx, id, latest, offset, length)
	}
	return nil, cmp.Or(readErr, err)
}

func (m *Manager) getPackRow(id pack.ID) (row *catalogv1.Pack, err error) {
	err = m.readCatalog(func(reader *catalog.Reader, _ uint64) (err error) {
		row, err = reader.GetPack(id)
		return err
	})
	return row, err
}

// readFromServers prefers this server's copy.
func (m *Manager) readFromServers(ctx context.Context, staged *catalogv1.StagedPack) ([]byte, error) {
	id := contract.DecodePackID(staged.GetId())
	if m.log != nil {
		if data, err := m.log.Read(id); err == nil && isExpectedContent(staged, data) {
			return data, nil
		}
	}
	data, err := m.peers.Get(ctx, id)
	if err == nil && !isExpectedContent(staged, data) {
		return nil, errcode.Corrupt.Errorf("a server's copy of the staged pack %s does not match its checksum", id)
	}
	return data, err
}

// readStaged asks the servers before the store: a pack leaves them only once the store has it.
func (m *Manager) readStaged(ctx context.Context, staged *catalogv1.StagedPack) ([]byte, error) {
	data, err := m.readFromServers(ctx, staged)
	if err == nil {
		return data, nil
	}
	return m.fallBackToStore(ctx, staged, err)
}

// fallBackToStore is readFromStore after readFromServers has failed with serverErr.
func (m *Manager) fallBackToStore(ctx context.Context, staged *catalogv1.StagedPack, serverErr error) ([]byte, error) {
	if errors.Is(serverErr, errcode.Unavailable) && len(m.ListMemberNames()) > 1 {
		// A server that is still starting may have the pack, and a failed store must not delay the next try.
		var cancel context.CancelFunc
		ctx, cancel = context.WithTimeout(ctx, fallbackReadTimeout)
		defer cancel()
	}
	return m.readFromStore(ctx, staged, false)
}

// readFromStore returns errcode.NotFound only if the verified store has no key of the pack. A key that it finds may be
// that of a PUT in doubt, which can still be lost, so the result is only a source for a flush.
// isLikelyOnly is that of packstore.Scope.
func (m *Manager) readFromStore(ctx context.Context, staged *catalogv1.StagedPack, isLikelyOnly bool) ([]byte, error) {
	id := contract.DecodePackID(staged.GetId())
	scope := packstore.Scope{IsLikelyOnly: isLikelyOnly}
	err := m.readCatalog(func(reader *catalog.Reader, _ uint64) (err error) {
		cluster, _ := reader.GetCluster() // The next query returns this error too.
		if scope.FlushBases, err = listUsedBases(reader, cluster, id); err == nil {
			m.config.Store.SetStoreID(cluster.GetStoreId())
		}
		return err
	})
	if err != nil {
		return nil, err
	}
	// A miss takes many requests. Under a timeout for all of them, concurrent searches would all fail and start again.
	ctx, cancel := withIdleTimeout(ctx, requestTimeout)
	defer cancel()
	var data []byte
	err = store.FindGoodCopy(ctx, func(ctx context.Context) (err error) {
		data, err = m.packs.GetInScope(ctx, id, 0, int64(staged.GetSize()), scope)
		if err == nil && !isExpectedContent(staged, data) {
			return errcode.Corrupt.Errorf("the store's copy of the staged pack %s does not match its checksum", id)
		}
		return err
	})
	if err != nil {
		return nil, err
	}
	return data, nil
}

// listUsedBases returns the flush bases of cluster, without the last if this catalog has taken no number for the pack
// id or for its bundle. Each number is committed before its PUT.
func listUsedBases(reader *catalog.Reader, cluster *catalogv1.Cluster, id pack.ID) ([]uint64, error) {
	var lastNumber uint64
	if bundleID, hasBundle := id.GetBundle(); hasBundle {
		row, _ := reader.GetBundle(bundleID) // The next query returns this error too.
		lastNumber = row.GetLastNumber()
	}
	row, err := reader.GetKeptPack(id)
	for _, number := range row.GetFlushNumbers() {
		lastNumber = max(lastNumber, number)
	}
	bases := slices.Sorted(slices.Values(cluster.GetFlushBases()))
	if len(bases) > 0 && reader.IsInheritedNumber(lastNumber) {
		bases = bases[:len(bases)-1]
	}
	return bases, err
}

// withIdleTimeout returns a context that ends once the store has served none of its requests for timeout.
func withIdleTimeout(parent context.Context, timeout time.Duration) (context.Context, context.CancelFunc) {
	ctx, cancel := context.WithCancel(parent)
	timer := time.AfterFunc(timeout, cancel)
	ctx = store.WithTrace(ctx, func(event store.Event) {
		if event == store.EventServed {
			timer.Reset(timeout)
		}
	})
	return ctx, func() {
		timer.Stop()
		cancel()
	}
}

func isExpectedContent(staged *catalogv1.StagedPack, data []byte) bool {
	return uint64(len(data)) == staged.GetSize() && pack.ComputeChecksum(data) == staged.GetCrc32C()
}
