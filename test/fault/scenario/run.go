// Package scenario runs the fault suite on one machine: a cluster, a recorder for each host, a schedule of faults,
// the read-back and the validation.
package scenario

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"time"

	"golang.org/x/sys/unix"

	"github.com/nuvola-labs/tine/api/tinev1"
	"github.com/nuvola-labs/tine/client"
	"github.com/nuvola-labs/tine/internal/dev/devcluster"
	"github.com/nuvola-labs/tine/internal/dev/devcluster/devclustertest"
	"github.com/nuvola-labs/tine/test/fault/history"
	"github.com/nuvola-labs/tine/test/fault/inject"
	"github.com/nuvola-labs/tine/test/fault/traffic"
	"github.com/nuvola-labs/tine/test/fault/validate"
)

const (
	grace = 4 * time.Second
	// collectionInterval keeps the collector running nearly all the time.
	collectionInterval = 20 * time.Millisecond
	// scrubInterval races the scrub against the collector and the faults. No fault loses a pack, so a mark is wrong.
	scrubInterval = "2s"
	scrubRate     = "64MiB"
	// cacheBytes makes hosts evict.
	cacheBytes    = 64 << 20
	stagingSize   = "64MiB"
	importTimeout = 2 * time.Minute
)

// Config describes one run. Only Schedule is required.
type Config struct {
	Seed     uint64
	Schedule Schedule
	// Store is devcluster.StoreDirectory or devcluster.StoreGarage.
	Store string
	// ServerCount and HostCount default to 3, and AgentCount, which is per host, to 4.
	ServerCount, HostCount, AgentCount int
	// DisablesStaging gives the servers no staging file.
	DisablesStaging bool
	// RestoresPaths is traffic.Config.RestoresPaths.
	RestoresPaths bool
	// Bugs are the failpoint names of deliberate bugs.
	Bugs []string
	// DrainTimeout is how long the cluster has to recover after the last fault; default 90 s.
	DrainTimeout time.Duration
	// OutputDirectory gets a directory with the histories and logs of a failed run; default: os.TempDir().
	OutputDirectory string
}

// Run returns the verdict on one run, in a process that has called EnterSandbox. A violation is also an error, which
// says where the history was saved. The report is nil only if the run failed before its validation.
func Run(ctx context.Context, config Config) (report *validate.Report, err error) {
	if os.Getenv(binariesVariable) == "" {
		return nil, errors.New("call EnterSandbox first: a run changes firewall rules")
	}
	config.HostCount = cmp.Or(config.HostCount, 3)
	config.AgentCount = cmp.Or(config.AgentCount, 4)
	config.DrainTimeout = cmp.Or(config.DrainTimeout, 90*time.Second)
	reservation, err := devclustertest.ReserveHosts(config.HostCount)
	if err != nil {
		return nil, err
	}
	defer func() { err = errors.Join(err, reservation.Close()) }()
	directory, err := os.MkdirTemp("", "fault")
	if err != nil {
		return nil, err
	}
	// The disk images are in memory. They lose the same writes in a power loss,
	// and their fsync is several times faster.
	if err := unix.Mount("tmpfs", directory, "tmpfs", 0, "mode=0755"); err != nil {
		return nil, errors.Join(fmt.Errorf("mount a tmpfs on %s: %w", directory, err), os.Remove(directory))
	}
	defer func() { err = errors.Join(err, unix.Unmount(directory, unix.MNT_DETACH), os.Remove(directory)) }()

	report, err = runCluster(ctx, &config, directory)
	if report != nil {
		report.CompactionCount = countCompactions(listFiles(directory, logPatterns...))
		err = errors.Join(err, report.GetError(), findFalseAlarms(report, listFiles(directory, logPatterns...)))
	}
	err = errors.Join(err, devclustertest.FindRaces(listFiles(directory, logPatterns...)...))
	if err != nil {
		savedPath, saveErr := saveArtifacts(&config, directory, report)
		err = errors.Join(
			fmt.Errorf("seed %d, with histories and logs in %s: %w", config.Seed, savedPath, err), saveErr,
		)
	}
	return report, err
}

func runCluster(ctx context.Context, config *Config, directory string) (report *validate.Report, err error) {
	clients := &recorders{config: config, directory: directory, processes: map[int]*exec.Cmd{}}
	paths := []string{filepath.Join(directory, "faults.jsonl")}
	serverArguments := []string{"--staging-size", stagingSize}
	if config.DisablesStaging {
		serverArguments = []string{"--staging-size", "0"}
	}
	serverArguments = append(serverArguments, "--scrub-interval", scrubInterval, "--scrub-rate", scrubRate)
	cluster, err := inject.Start(ctx, inject.Config{
		Directory: filepath.Join(directory, "cluster"), Bugs: config.Bugs, Recorders: clients, HistoryPath: paths[0],
		Options: devcluster.Options{
			Binary:             GetBinary("tine"),
			Store:              config.Store,
			ServerCount:        config.ServerCount,
			HostCount:          config.HostCount,
			Grace:              grace,
			CollectionInterval: collectionInterval,
			CacheSize:          cacheBytes,
			ServerArguments:    serverArguments,
		},
	})
	defer func() { err = errors.Join(err, cluster.Close()) }()
	if err != nil {
		return nil, err
	}
	for shard, host := range cluster.Hosts {
		clients.sockets = append(clients.sockets, host.Socket)
		paths = append(paths, traffic.GetHistoryPath(directory, shard))
		err = errors.Join(err, clients.Start(shard, ""))
	}
	host := client.New(client.Config{Socket: clients.sockets[0]})
	defer host.Close()
	if err == nil {
		err = waitForImports(ctx, host, config.Seed)
	}
	if err == nil {
		err = config.Schedule(ctx, cluster, config.Seed)
	}
	// A cluster that did not recover from a fault may still show what went wrong.
	clients.drain()
	report, validationErr := readBackAndCheck(context.WithoutCancel(ctx), cluster, host, paths, config.DrainTimeout)
	return report, errors.Join(err, validationErr)
}

func waitForImports(ctx context.Context, host *client.Client, seed uint64) error {
	ctx, cancel := context.WithTimeout(ctx, importTimeout)
	defer cancel()
	_, err := host.Fork(ctx, &tinev1.ForkRequest{Ref: traffic.GetBulkName(seed), NoMount: true, Wait: true})
	if err != nil {
		return fmt.Errorf("wait for the imports, before any fault: %w", err)
	}
	return nil
}

func readBackAndCheck(
	ctx context.Context, cluster *inject.Cluster, host *client.Client, paths []string, timeout time.Duration,
) (*validate.Report, error) {
	readBackPath := filepath.Join(filepath.Dir(paths[0]), "read-back.jsonl")
	leftoversPath := filepath.Join(filepath.Dir(paths[0]), "leftovers.jsonl")
	operations, err := history.Load(paths...)
	if err != nil {
		return nil, err
	}
	writer, _, err := history.OpenWriter(leftoversPath, leftoversShard)
	if err != nil {
		return nil, err
	}
	search := &leftoverSearch{cluster: cluster, writer: writer, timeout: timeout}
	isCatalogRestore := func(o *history.Operation) bool {
		return o.Fault != nil && o.Fault.RestoresCatalog && o.Result != nil
	}
	if index := slices.IndexFunc(operations, isCatalogRestore); index < 0 {
		err = search.record(ctx, func(ctx context.Context) error {
			return errors.Join(discardRevivedLayers(ctx, cluster, operations), search.findPins(ctx))
		})
	} else {
		search.hasBackup = true
		restoreTime := time.Now().Add(operations[index].Result.Time.SinceBoot - history.GetTimeSinceBoot())
		findPins := func(ctx context.Context) error {
			return errors.Join(discardKeptLayers(ctx, cluster.Hosts, restoreTime), search.findPins(ctx))
		}
		err = errors.Join(search.record(ctx, findPins), search.record(ctx, search.resumeCollection))
	}
	// Each read of a lost pack would wait for its timeout, so the read-back needs the flush.
	err = errors.Join(err, cluster.ReplaceHosts(), search.recordFlush(ctx))
	if err == nil {
		readCtx, cancel := context.WithTimeout(ctx, validate.DefaultReadBackTimeout)
		defer cancel()
		err = errors.Join(
			validate.ReadBack(readCtx, host, operations, readBackPath, nil),
			search.record(ctx, search.findScrubbedLoss), search.record(ctx, search.findPacks),
		)
	}
	// Whatever failed above, the other rules may still show why. The report then says that durability is not checked.
	err = errors.Join(err, writer.Close())
	for _, path := range []string{readBackPath, leftoversPath} {
		findings, loadErr := history.Load(path)
		operations = append(operations, findings...)
		err = errors.Join(err, loadErr)
	}
	return validate.Check(operations, validate.Config{}), err
}
