package localdir

import (
	"errors"
	"os"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/nuvola-labs/tine/internal/linux/caller"
)

func TestScanReportsTrustedAttributes(t *testing.T) {
	t.Parallel()
	for path, name := range map[string]string{"empty": "trusted.overlay.whiteout", "link": "trusted.example"} {
		root, err := os.MkdirTemp("/dev/shm", "tine-scan-") // An overlay would hide one of the attributes.
		require.NoError(t, err)
		t.Cleanup(func() { require.NoError(t, os.RemoveAll(root)) })
		require.NoError(t, errors.Join(os.WriteFile(root+"/empty", nil, 0o600), os.Symlink("target", root+"/link"),
			unix.Lsetxattr(root+"/"+path, name, []byte("y"), 0)))
		scan, err := NewScan(root, caller.Identity{}, func(string, bool) bool { return false })
		require.NoError(t, err)
		_, err = scan.Root.List()
		scan.Close()
		require.NoError(t, err)
		require.Contains(t, strings.Join(scan.Losses.FormatWarnings(), "\n"), `"./`+path+`"`)
	}
}
