package layer

import (
	"context"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestCreationLogTellsALostLayerFromADeletedOne(t *testing.T) {
	for name, subdirectory := range map[string]string{"device": "", "image": "layers"} {
		t.Run(name, func(t *testing.T) {
			disk := createHostDisk(t, "512M")
			f := newFixture(t, nil)
			f.config.Directory = filepath.Join(disk.path, subdirectory)
			f.start(CreateOptions{})
			log := f.manager.OpenCreationLog()
			intents := map[string]CreationIntent{}
			begin := func(id string) {
				intent, err := log.Begin(id)
				require.NoError(t, err)
				intents[id] = intent
			}
			create := func(id string, options CreateOptions) *Layer {
				created, err := f.manager.Create(context.Background(), id, options)
				require.NoError(t, err)
				require.NoError(t, log.Finish(id, intents[id]))
				return created
			}
			for _, id := range []string{"superseded", "deleted", "limited"} {
				begin(id)
			}
			require.NoError(t, create("deleted", CreateOptions{}).Destroy())
			create("limited", CreateOptions{MaxBytes: 1 << 20})
			begin("young")
			create("young", CreateOptions{})

			// The second start stands for a worker that dies before it has recovered its mounts.
			for range 2 {
				f.cutPower(disk)
				log = f.manager.OpenCreationLog()
				require.True(t, log.IsUnused("superseded", intents["superseded"]))
				require.False(t, log.IsUnused("deleted", intents["deleted"]))
				require.False(t, log.IsUnused("limited", intents["limited"]))
				// The journal may have committed by itself.
				_, err := os.Stat(f.manager.shared.GetPath(LayersDirectory, "young"))
				require.True(t, err == nil || log.IsUnused("young", intents["young"]))
			}

			create("superseded", CreateOptions{})
			f.reopenLayer()
			log = f.manager.OpenCreationLog()
			require.False(t, log.IsUnused("superseded", intents["superseded"]))
		})
	}
}

func TestPruneDeletesOnlyEmptyUnfinishedLayersWithoutARecord(t *testing.T) {
	disk := createHostDisk(t, "512M")
	f := newFixture(t, nil)
	f.config.Directory = filepath.Join(disk.path, "layers")
	f.start(CreateOptions{})
	log := f.manager.OpenCreationLog()
	kept := []string{"recorded", "finished", "written"}
	for _, id := range append(kept, "unrecorded") {
		intent, err := log.Begin(id)
		require.NoError(t, err)
		_, err = f.manager.Create(t.Context(), id, CreateOptions{})
		require.NoError(t, err)
		if id == "finished" {
			require.NoError(t, log.Finish(id, intent))
		}
	}
	require.NoError(t, os.WriteFile(f.manager.shared.GetPath(LayersDirectory, "written/upper/file"), nil, 0o600))
	require.NoError(t, f.manager.shared.Sync())
	f.cutPower(disk)

	f.manager.OpenCreationLog().Prune(func(id string) bool { return id == "recorded" })
	ids, err := f.manager.List()
	require.NoError(t, err)
	require.Subset(t, ids, kept)
	require.NotContains(t, ids, "unrecorded")
}
