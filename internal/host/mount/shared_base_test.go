package mount

import (
	"context"
	"crypto/rand"
	"slices"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/nuvola-labs/tine/internal/base/errcode"
	"github.com/nuvola-labs/tine/internal/host/mount/lifecycle"
	"github.com/nuvola-labs/tine/internal/server/servertest"
	"github.com/nuvola-labs/tine/internal/store"
	"github.com/nuvola-labs/tine/internal/store/memory"
)

type damageFunc = func(data []byte) ([]byte, error)

// damagedStore passes the data of each read of a pack through damage, once that is set.
type damagedStore struct {
	store.Store
	damage atomic.Pointer[damageFunc]
}

func (s *damagedStore) Get(ctx context.Context, key string, offset, length int64) ([]byte, error) {
	data, err := s.Store.Get(ctx, key, offset, length)
	if damage := s.damage.Load(); damage != nil && err == nil && strings.Contains(key, "/packs/") {
		return (*damage)(data)
	}
	return data, err
}

// requireLayerKeptAfterDamage unmounts two forks that have copied up the base's file, and damages the packs in between.
// The second unmount reads only those of the base, since it has written the others itself.
func requireLayerKeptAfterDamage(t *testing.T, damage damageFunc) {
	objects := &damagedStore{Store: memory.New()}
	f := startFixtureWithServers(t, servertest.Options{Store: objects})
	unmountCopy := func(name string) lifecycle.Phase {
		f.forkWithWork(name)
		f.writeWork(f.getPath(name), "base")
		m := f.mounts.findByPath(f.getPath(name))
		require.NoError(t, runUnmount(true)(f, f.newCall(rand.Text()), name))
		return f.waitForVerification(m)
	}
	require.Equal(t, lifecycle.Removed, unmountCopy("first"))
	objects.damage.Store(&damage)
	require.Equal(t, lifecycle.Kept, unmountCopy("second"), "the unmount has deleted the last copy")
}

func TestUnmountKeepsItsCopyOfABasePackThatIsLostAfterAnotherCheck(t *testing.T) {
	t.Parallel()
	for name, damage := range map[string]damageFunc{
		"deleted":   func([]byte) ([]byte, error) { return nil, errcode.NotFound.Errorf("injected loss of a pack") },
		"truncated": func([]byte) ([]byte, error) { return nil, nil },
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			requireLayerKeptAfterDamage(t, damage)
		})
	}
}

func TestUnmountKeepsItsCopyOfABasePackThatChangesAfterAnotherCheck(t *testing.T) {
	t.Parallel()
	requireLayerKeptAfterDamage(t, func(data []byte) ([]byte, error) {
		return slices.Repeat([]byte{0xff}, len(data)), nil
	})
}
