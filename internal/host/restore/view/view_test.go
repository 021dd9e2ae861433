package view

import (
	"io/fs"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/nuvola-labs/tine/internal/base/errcode"
	"github.com/nuvola-labs/tine/internal/format/tree"
)

func newTestView(id ID) *View {
	return &View{
		ID: id, Grafts: []Graft{{Path: "a/\xff", Entry: tree.Entry{Type: tree.Directory, Ref: tree.EmptyDirectory}}},
		StoredTimes: []tree.Timestamp{{Seconds: -5}, {Seconds: 7, Nanoseconds: 1}}, Start: time.Unix(1e9, 0),
		Offsets: []time.Duration{10, 20}, KeptPatterns: []string{"*.o"}, KeptBefore: tree.Timestamp{Seconds: 1},
	}
}

func TestViewsSurviveARestartAndTranslateBothWays(t *testing.T) {
	store := Store{Directory: t.TempDir() + "/views"}
	set, err := store.OpenSet("mount")
	require.NoError(t, err)
	added := newTestView(set.NewID())
	require.NoError(t, set.Add(added))
	set, err = store.OpenSet("mount")
	require.NoError(t, err)
	require.Equal(t, []*View{added}, set.listViews())

	for _, stored := range added.StoredTimes {
		live := added.GetLiveTime(&tree.Entry{Name: "a.c", Type: tree.File, ModTime: stored})
		require.EqualValues(t, 1e9, live.Seconds)
		require.Equal(t, stored, set.GetStoredTime(live))
		live.Nanoseconds++
		require.Equal(t, live, set.GetStoredTime(live))
	}
	require.EqualValues(
		t,
		-5,
		added.GetLiveTime(&tree.Entry{Name: "a.o", Type: tree.File, ModTime: added.StoredTimes[0]}).Seconds,
	)
	require.Equal(t, added.GetEnd().Add(1), set.FindFreeStart(added.Start.Add(-5), 5))
	require.Equal(t, added.Start.Add(-5), set.FindFreeStart(added.Start.Add(-5), 4))
	prefix := "/" + added.ID.GetDirectoryName() + "/"
	require.Equal(t, "/a/\xff", set.ResolveRedirect(prefix+GetGraftName(0)))
	require.Equal(t, "/a/\xff/b/c", set.ResolveRedirect(prefix+GetGraftName(0)+"/b/c"))
	for _, redirect := range []string{"", "name", "/a/b/c", prefix + GetGraftName(1)} {
		require.Equal(t, redirect, set.ResolveRedirect(redirect))
	}

	other, err := store.OpenSet("other")
	require.NoError(t, err)
	require.Empty(t, other.listViews())
	require.NoError(t, store.DeleteSet("mount"))
	_, err = store.Load(added.ID)
	require.ErrorIs(t, err, fs.ErrNotExist)
}

func TestViewOfFormatVersion1HasUniformOffsets(t *testing.T) {
	decoded, err := decodeView(ID{}, []byte(`{"version":1,"base":"AAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAA=",
		"stored_times":[[3,0],[4,0]],"start":7000000001,"step":10}`))
	require.NoError(t, err)
	require.Equal(t, tree.Timestamp{Seconds: 4}, decoded.getStoredTime(tree.Timestamp{Seconds: 7, Nanoseconds: 21}))
}

func TestLaterFormatVersionIsRejected(t *testing.T) {
	_, err := decodeView(ID{}, []byte(`{"version":3}`))
	require.ErrorIs(t, err, errcode.Unsupported)
}

func FuzzDecodeView(f *testing.F) {
	data, err := encodeView(newTestView(ID{}))
	require.NoError(f, err)
	f.Add(data)
	f.Fuzz(func(t *testing.T, data []byte) {
		if decoded, err := decodeView(ID{}, data); err == nil {
			require.Equal(t, decoded.GetResidueTime(), decoded.getStoredTime(decoded.GetResidueTime()))
		}
	})
}
