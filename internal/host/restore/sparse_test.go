package restore

import (
	"math/rand/v2"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"
)

func TestRestoredFileKeepsItsSmallHoles(t *testing.T) {
	t.Parallel()
	const message = "the restore has filled the holes"
	const blockCount = 8
	const strideBytes = 1 << 20
	data := strings.Repeat(strings.Repeat("x", blockBytes)+string(make([]byte, strideBytes-blockBytes)), blockCount)
	f := newFixture(t, files{}, files{"sparse": newFile(data)})
	require.NoError(t, f.restore())
	f.requireContents(f.config.To)
	var status unix.Stat_t
	require.NoError(t, unix.Stat(f.path+"/sparse", &status))
	require.LessOrEqual(t, status.Blocks*sectorBytes, int64(2*blockCount*blockBytes), message)
}

func TestRestoredFileHasItsBytesWhereverItsZerosAre(t *testing.T) {
	t.Parallel()
	random := rand.New(rand.NewPCG(1, 2))
	target := files{}
	for _, name := range strings.Split("abcdefgh", "") {
		var data []byte
		for range 1 + random.IntN(200) {
			length := random.IntN(3 * blockBytes)
			data = append(data, strings.Repeat(string(rune(random.IntN(2))), length)...)
		}
		target[name] = newFile(string(data))
	}
	f := newFixture(t, files{}, target)
	require.NoError(t, f.restore())
	f.requireContents(f.config.To)
}
