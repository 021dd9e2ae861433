package manager

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/nuvola-labs/tine/api/controlv1"
	"github.com/nuvola-labs/tine/internal/server/catalog/catalogv1"
)

const testGrace = 2 * time.Minute

func newMissingPack(hostID string, nonce uint64) *catalogv1.StagedPack {
	return &catalogv1.StagedPack{Id: &controlv1.PackID{Nonce: nonce}, HostName: "fleet", HostId: hostID}
}

// startSearches returns a leader that lacks packs.
func startSearches(t *testing.T, packs ...*catalogv1.StagedPack) *Manager {
	m := &Manager{}
	go m.missing.run(t.Context())
	synctest.Wait()
	for _, staged := range packs {
		m.missing.askHosts(staged)
	}
	return m
}

func TestSearchFailsOnlyOnceTheWriterIsNotExpectedToAnswer(t *testing.T) {
	staged := newMissingPack("writer", 1)
	absent := []*controlv1.PackID{staged.GetId()}
	cases := map[string]struct {
		renewal            *controlv1.RenewRequest
		isRemoved, hasCopy bool
		// expectedDelay is 0 for a search that never fails.
		expectedDelay time.Duration
	}{
		"the writer is slow": {renewal: &controlv1.RenewRequest{HostId: "writer", ReportsAbsentPacks: true}},
		"the writer has no copy": {
			renewal:       &controlv1.RenewRequest{HostId: "writer", ReportsAbsentPacks: true, AbsentPacks: absent},
			expectedDelay: hostSearchDuration,
		},
		"only another host has a copy": {
			renewal: &controlv1.RenewRequest{HostId: "writer", ReportsAbsentPacks: true, AbsentPacks: absent},
			hasCopy: true,
		},
		"a host with the same certificate has no copy": {
			renewal:       &controlv1.RenewRequest{HostId: "other", ReportsAbsentPacks: true, AbsentPacks: absent},
			expectedDelay: testGrace,
		},
		"the writer cannot answer": {renewal: &controlv1.RenewRequest{HostId: "writer"}, expectedDelay: testGrace},
		"the writer is silent":     {expectedDelay: testGrace},
		"the writer is removed":    {isRemoved: true, expectedDelay: hostSearchDuration},
	}
	for name, testCase := range cases {
		synctest.Test(t, func(t *testing.T) {
			m := startSearches(t, staged)
			var delay time.Duration
			for elapsed := time.Second; elapsed < 3*testGrace && delay == 0; elapsed += time.Second {
				time.Sleep(time.Second)
				m.missing.askHosts(staged)
				m.ListMissingPacks(testCase.renewal, "fleet")
				if testCase.hasCopy {
					require.True(t, m.missing.recordCopy(staged))
				}
				if m.missing.hasFailed(staged, testCase.isRemoved, testGrace) {
					delay = elapsed
				}
			}
			require.InDelta(t, testCase.expectedDelay.Seconds(), delay.Seconds(), 2, name)
		})
	}
}

func TestRenewalsListEachMissingPackOfTheirHostInTurn(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const renewalCount = 8
		var packs []*catalogv1.StagedPack
		for nonce := range uint64(2 * renewalCount * maxMissingPackCount) {
			packs = append(packs, newMissingPack([]string{"first", "second"}[nonce%2], nonce))
		}
		m := startSearches(t, packs...)
		isListed := map[uint64]bool{}
		for range renewalCount {
			for _, listed := range m.ListMissingPacks(&controlv1.RenewRequest{HostId: "first"}, "fleet") {
				require.Zero(t, listed.GetId().GetNonce()%2, "the list has a pack of another host")
				isListed[listed.GetId().GetNonce()] = true
			}
		}
		require.Len(t, isListed, len(packs)/2)
		for _, staged := range packs {
			m.missing.endSearch(staged)
		}
		require.Empty(t, m.ListMissingPacks(&controlv1.RenewRequest{HostId: "first"}, "fleet"))
	})
}

func TestPackWithoutAHostIDIsListedForItsCertificateName(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		m := startSearches(t, newMissingPack("", 1))
		require.Len(t, m.ListMissingPacks(&controlv1.RenewRequest{HostId: "any"}, "fleet"), 1)
		require.Empty(t, m.ListMissingPacks(&controlv1.RenewRequest{HostId: "any"}, "other"))
	})
}
