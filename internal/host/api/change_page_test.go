package api

import (
	"math"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/nuvola-labs/tine/internal/snapshot"
)

func FuzzParseChangePage(f *testing.F) {
	f.Add(uint32(0), changeToken{NewSequence: 1}.formatAfter([]snapshot.PathChange{{Path: "a/\xff"}}))
	f.Add(uint32(math.MaxUint32), changeToken{}.formatAfter([]snapshot.PathChange{{Path: ""}}))
	f.Fuzz(func(t *testing.T, size uint32, text string) {
		page, token, err := parseChangePage(size, text)
		require.True(t, page.Limit > 0 && page.Limit <= maxChangePageSize)
		if err != nil || token == nil {
			return
		}
		again, _, err := parseChangePage(size, token.formatAfter([]snapshot.PathChange{{Path: *page.After}}))
		require.NoError(t, err)
		require.Equal(t, page, again)
	})
}
