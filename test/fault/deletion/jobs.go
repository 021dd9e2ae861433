package deletion

import (
	"context"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"sync"
	"time"

	"google.golang.org/protobuf/types/known/durationpb"

	"github.com/nuvola-labs/tine/api/tinev1"
	"github.com/nuvola-labs/tine/client"
	"github.com/nuvola-labs/tine/test/fault/scenario"
)

const (
	// maxCancelDelay covers the time in which a call commits.
	maxCancelDelay = 30 * time.Millisecond
	ownedForkCount = 6
	ttl            = 3 * time.Second
	// selectionDuration is longer than the expiry of a lease.
	selectionDuration = 8 * time.Second
	stepTimeout       = 2 * time.Second
)

// job is one use of the cluster. An error that is no errViolation means that a fault has interrupted it.
type job struct {
	*traffic
	random          *rand.Rand
	name            string
	host, otherHost host
}

type jobKind struct {
	name string
	run  func(*job, context.Context) error
}

var jobKinds = []jobKind{
	{"owner", (*job).saveBesideAbandonedForks},
	{"run", (*job).runAndRemove},
	{"ttl", (*job).reviewExpiringWorkspace},
	{"selection", (*job).selectMountedWorkspaces},
	{"failed-fork", (*job).takeFailingFork},
	{"cleanup", (*job).deleteBeforeFork},
	{"retention", (*job).applyRetentionPolicy},
}

// sendWithCancellation is sendUntilFinal on repeatingHost, after a first try on firstHost that is usually cancelled.
func sendWithCancellation[Request, Response any](
	ctx context.Context, j *job, send func(host, context.Context, Request) (Response, error), request Request,
	firstHost, repeatingHost host,
) (Response, error) {
	firstCtx, cancel := context.WithCancel(ctx)
	defer cancel()
	defer time.AfterFunc(time.Duration(j.random.Int64N(int64(maxCancelDelay))), cancel).Stop()
	_, _ = send(firstHost, firstCtx, request) // The repetition gives the outcome.
	return sendUntilFinal(ctx, func(ctx context.Context, request Request) (Response, error) {
		return send(repeatingHost, ctx, request)
	}, request)
}

func (j *job) getPath(h host, name string) string {
	return filepath.Join(j.Directory, h.node.Name+"-"+name)
}

func (j *job) forkTrunk(ctx context.Context, h host, name string, options *tinev1.WorkspaceOptions) error {
	_, err := sendUntilFinal(ctx, h.Fork, &tinev1.ForkRequest{
		RequestId: client.NewRequestID(), Ref: trunkName, Name: name, Path: j.getPath(h, name),
		WorkspaceOptions: options,
	})
	return err
}

// saveAndUnmount returns the digest of an acknowledged checkpoint.
func (j *job) saveAndUnmount(ctx context.Context, h host, name string) (string, error) {
	if err := os.Mkdir(filepath.Join(j.getPath(h, name), name), 0o755); err != nil {
		return "", err
	}
	response, err := sendWithCancellation(ctx, j, host.Unmount, &tinev1.UnmountRequest{
		RequestId: client.NewRequestID(), Mount: j.getPath(h, name), Checkpoint: true,
	}, h, h)
	return response.GetCheckpoint().GetDigest(), err
}

// savePermanently is saveAndUnmount for a workspace that nothing may delete afterwards.
func (j *job) savePermanently(ctx context.Context, h host, name string) error {
	digest, err := j.saveAndUnmount(ctx, h, name)
	if err == nil {
		j.update(func() { j.savedDigests[name] = digest })
	}
	return err
}

// ownerScript gets a socket, a ref, a path prefix and names. It closes its output once it owns a fork of each name.
const ownerScript = `for name in "${@:4}"; do
	curl -sf -m 20 -o /dev/null --unix-socket "$1" http://tine/tine.v1.HostService/Fork \
		--json "{\"ref\": \"$2\", \"name\": \"$name\", \"path\": \"$3$name\", \"owner_pid\": $$}" || exit
done; echo ready; exec sleep infinity >&-`

// startOwner returns a kill that is valid after an error too.
func (j *job) startOwner(ctx context.Context, names ...string) (kill func(), err error) {
	arguments := []string{"-c", ownerScript, "owner", j.host.node.Socket, trunkName, j.getPath(j.host, "")}
	ctx, cancel := context.WithCancel(ctx)
	owner := exec.CommandContext(ctx, "bash", append(arguments, names...)...)
	kill = sync.OnceFunc(func() {
		cancel()
		_ = owner.Wait() // It reports the signal.
	})
	output, err := owner.StdoutPipe()
	if err := errors.Join(err, owner.Start()); err != nil {
		return kill, err
	}
	if text, err := io.ReadAll(output); len(text) == 0 {
		return kill, errors.Join(err, errors.New("a fork of the owner process failed"))
	}
	return kill, nil
}

// waitForStep returns once isReached, or after stepTimeout. The step only makes a race likely.
func waitForStep(isReached func() bool) {
	for deadline := time.Now().Add(stepTimeout); !isReached() && time.Now().Before(deadline); {
		time.Sleep(time.Millisecond)
	}
}

// pauseAt stalls j.host at a failpoint until resume is called.
func (j *job) pauseAt(step string) (resume func(), err error) {
	path := filepath.Join(j.host.node.Directory, "failpoints", step+".pause")
	return func() { _ = os.Remove(path) }, os.WriteFile(path, nil, 0o600) // A second removal finds nothing.
}

// saveBesideAbandonedForks lets one owner save and exit while the reaper is removing the forks of another.
func (j *job) saveBesideAbandonedForks(ctx context.Context) error {
	var abandoned []string
	for index := range ownedForkCount {
		abandoned = append(abandoned, fmt.Sprint(j.name, ".", index))
	}
	killSaving, savingErr := j.startOwner(ctx, j.name)
	defer killSaving()
	killAbandoning, err := j.startOwner(ctx, abandoned...)
	killAbandoning()
	if err := errors.Join(savingErr, err); err != nil {
		return err
	}
	if !j.LosesDisks {
		j.update(func() { j.deletedNames = append(j.deletedNames, abandoned...) })
	}
	waitForStep(func() bool {
		return slices.ContainsFunc(abandoned, func(name string) bool {
			_, err := os.Lstat(j.getPath(j.host, name))
			return err != nil
		})
	})
	return j.savePermanently(ctx, j.host, j.name)
}

func (j *job) runAndRemove(ctx context.Context) error {
	err := exec.CommandContext(ctx, scenario.GetBinary("tine"),
		"run", trunkName, "--socket", j.host.node.Socket, "--name", j.name, "--rm", "--", "true").Run()
	if err != nil {
		return err
	}
	digest, err := j.otherHost.readHeadDigest(ctx, j.name)
	if digest != "" {
		return fmt.Errorf("%w: `run --rm` succeeded, and its workspace exists", errViolation)
	}
	return err
}

// reviewExpiringWorkspace checks that the TTL runs from the end of a read-only mount.
func (j *job) reviewExpiringWorkspace(ctx context.Context) error {
	if err := j.forkTrunk(ctx, j.host, j.name, &tinev1.WorkspaceOptions{Ttl: durationpb.New(ttl)}); err != nil {
		return err
	}
	j.update(func() { j.deletedNames = append(j.deletedNames, j.name) })
	expected, err := j.saveAndUnmount(ctx, j.host, j.name)
	if err != nil {
		return err
	}
	path := j.getPath(j.otherHost, j.name)
	mount := &tinev1.MountWorkspaceRequest{RequestId: client.NewRequestID(), Ref: j.name, Path: path, ReadOnly: true}
	if _, err := sendUntilFinal(ctx, j.otherHost.MountWorkspace, mount); err != nil {
		return err
	}
	time.Sleep(ttl * 2 / 3)
	unmountTime := time.Now()
	unmount := &tinev1.UnmountRequest{RequestId: client.NewRequestID(), Mount: path}
	if _, err := sendUntilFinal(ctx, j.otherHost.Unmount, unmount); err != nil {
		return err
	}
	time.Sleep(ttl * 2 / 3)
	digest, err := j.host.readHeadDigest(ctx, j.name)
	if age := time.Since(unmountTime); err == nil && digest != expected && age < ttl {
		return fmt.Errorf("%w: the workspace was gone %s after its unmount, with a TTL of %s", errViolation, age, ttl)
	}
	return err
}

// selectMountedWorkspaces repeats a deletion whose selector matches only a mount on each host.
func (j *job) selectMountedWorkspaces(ctx context.Context) (err error) {
	options := &tinev1.WorkspaceOptions{Labels: map[string]string{j.name: ""}}
	for _, h := range j.hosts {
		if err := j.forkTrunk(ctx, h, j.name+"."+h.node.Name, options); err != nil {
			return err
		}
	}
	for deadline := time.Now().Add(selectionDuration); time.Now().Before(deadline); time.Sleep(5 * pollInterval) {
		request := &tinev1.DeleteRequest{RequestId: client.NewRequestID(), Selector: j.name}
		response, err := sendUntilFinal(ctx, j.host.Delete, request)
		if err != nil {
			return err
		} else if count := response.GetDeletedCount(); count != 0 && !j.LosesDisks {
			return fmt.Errorf("%w: a selection deleted %d mounted workspaces", errViolation, count)
		}
	}
	for _, h := range j.hosts {
		err = errors.Join(err, j.savePermanently(ctx, h, j.name+"."+h.node.Name))
	}
	return err
}

// takeFailingFork saves a workspace on another host while its fork is stalled, and bound to fail.
func (j *job) takeFailingFork(ctx context.Context) error {
	var fork sync.WaitGroup
	defer fork.Wait()
	resume, err := j.pauseAt("mount-after-lease")
	defer resume()
	if err != nil {
		return err
	}
	defer time.AfterFunc(stepTimeout, resume).Stop()
	fork.Go(func() {
		path := j.getPath(j.host, j.name)
		_, _ = j.host.Fork(ctx, &tinev1.ForkRequest{
			Ref: trunkName, Name: j.name, Path: path,
			MountOptions: &tinev1.MountOptions{ControlSocket: filepath.Join(path, "missing", "socket")},
		})
	})
	waitForStep(func() bool {
		digest, err := j.otherHost.readHeadDigest(ctx, j.name)
		return digest != "" || err != nil
	})
	_, err = sendUntilFinal(ctx, j.otherHost.MountWorkspace, &tinev1.MountWorkspaceRequest{
		RequestId: client.NewRequestID(), Ref: j.name, Path: j.getPath(j.otherHost, j.name), Force: true,
	})
	if err != nil {
		return err
	}
	return j.savePermanently(ctx, j.otherHost, j.name)
}

// deleteBeforeFork removes what an earlier run of the job may have left, as CI scripts do.
func (j *job) deleteBeforeFork(ctx context.Context) error {
	request := &tinev1.DeleteRequest{RequestId: client.NewRequestID(), Name: j.name}
	_, err := sendWithCancellation(ctx, j, host.Delete, request, j.otherHost, j.host)
	if !errors.Is(err, client.NotFound) {
		return errors.Join(fmt.Errorf("%w: the deletion of a new name did not give not_found", errViolation), err)
	}
	if err := j.forkTrunk(ctx, j.host, j.name, nil); err != nil {
		return err
	}
	return j.savePermanently(ctx, j.host, j.name)
}
