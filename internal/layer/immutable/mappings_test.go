package immutable

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"
)

func FuzzParseMaps(f *testing.F) {
	f.Add("7f00-7f10 rw-p 00000000 00:2c 18 /mount/private\n7f10-7f20 r--s 00000000 00:2c 19 /mount/read-only\n")
	f.Add("7f00 rw-s")
	f.Fuzz(func(t *testing.T, text string) {
		found := newMappings()
		found.parseMaps(text + "\n7f20-7f30 rw-s 00001000 103:2c 4611686018427387921    /mount/db shm (deleted)\n")
		require.True(t, found.ids[fileID{unix.Mkdev(0x103, 0x2c), 4611686018427387921}])
		require.True(t, found.names["db shm"])
		require.LessOrEqual(t, len(found.ids), 1+strings.Count(text, "s"))
	})
}
