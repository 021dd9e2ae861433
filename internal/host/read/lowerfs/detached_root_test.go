package lowerfs

import (
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestSharedDirectoryIsNotReportedAsPartOfADetachedSnapshot(t *testing.T) {
	var lastReported atomic.Pointer[Directory]
	m, source, first := startWithFiles(t, generateFiles(3, "top/kept/inner"), Config{
		Observer: nopObserver{}, MaxIdleSnapshots: 4,
		ObserveAccess: func(access Access) { lastReported.Store(access.Directory) },
	})
	second := commitVersion(t, &source.Packs, first, 2)
	firstLower := m.attachSnapshot(first)
	readFile(t, firstLower+"/top/kept/inner/00000")
	require.Equal(t, first.Ref, lastReported.Load().GetRoot().Entry.Ref)
	require.NoError(t, m.Detach(firstLower))
	require.False(t, lastReported.Load().IsRootInUse())

	readFile(t, m.fork(second)+"/top/kept/inner/00001")
	require.Equal(t, "top/kept/inner", lastReported.Load().GetPath())
	require.Equal(t, second.Ref, lastReported.Load().GetRoot().Entry.Ref)
	require.True(t, lastReported.Load().IsRootInUse())
}
