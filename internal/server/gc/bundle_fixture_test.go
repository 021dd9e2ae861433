package gc_test

import (
	"fmt"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/nuvola-labs/tine/api/controlv1"
	"github.com/nuvola-labs/tine/internal/format/pack"
	"github.com/nuvola-labs/tine/internal/server"
	"github.com/nuvola-labs/tine/internal/store"
)

const (
	bundledJobCount  = 12
	bundledFileBytes = 20_000
)

// bundleFixture has unmounted workspaces whose heads each have one pack, all in one bundle.
type bundleFixture struct {
	*stagingFixture
	id   pack.BundleID
	jobs []*writer
}

func newBundleFixture(t *testing.T, edits ...func(index int, config *server.Config)) *bundleFixture {
	f := &bundleFixture{stagingFixture: newStagingFixture(t, 1, edits...)}
	f.endOutage()
	f.addBundledJobs(bundledJobCount)
	return f
}

func (f *bundleFixture) addBundledJobs(count int) {
	parent := f.job
	defer func() { f.job = parent }()
	f.id = pack.BundleID{Slot: uint32(time.Now().Unix()), Lane: 1}
	var requests []*controlv1.PublishRequest
	var edits []contents
	for index := range count {
		f.job = parent.fork(fmt.Sprintf("bundled%d", len(f.jobs)))
		f.job.bundle = &f.id
		f.jobs = append(f.jobs, f.job)
		edits = append(edits, contents{"data": generateData(rand.New(rand.NewPCG(uint64(index), 0)), bundledFileBytes)})
		requests = append(requests, f.stage(edits[index], 0))
	}
	added := f.jobs[len(f.jobs)-count:]
	for index, job := range added {
		require.NoError(f.t, job.publish(requests[index], edits[index]))
	}
	f.waitForFlush()
	for _, job := range added {
		job.release()
	}
}

func (f *fixture) waitForFlush() {
	f.cluster.WaitForStatus(func(status *controlv1.GetClusterStatusResponse) bool {
		return status.GetStaging().GetPackCount() == 0
	})
}

// deleteJobs deletes all but every keptStep-th job, and returns the deleted ones.
func (f *bundleFixture) deleteJobs(keptStep int) (deleted []*writer) {
	var kept []*writer
	for index, job := range f.jobs {
		if index%keptStep == 1 {
			kept = append(kept, job)
			continue
		}
		f.deleteWorkspace(job.Workspace.GetName())
		deleted = append(deleted, job)
	}
	f.jobs = kept
	return deleted
}

func (f *bundleFixture) requireJobsIntact() {
	for _, job := range f.jobs {
		job.requireIntact()
	}
}

func (f *fixture) listBundleObjects() (keys []string, totalBytes int64) {
	return f.listObjects(pack.GetBundleKeyPrefix(f.cluster.ClusterID))
}

// readBundleObjects returns the bytes of each object of a bundle by its key.
func (f *fixture) readBundleObjects() map[string][]byte {
	objects := map[string][]byte{}
	keys, _ := f.listBundleObjects()
	for _, key := range keys {
		data, err := f.store.Get(f.t.Context(), key, 0, store.ToEnd)
		require.NoError(f.t, err)
		objects[key] = data
	}
	return objects
}

func (f *fixture) collectWithFullScan() *controlv1.CollectResponse {
	response, err := f.host.Collect(f.t.Context(), &controlv1.CollectRequest{FullScan: true})
	require.NoError(f.t, err)
	return response
}

func (f *fixture) resumeCollection() {
	_, err := f.host.SetCollection(f.t.Context(), &controlv1.SetCollectionRequest{})
	require.NoError(f.t, err)
}

func (f *fixture) replaceObject(key string, data []byte) {
	require.NoError(f.t, f.store.Delete(f.t.Context(), []string{key}))
	require.NoError(f.t, f.store.Put(f.t.Context(), key, data))
}
