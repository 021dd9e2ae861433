package overlay

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/nuvola-labs/tine/internal/linux/fd"
)

// BenchmarkRegistry measures the life of one entry beside others. Any filesystem serves as the overlay.
func BenchmarkRegistry(b *testing.B) {
	for _, otherCount := range []int{0, 1000} {
		b.Run(fmt.Sprint(otherCount, " others"), func(b *testing.B) {
			registry, err := CreateRegistry()
			require.NoError(b, err)
			defer registry.Close()
			addMount := func(name Name) {
				root, err := fd.CreateMount("tmpfs", 0)
				require.NoError(b, err)
				clone, err := registry.Add(name, &Mount{root: root})
				require.NoError(b, err)
				clone.Close()
			}
			for index := range otherCount {
				addMount(Name{Source: fmt.Sprint(index)})
			}
			name := Name{Source: "measured"}
			for b.Loop() {
				addMount(name)
				registry.Find(name).Close()
				registry.Remove(name)
			}
		})
	}
}
