// Package deletion is the fault suite's traffic for everything that deletes a workspace: owner processes, `run --rm`,
// TTLs, selections, failed forks, and calls that are cancelled and repeated. It also has retention policies.
//
// Each job has workspaces of its own, so its replies alone decide which of them must exist, and which must be gone.
package deletion

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"strings"
	"sync"
	"time"

	"github.com/nuvola-labs/tine/api/tinev1"
	"github.com/nuvola-labs/tine/client"
	"github.com/nuvola-labs/tine/test/fault/inject"
	"github.com/nuvola-labs/tine/test/fault/scenario"
)

const (
	namePrefix = "deletion-"
	trunkName  = namePrefix + "trunk"
	// Each kind of job goes on after the faults until it has completed minJobCount times.
	minJobCount  = 2
	runTimeout   = 5 * time.Minute
	pollInterval = 20 * time.Millisecond
	// settleDuration lets a wrong deletion happen: it covers several passes of each host's reaper.
	settleDuration = 3 * time.Second
)

var errViolation = errors.New("violation")

// Config configures NewSchedule.
type Config struct {
	Faults scenario.Schedule
	// Directory is empty, and gets the mounts.
	Directory string
	// LosesDisks says that a host may forget a fork, whose workspace then stays until an operator acts.
	LosesDisks bool
}

// traffic is one run. mutex guards the fields below it.
type traffic struct {
	Config
	hosts []host

	mutex sync.Mutex
	// savedDigests maps each workspace that must exist to the digest of its head.
	savedDigests map[string]string
	deletedNames []string
	violations   []error
}

type host struct {
	*client.Client
	node *inject.Node
}

// NewSchedule runs the jobs during config.Faults. It fails if a workspace that must stay is deleted, or the reverse.
func NewSchedule(config Config) scenario.Schedule {
	return func(ctx context.Context, cluster *inject.Cluster, seed uint64) error {
		ctx, cancel := context.WithTimeout(ctx, runTimeout)
		defer cancel()
		t := &traffic{Config: config, savedDigests: map[string]string{}}
		for _, node := range cluster.Hosts {
			opened := client.New(client.Config{Socket: node.Socket})
			defer opened.Close()
			t.hosts = append(t.hosts, host{Client: opened, node: node})
		}
		if _, err := t.hosts[0].Import(ctx, &tinev1.ImportRequest{Name: trunkName, Path: t.Directory}); err != nil {
			return err
		}
		faultCtx, endFaults := context.WithCancel(ctx)
		var workers sync.WaitGroup
		for index, kind := range jobKinds {
			j := &job{traffic: t, random: rand.New(rand.NewPCG(seed, uint64(index)))}
			workers.Go(func() { j.repeatKind(ctx, faultCtx, kind) })
		}
		err := config.Faults(ctx, cluster, seed)
		endFaults()
		workers.Wait()
		if config.LosesDisks {
			err = errors.Join(err, scenario.RemoveReplacedInstances(ctx, cluster))
		}
		time.Sleep(settleDuration)
		return errors.Join(err, errors.Join(t.violations...), t.checkWorkspaces(ctx), t.removeAll(ctx))
	}
}

func (t *traffic) update(change func()) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	change()
}

func (j *job) repeatKind(ctx, faultCtx context.Context, kind jobKind) {
	for index, completedCount := 0, 0; faultCtx.Err() == nil || completedCount < minJobCount; index++ {
		order := j.random.Perm(len(j.hosts))
		j.name = fmt.Sprint(namePrefix, kind.name, "-", index)
		j.host = j.hosts[order[0]]
		j.otherHost = j.hosts[order[1]]
		err := kind.run(j, ctx)
		if errors.Is(err, errViolation) || ctx.Err() != nil {
			err = fmt.Errorf("job %s: %w", j.name, errors.Join(err, ctx.Err()))
			j.update(func() { j.violations = append(j.violations, err) })
			return
		} else if err == nil {
			completedCount++
		}
		time.Sleep(pollInterval)
	}
}

// sendUntilFinal repeats request, with its request id, until the reply is final.
func sendUntilFinal[Request, Response any](
	ctx context.Context, send func(context.Context, Request) (Response, error), request Request,
) (Response, error) {
	for {
		response, err := send(ctx, request)
		if ctx.Err() != nil || (!errors.Is(err, client.Unavailable) && !errors.Is(err, client.OutcomeUnknown)) {
			return response, err
		}
		time.Sleep(pollInterval)
	}
}

// readHeadDigest returns "" if the workspace does not exist.
func (h host) readHeadDigest(ctx context.Context, name string) (string, error) {
	log, err := sendUntilFinal(ctx, h.ListCheckpoints, &tinev1.ListCheckpointsRequest{Name: name, PageSize: 1})
	if errors.Is(err, client.NotFound) {
		return "", nil
	} else if err != nil {
		return "", err
	}
	return log.GetCheckpoints()[0].GetDigest(), nil
}

func (t *traffic) checkWorkspaces(ctx context.Context) (err error) {
	for name, expected := range t.savedDigests {
		if digest, readErr := t.hosts[0].readHeadDigest(ctx, name); digest != expected {
			err = errors.Join(err, readErr,
				fmt.Errorf("%w: workspace %q has the head %q, expected %s", errViolation, name, digest, expected))
		}
	}
	if discardErr := t.discardMounts(ctx); discardErr != nil {
		return errors.Join(err, discardErr)
	}
	for _, name := range t.deletedNames {
		digest, readErr := t.hosts[0].readHeadDigest(ctx, name)
		for ; digest != ""; time.Sleep(pollInterval) {
			digest, readErr = t.hosts[0].readHeadDigest(ctx, name)
		}
		if readErr != nil {
			return errors.Join(err, fmt.Errorf("%w: workspace %q was not deleted: %w", errViolation, name, readErr))
		}
	}
	return err
}

// discardMounts removes what interrupted jobs and old disks have left, except for the forks that a reaper must remove.
func (t *traffic) discardMounts(ctx context.Context) (err error) {
	for _, h := range t.hosts {
		listing, listErr := sendUntilFinal(ctx, h.ListWorkspaces, &tinev1.ListWorkspacesRequest{Local: true})
		err = errors.Join(err, listErr)
		for _, mount := range listing.GetWorkspaces() {
			if strings.HasPrefix(mount.GetName(), namePrefix) && (mount.OwnerPid == nil || mount.GetPath() == "") {
				request := &tinev1.DiscardRequest{
					RequestId: client.NewRequestID(), Mount: cmp.Or(mount.GetPath(), mount.GetName()),
				}
				_, discardErr := sendUntilFinal(ctx, h.Discard, request)
				err = errors.Join(err, discardErr)
			}
		}
	}
	return err
}

// removeAll leaves the cluster with only the workspaces of the ordinary traffic.
func (t *traffic) removeAll(ctx context.Context) error {
	for request := (&tinev1.ListWorkspacesRequest{}); ; {
		listing, err := sendUntilFinal(ctx, t.hosts[0].ListWorkspaces, request)
		for _, workspace := range listing.GetWorkspaces() {
			if !strings.HasPrefix(workspace.GetName(), namePrefix) {
				continue
			}
			deletion := &tinev1.DeleteRequest{RequestId: client.NewRequestID(), Name: workspace.GetName()}
			_, deleteErr := sendUntilFinal(ctx, t.hosts[0].Delete, deletion)
			if !errors.Is(deleteErr, client.NotFound) {
				err = errors.Join(err, deleteErr)
			}
		}
		request.PageToken = listing.GetNextPageToken()
		if err != nil || request.GetPageToken() == "" {
			return err
		}
	}
}
