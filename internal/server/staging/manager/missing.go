package manager

import (
	"cmp"
	"context"
	"maps"
	"slices"
	"sync"
	"time"

	"github.com/nuvola-labs/tine/api/controlv1"
	"github.com/nuvola-labs/tine/internal/base/tick"
	"github.com/nuvola-labs/tine/internal/format/pack"
	"github.com/nuvola-labs/tine/internal/protocol/contract"
	"github.com/nuvola-labs/tine/internal/server/catalog"
	"github.com/nuvola-labs/tine/internal/server/catalog/catalogv1"
)

const (
	// hostSearchDuration is how long any host has to report a copy of a missing pack. It covers the host's search for
	// the new leader, and several of its polls.
	hostSearchDuration = 15 * time.Second
	// maxMissingPackCount is for one renewal.
	maxMissingPackCount = 256
	searchClockInterval = 500 * time.Millisecond
)

// missingPacks holds the leader's searches for the packs from before a recovery that no server has. Hosts may.
// A search has failed once both of these hold:
//
//  1. No host has reported a copy for hostSearchDuration.
//  2. The pack's writer has reported that it has none, has been removed, or has been silent for the grace window.
//
// So a writer that runs has unlimited time, whatever the number of its packs or the state of the servers.
type missingPacks struct {
	mutex sync.Mutex
	// clock is the time for which this process has led and has not been paused. The other times are readings of it.
	clock time.Duration
	// writers is nil unless this server leads.
	writers map[writerKey]*writerSearches
}

// writerKey has no hostID for a pack that release 0.3.0 has published. Every host with the name is asked for that.
type writerKey struct{ hostName, hostID string }

func getWriterKey(staged *catalogv1.StagedPack) writerKey {
	return writerKey{hostName: staged.GetHostName(), hostID: staged.GetHostId()}
}

type writerSearches struct {
	searches map[pack.ID]*hostSearch
	// heardAt is the time of the writer's last renewal that could report absent packs.
	heardAt time.Duration
}

type hostSearch struct {
	staged *catalogv1.StagedPack
	// extendedAt is the start of the search, or the last report of a copy.
	extendedAt time.Duration
	// missedAt is when the servers last lacked the pack.
	missedAt time.Duration
	// listedCount is the number of renewals that have listed the pack.
	listedCount int
	isAbsent    bool
}

// run allows searches until ctx ends. It counts intervals, so that a pause of this process is no host's silence.
func (p *missingPacks) run(ctx context.Context) {
	p.setWriters(map[writerKey]*writerSearches{})
	defer p.setWriters(nil)
	for tick.Sleep(ctx, searchClockInterval) {
		p.mutex.Lock()
		p.clock += searchClockInterval
		p.mutex.Unlock()
	}
}

func (p *missingPacks) setWriters(writers map[writerKey]*writerSearches) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.writers = writers
}

// askHosts starts or continues the search for staged, which the servers lack. It has no effect on a follower.
func (p *missingPacks) askHosts(staged *catalogv1.StagedPack) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if p.writers == nil {
		return
	}
	key := getWriterKey(staged)
	if p.writers[key] == nil {
		p.writers[key] = &writerSearches{searches: map[pack.ID]*hostSearch{}}
	}
	search := cmp.Or(p.findSearch(staged), &hostSearch{staged: staged, extendedAt: p.clock})
	search.missedAt = p.clock
	p.writers[key].searches[contract.DecodePackID(staged.GetId())] = search
}

// findSearch requires p.mutex.
func (p *missingPacks) findSearch(staged *catalogv1.StagedPack) *hostSearch {
	if writer := p.writers[getWriterKey(staged)]; writer != nil {
		return writer.searches[contract.DecodePackID(staged.GetId())]
	}
	return nil
}

// hasFailed reports whether the search for staged has failed, if its writer may be silent for maxSilence.
func (p *missingPacks) hasFailed(staged *catalogv1.StagedPack, isWriterRemoved bool, maxSilence time.Duration) bool {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	search := p.findSearch(staged)
	if search == nil || p.clock-search.extendedAt <= hostSearchDuration {
		return false
	}
	silence := p.clock - max(search.extendedAt, p.writers[getWriterKey(staged)].heardAt)
	return search.isAbsent || isWriterRemoved || silence > max(maxSilence, hostSearchDuration)
}

// recordCopy notes that some host has a copy of staged, and reports whether the servers have recently lacked it.
func (p *missingPacks) recordCopy(staged *catalogv1.StagedPack) (isMissing bool) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	search := p.findSearch(staged)
	if search == nil {
		return false
	}
	search.extendedAt = p.clock
	return p.clock-search.missedAt <= hostSearchDuration
}

// recordRenewal notes the packs of which the writer key has no copy.
func (p *missingPacks) recordRenewal(key writerKey, absentIDs []*controlv1.PackID) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	writer := p.writers[key]
	if writer == nil {
		return
	}
	writer.heardAt = p.clock
	for _, id := range absentIDs {
		if search := writer.searches[contract.DecodePackID(id)]; search != nil {
			search.isAbsent = true
		}
	}
}

// selectPacks returns up to limit of the packs of the writer key that the servers have recently lacked, and that the
// fewest renewals have listed.
func (p *missingPacks) selectPacks(key writerKey, limit int) (packs []*catalogv1.StagedPack) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if p.writers[key] == nil {
		return nil
	}
	searches := slices.DeleteFunc(slices.Collect(maps.Values(p.writers[key].searches)), func(search *hostSearch) bool {
		return p.clock-search.missedAt > hostSearchDuration
	})
	slices.SortFunc(searches, func(a, b *hostSearch) int { return cmp.Compare(a.listedCount, b.listedCount) })
	for _, search := range searches[:min(len(searches), limit)] {
		search.listedCount++
		packs = append(packs, search.staged)
	}
	return packs
}

// endSearch follows a read of staged from a server or the store.
func (p *missingPacks) endSearch(staged *catalogv1.StagedPack) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if writer := p.writers[getWriterKey(staged)]; writer != nil {
		delete(writer.searches, contract.DecodePackID(staged.GetId()))
	}
}

// ListMissingPacks records the reports of a renewal by hostName, and returns the packs that the host should stage
// again.
func (m *Manager) ListMissingPacks(request *controlv1.RenewRequest, hostName string) (packs []*controlv1.Pack) {
	key := writerKey{hostName: hostName, hostID: request.GetHostId()}
	if request.GetReportsAbsentPacks() {
		m.missing.recordRenewal(key, request.GetAbsentPacks())
	}
	selected := m.missing.selectPacks(key, maxMissingPackCount)
	nameKey := writerKey{hostName: hostName}
	selected = append(selected, m.missing.selectPacks(nameKey, maxMissingPackCount-len(selected))...)
	for _, staged := range selected {
		if m.hasCopy(staged) {
			m.missing.endSearch(staged)
			continue
		}
		packs = append(packs,
			&controlv1.Pack{Id: staged.GetId(), Size: staged.GetSize(), Crc32C: new(staged.GetCrc32C())})
	}
	return packs
}

// hasSearchFailed reports whether no host is expected to stage the missing pack staged again.
func (m *Manager) hasSearchFailed(staged *catalogv1.StagedPack) (bool, error) {
	var isWriterRemoved bool
	err := m.readCatalog(func(reader *catalog.Reader, _ uint64) (err error) {
		isWriterRemoved, err = reader.IsWriterRemoved(staged)
		return err
	})
	return err == nil && m.missing.hasFailed(staged, isWriterRemoved, m.config.Grace), err
}
