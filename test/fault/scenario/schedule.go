package scenario

import (
	"context"
	"fmt"
	"math/rand/v2"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/nuvola-labs/tine/internal/dev/devcluster"
	"github.com/nuvola-labs/tine/test/fault/inject"
)

// Schedule injects faults into a cluster under load, and returns with all of them healed.
type Schedule func(ctx context.Context, cluster *inject.Cluster, seed uint64) error

// The mean times between the faults of one host, of the servers, and of the store. All of these overlap.
const (
	hostFaultInterval   = 3 * time.Second
	serverFaultInterval = 3 * time.Second
	storeFaultInterval  = 6 * time.Second
)

const (
	// A run with a restore of the catalog checks less, so only the multiples of this seed get one by default.
	catalogRestoreSeed = 4
	// restoredLoadDuration lets hosts find their mounts fenced, and build on what the restored catalog has.
	restoredLoadDuration = 6 * time.Second
)

// NewRandomSchedule draws faults for duration. The seed fixes their order for each host, the servers and the store,
// but not how they interleave. If names are given, it draws only those, which may be of inject.ListStagingFaults too.
// A restore of the catalog comes last.
func NewRandomSchedule(duration time.Duration, names ...string) Schedule {
	return func(ctx context.Context, cluster *inject.Cluster, seed uint64) error {
		if err := newOverlappingSchedule(duration, names)(ctx, cluster, seed); err != nil {
			return err
		}
		for _, restore := range []inject.Fault{inject.NewNewestBackupRestore(), inject.NewLogRestore()} {
			if slices.Contains(names, restore.Name) {
				return restoreCatalog(ctx, cluster, restore, seed)
			}
		}
		restore := inject.NewCatalogRestore()
		if !slices.Contains(names, restore.Name) && (len(names) > 0 || seed%catalogRestoreSeed != 0) {
			return nil
		}
		return restoreCatalog(ctx, cluster, restore, seed)
	}
}

func restoreCatalog(ctx context.Context, cluster *inject.Cluster, restore inject.Fault, seed uint64) error {
	if err := checkNoKeptLayer(ctx, cluster); err != nil {
		return err
	}
	random := rand.New(rand.NewPCG(seed, 0))
	err := cluster.Inject(restore, cluster.Servers[random.IntN(len(cluster.Servers))], random)
	time.Sleep(restoredLoadDuration)
	return err
}

func findFault(faults []inject.Fault, name string) (inject.Fault, error) {
	index := slices.IndexFunc(faults, func(fault inject.Fault) bool { return fault.Name == name })
	if index < 0 {
		return inject.Fault{}, fmt.Errorf("this cluster has no fault called %q", name)
	}
	return faults[index], nil
}

func newOverlappingSchedule(duration time.Duration, names []string) Schedule {
	return func(ctx context.Context, cluster *inject.Cluster, seed uint64) error {
		storeFaults := cluster.ListStoreFaults()
		diskFaults := inject.ListStoreDiskFaults()
		serverFaults := inject.ListServerFaults()
		if len(names) > 0 && len(cluster.Stores) > 1 {
			serverFaults = append(serverFaults, inject.ListStagingFaults(func() error { return nil })...)
		}
		all := slices.Concat(inject.ListHostFaults(), serverFaults, storeFaults)
		all = append(all, inject.NewCatalogRestore(), inject.NewNewestBackupRestore(), inject.NewLogRestore())
		for _, name := range names {
			if _, err := findFault(all, name); err != nil {
				return err
			}
		}
		ctx, cancel := context.WithTimeout(ctx, duration)
		defer cancel()
		if random := rand.New(rand.NewPCG(seed, 0)); len(cluster.Stores) > 1 && len(names) == 0 {
			time.Sleep(hostFaultInterval)
			err := cluster.Inject(
				drawFault(random, diskFaults), cluster.Stores[random.IntN(len(cluster.Stores))], random,
			)
			if err != nil {
				return err
			}
		}
		group, ctx := errgroup.WithContext(ctx)
		start := func(stream uint64, faults []inject.Fault, nodes []*inject.Node, interval time.Duration) {
			faults = slices.DeleteFunc(faults, func(fault inject.Fault) bool {
				return len(names) > 0 && !slices.Contains(names, fault.Name)
			})
			if len(faults) > 0 {
				group.Go(func() error {
					return injectRandomly(ctx, cluster, rand.New(rand.NewPCG(seed, stream)), faults, nodes, interval)
				})
			}
		}
		start(1, serverFaults, cluster.Servers, serverFaultInterval)
		start(2, storeFaults, cluster.Stores, storeFaultInterval*time.Duration(1+3/len(storeFaults)))
		for index := range cluster.Hosts {
			start(uint64(3+index), inject.ListHostFaults(), cluster.Hosts[index:index+1], hostFaultInterval)
		}
		group.Go(func() error {
			<-ctx.Done()
			return nil
		})
		return group.Wait()
	}
}

func injectRandomly(
	ctx context.Context,
	cluster *inject.Cluster,
	random *rand.Rand,
	faults []inject.Fault,
	nodes []*inject.Node,
	interval time.Duration,
) (err error) {
	for {
		select {
		case <-time.After(time.Duration(random.Int64N(int64(2 * interval)))):
		case <-ctx.Done():
			return nil
		}
		node := nodes[random.IntN(len(nodes))]
		if node.Role == devcluster.RoleServer && random.IntN(2) == 0 {
			node, err = cluster.FindLeader()
			if err != nil {
				return err
			}
		}
		if err := cluster.Inject(drawFault(random, faults), node, random); err != nil {
			return err
		}
	}
}

func drawFault(random *rand.Rand, faults []inject.Fault) inject.Fault {
	var weighted []inject.Fault
	for _, fault := range faults {
		weighted = append(weighted, slices.Repeat([]inject.Fault{fault}, fault.Weight)...)
	}
	return weighted[random.IntN(len(weighted))]
}

// NewHostSchedule injects each fault once. The hosts work through the list concurrently.
func NewHostSchedule(faults []inject.Fault) Schedule {
	return func(ctx context.Context, cluster *inject.Cluster, seed uint64) error {
		queue := make(chan inject.Fault, len(faults))
		for _, fault := range faults {
			queue <- fault
		}
		close(queue)
		group, ctx := errgroup.WithContext(ctx)
		for index, host := range cluster.Hosts {
			group.Go(func() error {
				random := rand.New(rand.NewPCG(seed, uint64(index)))
				for fault := range queue {
					if err := cluster.Inject(fault, host, random); err != nil || ctx.Err() != nil {
						return err
					}
				}
				return nil
			})
		}
		return group.Wait()
	}
}
