package traffic

import (
	"encoding/binary"
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
)

const (
	// The trunk is small, so that every checkpoint can be read back whole.
	trunkFileCount = 20
	// These further files make its root large enough to be stored as a delta.
	rootFileCount = 4
	// The bulk tree is for cold reads. It is larger than a read-ahead window, so those go to peers and the store.
	bulkFileCount     = 3000
	filesPerDirectory = 50
	// dependencyPath gets one of a few large contents, which hosts deduplicate between workspaces.
	dependencyPath  = "directory0/dependency"
	dependencyCount = 3
	dependencyBytes = 1100 << 10
)

func getTrunkPath(index int) string { return fmt.Sprintf("directory%d/file%d", index%4, index) }

func getRootPath(index int) string { return fmt.Sprintf("file%d", index) }

func getBulkPath(index int) string {
	return fmt.Sprintf("package%d/file%d", index/filesPerDirectory, index)
}

func generateBytes(seed, token uint64, size int) []byte {
	var key [32]byte
	binary.LittleEndian.PutUint64(key[:], seed)
	binary.LittleEndian.PutUint64(key[8:], token)
	content := make([]byte, size)
	_, _ = rand.NewChaCha8(key).Read(content) // It never fails.
	return content
}

// generateContent returns the same bytes for the same arguments: from 16 bytes to 32 KiB, and mostly small.
func generateContent(seed, token uint64) []byte {
	random := rand.New(rand.NewPCG(seed, token))
	return generateBytes(seed, token, 16+random.IntN(64<<random.IntN(10)))
}

// generateTree returns the contents of the first fileCount paths.
func generateTree(seed uint64, fileCount int, getPath func(index int) string) map[string][]byte {
	contents := map[string][]byte{}
	for index := range fileCount {
		contents[getPath(index)] = generateContent(seed, uint64(index))
	}
	return contents
}

func writeTree(directory string, contents map[string][]byte) error {
	for name, content := range contents {
		path := filepath.Join(directory, name)
		if err := os.MkdirAll(filepath.Dir(path), 0o755); err != nil {
			return err
		}
		if err := os.WriteFile(path, content, 0o644); err != nil {
			return err
		}
	}
	return nil
}

// chooseSkewed returns an index below count. Half of its results are in the first eighth.
func chooseSkewed(random *rand.Rand, count int) int {
	uniform := random.Float64()
	return int(uniform * uniform * uniform * float64(count))
}
