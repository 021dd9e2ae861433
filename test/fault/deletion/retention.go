package deletion

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"time"

	"github.com/nuvola-labs/tine/api/tinev1"
	"github.com/nuvola-labs/tine/client"
	"github.com/nuvola-labs/tine/test/fault/history"
	"github.com/nuvola-labs/tine/test/fault/scenario"
)

const (
	// Of these checkpoints a policy must keep the two below, and may release the others.
	policyCheckpointCount = 5
	labelledIndex         = 1
	forkedIndex           = 3
	// policyInterval spaces the commands that set a policy, each of which makes the leader apply it.
	policyInterval = 500 * time.Millisecond
	maxPolicyCount = 20
)

// applyRetentionPolicy checks that a policy which releases all that it may keeps a workspace's first checkpoint, its
// head, a labelled one and the origin of a fork, with all their data. The job completes once the others are released.
func (j *job) applyRetentionPolicy(ctx context.Context) error {
	keptDigests, err := j.saveForPolicy(ctx)
	if err != nil {
		return err
	}
	// A policy that a fault leaves behind selects no other job's workspace.
	defer func() { _ = j.runRetentionCommand(ctx, "remove", j.name) }()
	for range maxPolicyCount {
		if err := j.runRetentionCommand(ctx, "set", j.name, "--selector", j.name, "--keep-for", "1ms"); err != nil {
			return err
		}
		time.Sleep(policyInterval)
		log, err := sendUntilFinal(ctx, j.otherHost.ListCheckpoints, &tinev1.ListCheckpointsRequest{Name: j.name})
		if err != nil {
			return err
		}
		for sequence, digest := range keptDigests {
			if !slices.ContainsFunc(log.GetCheckpoints(), func(listed *tinev1.Checkpoint) bool {
				return listed.GetSequence() == sequence && listed.GetDigest() == digest
			}) {
				return fmt.Errorf("%w: the policy has released checkpoint %d", errViolation, sequence)
			}
		}
		if len(log.GetCheckpoints()) == len(keptDigests) {
			return j.verifyAfterCollection(ctx, slices.Sorted(maps.Keys(keptDigests)))
		}
	}
	return errors.New("the policy has not released the other checkpoints")
}

// saveForPolicy returns the digests of the checkpoints that no policy may release, by their sequences.
func (j *job) saveForPolicy(ctx context.Context) (keptDigests map[uint64]string, _ error) {
	path := j.getPath(j.host, j.name)
	forked, err := sendUntilFinal(ctx, j.host.Fork, &tinev1.ForkRequest{
		RequestId: client.NewRequestID(), Ref: trunkName, Name: j.name, Path: path,
		WorkspaceOptions: &tinev1.WorkspaceOptions{Labels: map[string]string{j.name: ""}},
	})
	if err != nil {
		return nil, err
	}
	kept := []*tinev1.Checkpoint{forked.GetMount().GetCheckpoint()}
	for index := range policyCheckpointCount {
		// Each later checkpoint still needs this file, so the release of this one must not free it.
		content := []byte(client.NewRequestID())
		if err := os.WriteFile(filepath.Join(path, fmt.Sprint(index)), content, 0o644); err != nil {
			return nil, err
		}
		request := &tinev1.CreateCheckpointRequest{RequestId: client.NewRequestID(), Mount: path}
		if index == labelledIndex {
			request.Labels = map[string]string{"kept": ""}
		}
		saved, err := sendUntilFinal(ctx, j.host.CreateCheckpoint, request)
		if err == nil && index == forkedIndex {
			_, err = sendUntilFinal(ctx, j.otherHost.Fork, &tinev1.ForkRequest{
				RequestId: client.NewRequestID(), Ref: history.FormatRef(j.name, saved.GetCheckpoint().GetSequence()),
				Name: j.name + ".fork", NoMount: true,
			})
		}
		if err != nil {
			return nil, err
		}
		if index == labelledIndex || index == forkedIndex || index == policyCheckpointCount-1 {
			kept = append(kept, saved.GetCheckpoint())
		}
	}
	keptDigests = map[uint64]string{}
	for _, checkpoint := range kept {
		keptDigests[checkpoint.GetSequence()] = checkpoint.GetDigest()
	}
	_, err = sendUntilFinal(ctx, j.host.Unmount, &tinev1.UnmountRequest{RequestId: client.NewRequestID(), Mount: path})
	return keptDigests, err
}

func (j *job) runRetentionCommand(ctx context.Context, arguments ...string) error {
	arguments = append([]string{"cluster", "retention"}, append(arguments, "--config", j.host.node.ConfigPath)...)
	return exec.CommandContext(ctx, scenario.GetBinary("tine"), arguments...).Run()
}

func (j *job) verifyAfterCollection(ctx context.Context, sequences []uint64) error {
	if _, err := sendUntilFinal(ctx, j.otherHost.CollectGarbage, &tinev1.CollectGarbageRequest{}); err != nil {
		return err
	}
	for _, sequence := range sequences {
		request := &tinev1.VerifyRequest{Ref: history.FormatRef(j.name, sequence)}
		response, err := sendUntilFinal(ctx, j.otherHost.Verify, request)
		if response.GetErrorCount() > 0 || errors.Is(err, client.Corrupt) || errors.Is(err, client.NotFound) {
			violation := fmt.Errorf("%w: verify %s: %q", errViolation, request.GetRef(), response.GetErrors())
			return errors.Join(violation, err)
		} else if err != nil {
			return err
		}
	}
	return nil
}
