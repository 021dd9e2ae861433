package requestlog

import (
	"fmt"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestNewestIDsSurviveReopening(t *testing.T) {
	path := filepath.Join(t.TempDir(), "requests")
	log, err := Open(path)
	require.NoError(t, err)
	ids := make([]string, Capacity+2)
	for index := range ids {
		ids[index] = fmt.Sprint("id", index)
	}
	require.NoError(t, log.Add(ids...))
	log.Remove("id7")
	require.NoError(t, log.Close())

	log, err = Open(path)
	require.NoError(t, err)
	defer func() { _ = log.Close() }()
	require.NoError(t, log.Add("newest"))
	for id, expected := range map[string]bool{"id1": false, "id2": false, "id3": true, "id7": false, ids[Capacity+1]: true, "newest": true} {
		require.Equal(t, expected, log.Contains(id), id)
	}
}
