package bench

import (
	"cmp"
	"context"
	"crypto/rand"
	"fmt"
	"time"

	"github.com/nuvola-labs/tine/api/controlv1"
	"github.com/nuvola-labs/tine/internal/base/errcode"
	"github.com/nuvola-labs/tine/internal/dev/bench/measure"
	"github.com/nuvola-labs/tine/internal/dev/bench/simulated"
	"github.com/nuvola-labs/tine/internal/protocol/control"
	"github.com/nuvola-labs/tine/internal/protocol/naming"
	"github.com/nuvola-labs/tine/internal/protocol/pki"
	"github.com/nuvola-labs/tine/internal/store"
	"github.com/nuvola-labs/tine/internal/store/limit"
)

const (
	maxPageSize = 1000
	// bareUploadObjectSize is the size of each PUT when the store's bandwidth is measured.
	bareUploadObjectSize = 4 << 20
)

// Backend is a host's own access to the store and the control service.
type Backend struct {
	// Store has a limit on its requests, as a host's has, and UnlimitedStore has none.
	Store, UnlimitedStore store.Store
	// OpenStore is that of simulated.UploadConfig.
	OpenStore   func(*limit.Limiter) (store.Store, error)
	Credentials *pki.Credentials
	Servers     []string
	// ServerMetricsURLs, if any, let a benchmark of the control service report the servers' memory.
	ServerMetricsURLs []string
}

func (b *Backend) getClusterID() string { return b.Credentials.Identity().ClusterID }

// newControlClient returns a client with connections of its own.
func (b *Backend) newControlClient() (*control.Client, error) {
	return control.NewClient(control.Config{Servers: b.Servers, TLS: b.Credentials.NewClientConfig(pki.RoleServer)})
}

// newUploadConfig returns the configuration of simulated hosts that do not stage.
func (b *Backend) newUploadConfig(hostCount int) *simulated.UploadConfig {
	return &simulated.UploadConfig{ClusterID: b.getClusterID(), OpenStore: b.OpenStore, HostCount: hostCount}
}

func (r *run) requireBackend() error {
	if r.Backend == nil {
		return errcode.InvalidArgument.Errorf(
			"this benchmark calls the servers itself: name a local cluster with --dir, " +
				"or a host's file with --host-config",
		)
	}
	return nil
}

func (r *run) resolveRoot(ctx context.Context, ref string) ([]byte, error) {
	ctx, cancel := r.withTimeout(ctx, time.Now())
	defer cancel()
	response, err := r.control.Resolve(ctx, &controlv1.ResolveRequest{Ref: ref})
	if err != nil {
		return nil, err
	}
	return response.GetCheckpoint().GetRoot(), r.waitUntilStored(ctx, response.GetCheckpoint())
}

// waitUntilStored returns once the store has every pack of checkpoint.
func (r *run) waitUntilStored(ctx context.Context, checkpoint *controlv1.Checkpoint) error {
	ctx, cancel := r.withTimeout(ctx, time.Now())
	defer cancel()
	for isStored := !checkpoint.GetIncomplete(); !isStored; {
		response, err := r.control.WaitForStored(ctx, &controlv1.WaitForStoredRequest{
			Ref: naming.FormatRef(checkpoint),
		})
		if err != nil {
			return err
		}
		isStored = response.GetIsStored()
	}
	return nil
}

func (r *run) listRetainedRoots(ctx context.Context) (roots [][]byte, err error) {
	for request := (&controlv1.ListRetainedRequest{PageSize: maxPageSize}); ; {
		page, err := r.control.ListRetained(ctx, request)
		for _, checkpoint := range page.GetCheckpoints() {
			err = cmp.Or(err, r.waitUntilStored(ctx, checkpoint))
			roots = append(roots, checkpoint.GetRoot())
		}
		request.PageToken = page.GetNextPageToken()
		if request.GetPageToken() == "" || err != nil {
			return roots, err
		}
	}
}

// newBareProbe returns the floor of a small checkpoint: one PUT and then one commit, with no daemon in between.
func (r *run) newBareProbe(ctx context.Context, ref string) (operation, error) {
	workspace := r.generateName()
	_, err := r.control.Fork(ctx, &controlv1.ForkRequest{
		Ref:     ref,
		Name:    workspace,
		Options: &controlv1.WorkspaceOptions{Labels: r.getLabels()},
	})
	r.DeclarePrimarySeries("bare.put_and_commit")
	return func(ctx context.Context, arrival measure.Arrival, scheduled time.Time) {
		err := r.RecordCall("bare.put", func() error {
			return r.putScratchObject(ctx, generateRandomBytes(simulated.PackSize))
		})
		if err == nil {
			err = r.RecordCall("bare.commit", func() error {
				_, err := r.control.SetOptions(ctx, &controlv1.SetOptionsRequest{
					Name:      workspace,
					SetLabels: map[string]string{"probe": fmt.Sprint(arrival.Index)},
				})
				return err
			})
		}
		r.Record("bare.put_and_commit", scheduled, err)
	}, err
}

// measureBareUpload records how long the store takes for byteCount bytes in parallel PUTs.
func (r *run) measureBareUpload(ctx context.Context, byteCount int) error {
	data := generateRandomBytes(byteCount)
	objectCount := (byteCount + bareUploadObjectSize - 1) / bareUploadObjectSize
	return r.recordCall(ctx, "bare.upload", func(ctx context.Context) error {
		return runBounded(ctx, objectCount, func(ctx context.Context, index int) error {
			start := index * bareUploadObjectSize
			return r.putScratchObject(ctx, data[start:min(start+bareUploadObjectSize, byteCount)])
		})
	})
}

func generateRandomBytes(count int) []byte {
	data := make([]byte, count)
	_, _ = rand.Read(data) // crypto/rand.Read never returns an error.
	return data
}

// newScratchKey returns a key outside the cluster's packs, whose object lasts until the end of the run.
func (r *run) newScratchKey() string {
	key := r.Backend.getClusterID() + "/bench/" + r.generateName()
	r.scratchKeys.Store(key, nil)
	return key
}

func (r *run) putScratchObject(ctx context.Context, data []byte) error {
	return r.Backend.UnlimitedStore.Put(ctx, r.newScratchKey(), data)
}

func (r *run) deleteScratchObjects(ctx context.Context) error {
	var keys []string
	for key := range r.scratchKeys.Range {
		keys = append(keys, key.(string))
	}
	if len(keys) == 0 {
		return nil
	}
	return r.Backend.Store.Delete(ctx, keys)
}
