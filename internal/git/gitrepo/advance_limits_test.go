package gitrepo_test

import (
	"encoding/binary"
	"fmt"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/nuvola-labs/tine/internal/base/errcode"
	"github.com/nuvola-labs/tine/internal/git/gitindex"
	"github.com/nuvola-labs/tine/internal/git/gitrepo"
	"github.com/nuvola-labs/tine/internal/git/gittest"
	"github.com/nuvola-labs/tine/internal/snapshot"
	"github.com/nuvola-labs/tine/internal/snapshot/snapshottest"
)

// encodeIndex returns an index of version 4, with no checksum, whose paths are prefix and five digits.
func encodeIndex(prefix string, entryCount int) string {
	data := binary.BigEndian.AppendUint32([]byte("DIRC\x00\x00\x00\x04"), uint32(entryCount))
	for index := range entryCount {
		data = binary.BigEndian.AppendUint32(append(data, make([]byte, 24)...), gitindex.ModeFile)
		data = binary.BigEndian.AppendUint16(append(data, make([]byte, 32)...), uint16(min(len(prefix)+5, 0xfff)))
		if index == 0 {
			data = fmt.Appendf(data, "\x00%s%05d\x00", prefix, index)
		} else {
			data = fmt.Appendf(data, "\x05%05d\x00", index)
		}
	}
	return string(data) + strings.Repeat("\x00", 20)
}

func TestAdvanceBoundsTheExpandedSizeOfAJobsFiles(t *testing.T) {
	trunk := newTrunk(t, gittest.Shell{}, "")
	trunk.importRevision(trunk.commit("echo 1 >file"), false)
	imported := *trunk.request.Head
	trunk.importRevision(trunk.commit("echo 2 >file"), false)
	advance := func(path, content string) error {
		edits := snapshottest.Files{path: snapshottest.NewFile(content)}.GetEdits()
		checkout, err := snapshot.Build(t.Context(), trunk.request.Reader, edits,
			snapshot.BuildConfig{Head: &imported, Packs: trunk.packs.GetWriterConfig()})
		require.NoError(t, err)
		_, err = gitrepo.PrepareAdvance(t.Context(), gitrepo.AdvanceRequest{
			Reader: trunk.request.Reader, Checkout: checkout.Root, Target: *trunk.request.Head, Force: true,
			ReportActivity: func() {},
		})
		return err
	}
	require.NoError(t, advance(".git/index", encodeIndex(strings.Repeat("z", 200), 1000)))
	for name, index := range map[string]string{
		"more than the scanner's limit": encodeIndex(strings.Repeat("z", 1e6), 200),
		"long removed paths":            encodeIndex(strings.Repeat("z", 1e6), 60),
		"many removed directories":      encodeIndex(strings.Repeat("z/", 20000), 1),
	} {
		require.ErrorIs(t, advance(".git/index", index), errcode.LimitExceeded, name)
	}
	config := "[" + strings.Repeat("s", 500) + "]\n" + strings.Repeat("a\n", 50000)
	require.ErrorIs(t, advance(".git/config", config), errcode.LimitExceeded)
}
