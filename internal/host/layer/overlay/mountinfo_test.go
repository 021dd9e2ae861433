package overlay

import (
	"fmt"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

func FuzzParseMountinfo(f *testing.F) {
	f.Add("/mount point")
	f.Add("/a - overlay tine:other \\040\n")
	escaper := strings.NewReplacer(" ", `\040`, "\t", `\011`, "\n", `\012`, `\`, `\134`)
	f.Fuzz(func(t *testing.T, path string) {
		parseMountinfo(nil, path)
		text := fmt.Sprintf("20 1 8:0 / / rw - ext4 /dev/sda rw\n"+
			"36 20 0:44 /sub %s rw,nosuid shared:1 - overlay tine:id "+
			"rw,upperdir=/owner-x/upper,workdir=/proc/self/fd/3/owner-7-9/proc/self/fd/4/work,xino=on\n",
			escaper.Replace(path))
		require.Equal(t, []mountRecord{{nil, 36, "/sub", path, Name{"tine:id", "7-9"}, false}},
			parseMountinfo(nil, text))
	})
}
