package manager

import (
	"sync"
	"time"

	"github.com/nuvola-labs/tine/api/controlv1"
	"github.com/nuvola-labs/tine/internal/format/pack"
	"github.com/nuvola-labs/tine/internal/protocol/contract"
	"github.com/nuvola-labs/tine/internal/server/catalog/catalogv1"
)

const (
	// hostSearchDuration is how long a missing pack's host has to stage it again. It covers the host's search for the
	// new leader, and several renewals.
	hostSearchDuration = 15 * time.Second
	// maxMissingPackCount is for one renewal.
	maxMissingPackCount = 256
)

// missingPacks holds the staged packs from before a recovery that no server has. Their hosts' caches may.
type missingPacks struct {
	mutex sync.Mutex
	// searches is keyed by host name, and then by the id of the staged pack.
	searches map[string]map[pack.ID]hostSearch
}

type hostSearch struct {
	pack      *controlv1.Pack
	startedAt time.Time
	// missedAt is when the servers last lacked the pack.
	missedAt time.Time
}

// askHost starts the search for staged unless that has begun, and reports whether it has timed out.
func (p *missingPacks) askHost(staged *catalogv1.StagedPack) (hasTimedOut bool) {
	id := contract.DecodePackID(staged.GetId())
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if p.searches == nil {
		p.searches = map[string]map[pack.ID]hostSearch{}
	}
	if p.searches[staged.GetHostName()] == nil {
		p.searches[staged.GetHostName()] = map[pack.ID]hostSearch{}
	}
	search, isStarted := p.searches[staged.GetHostName()][id]
	if !isStarted {
		search = hostSearch{pack: &controlv1.Pack{Id: staged.GetId(), Size: staged.GetSize()}, startedAt: time.Now()}
	}
	search.missedAt = time.Now()
	p.searches[staged.GetHostName()][id] = search
	return time.Since(search.startedAt) > hostSearchDuration
}

// isMissing reports whether the servers have recently looked for staged in vain.
func (p *missingPacks) isMissing(staged *catalogv1.StagedPack) bool {
	id := contract.DecodePackID(staged.GetId())
	p.mutex.Lock()
	defer p.mutex.Unlock()
	return time.Since(p.searches[staged.GetHostName()][id].missedAt) <= hostSearchDuration
}

// ListMissingPacks returns the packs that the hosts with the certificate hostName should stage again.
func (m *Manager) ListMissingPacks(hostName string) (packs []*controlv1.Pack) {
	m.missing.mutex.Lock()
	defer m.missing.mutex.Unlock()
	for _, search := range m.missing.searches[hostName] {
		if time.Since(search.missedAt) <= hostSearchDuration && len(packs) < maxMissingPackCount {
			packs = append(packs, search.pack)
		}
	}
	return packs
}
