package mounttable

import (
	"strings"
	"testing"

	"github.com/moby/sys/mountinfo"
	"github.com/stretchr/testify/require"
)

func parseExample(t *testing.T) Table {
	table, err := mountinfo.GetMountsFromReader(strings.NewReader(`1 1 8:0 / / rw - ext4 disk rw
2 1 0:2 / /job/hidden rw - tmpfs hidden rw
4 3 0:4 / /job rw - overlay top rw
3 1 0:3 / /job rw - tmpfs bottom rw
5 4 0:5 / /job/cache rw - tmpfs cache rw
6 1 0:4 /src /bind rw - overlay top rw
`), nil)
	require.NoError(t, err)
	return table
}

func TestFindVisibleSkipsHiddenMounts(t *testing.T) {
	t.Parallel()
	table := parseExample(t)
	for path, expectedID := range map[string]int{
		"/": 1, "/jobs": 1, "/job": 4, "/job/hidden/file": 4, "/job/cache/file": 5,
	} {
		require.Equal(t, expectedID, table.FindVisible(path).ID, path)
	}
	require.Nil(t, table[1:].FindVisible("/other"))
	require.Equal(t, map[string]Location{"cache": {0, 5, "/"}}, table.ListSubmounts("/job"))
}

func TestLocationHasAPathInEachMount(t *testing.T) {
	t.Parallel()
	table := parseExample(t)
	require.Equal(t, []string{"/job/src/a", "/bind/a"}, table.ListPaths(GetLocation(table.FindByID(6), "/bind/a")))
	require.Equal(t, 1, table.FindBeneath(table.FindByID(4)).ID)
}
