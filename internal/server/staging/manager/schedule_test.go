package manager

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/nuvola-labs/tine/internal/format/pack"
	"github.com/nuvola-labs/tine/internal/protocol/contract"
	"github.com/nuvola-labs/tine/internal/protocol/staging"
	"github.com/nuvola-labs/tine/internal/server/catalog/catalogv1"
)

func TestBacklogDefersOnlyRoutinePacks(t *testing.T) {
	const packIndex = 100
	cases := map[string]struct {
		age, reportAge                                      time.Duration
		registryIndex, retireIndex, awaitedIndex, usedBytes uint64
		isOverdue                                           bool
	}{
		"routine":              {age: backlogOverdueAge - 1},
		"at the bound":         {age: backlogOverdueAge, isOverdue: true},
		"after the backlog":    {age: overdueAge, reportAge: backlogReportValidity, isOverdue: true},
		"recent":               {age: overdueAge - 1, reportAge: backlogReportValidity},
		"needed by a repair":   {age: overdueAge, registryIndex: packIndex + 1, isOverdue: true},
		"needed by a removal":  {age: overdueAge, retireIndex: packIndex + 1, isOverdue: true},
		"needed by a backup":   {age: overdueAge, awaitedIndex: packIndex, isOverdue: true},
		"published after them": {age: overdueAge, registryIndex: 97, retireIndex: 98, awaitedIndex: 99},
		"3/4 of the file used": {age: overdueAge, usedBytes: 768 << 20, isOverdue: true},
	}
	for name, testCase := range cases {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				m := &Manager{waiters: newWaiters()}
				m.service = staging.NewService(nil, m)
				m.backlogReportedAt.Store(new(time.Now().Add(-testCase.reportAge)))
				servers := []*catalogv1.StagingRegistration{
					{Incarnation: 1, CapacityBytes: 1 << 30},
					{Incarnation: 2, CapacityBytes: 1 << 30, RetireIndex: testCase.retireIndex},
				}
				m.state.Store(&catalogState{
					cluster:  &catalogv1.Cluster{StagedPackBytes: testCase.usedBytes},
					registry: &catalogv1.StagingRegistry{Index: testCase.registryIndex, Servers: servers},
				})
				m.waiters.markIndexAwaited(testCase.awaitedIndex)
				staged := &catalogv1.StagedPack{Index: packIndex, StagedAt: time.Now().Add(-testCase.age).UnixNano()}
				require.Equal(t, testCase.isOverdue, m.getSchedule().isOverdue(staged))
			})
		})
	}
}

func TestBundledPackIsNotFetchedWhileOlderOnesAreBeingStored(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		m := &Manager{waiters: newWaiters()}
		m.service = staging.NewService(nil, m)
		servers := []*catalogv1.StagingRegistration{{Incarnation: 1, CapacityBytes: 1 << 30}}
		m.state.Store(&catalogState{registry: &catalogv1.StagingRegistry{Servers: servers}, advancedAt: time.Now()})
		isOverdue := func(id pack.ID) bool {
			return m.getSchedule().isOverdue(&catalogv1.StagedPack{
				Id: contract.EncodePackID(id), Index: 1, StagedAt: time.Now().Add(-bundledOverdueAge).UnixNano(),
			})
		}
		bundled := pack.NewBundledID(1, 1, 1, pack.BundleID{Slot: 1})
		require.False(t, isOverdue(bundled))
		require.True(t, isOverdue(pack.ID{Workspace: 1}))
		time.Sleep(overdueAge)
		require.True(t, isOverdue(bundled))
	})
}
