package scenario

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"os/exec"
	"strings"
	"time"

	"google.golang.org/protobuf/types/known/durationpb"

	"github.com/nuvola-labs/tine/api/tinev1"
	"github.com/nuvola-labs/tine/client"
	"github.com/nuvola-labs/tine/internal/format/pack"
	"github.com/nuvola-labs/tine/internal/store/backend"
	"github.com/nuvola-labs/tine/test/fault/history"
	"github.com/nuvola-labs/tine/test/fault/inject"
)

const (
	leftoversShard       = -3
	leftoverPollInterval = 100 * time.Millisecond
)

// leftoverSearch looks for what a fault may have leaked, once the traffic has ended.
type leftoverSearch struct {
	cluster *inject.Cluster
	writer  *history.Writer
	timeout time.Duration
	// hasBackup is set if a backup keeps packs, which the next one must release.
	hasBackup bool
}

type clusterStatus struct {
	ClusterID string `json:"cluster_id"`
	PackCount uint64 `json:"pack_count"`
	Staging   struct {
		PackCount uint64 `json:"pack_count"`
	} `json:"staging"`
	// These follow a restore of the catalog. The list may be incomplete.
	IsAuditing         bool     `json:"auditing"`
	CorruptCheckpoints []string `json:"corrupt_checkpoints"`
	Scrub              struct {
		LastPassAgeSeconds float64 `json:"last_pass_age_seconds"`
		IsSearching        bool    `json:"searching"`
	} `json:"scrub"`
	Hosts []struct {
		ID         string `json:"id"`
		MountCount uint64 `json:"mount_count"`
	} `json:"hosts"`
}

func (s *leftoverSearch) runClusterCommand(ctx context.Context, arguments ...string) ([]byte, error) {
	output, err := exec.CommandContext(
		ctx, GetBinary("tine"),
		append([]string{"--json", "cluster"}, append(arguments, "--dir", s.cluster.Directory())...)...,
	).Output()
	if err != nil {
		return nil, fmt.Errorf("tine cluster %v: %w: %s", arguments, err, output)
	}
	return output, nil
}

func (s *leftoverSearch) getStatus(ctx context.Context) (status clusterStatus, err error) {
	output, err := s.runClusterCommand(ctx, "status")
	if err != nil {
		return status, err
	}
	return status, json.Unmarshal(output, &status)
}

// retry repeats find until it returns nil or the timeout has passed, and returns its last result.
func (s *leftoverSearch) retry(ctx context.Context, find func(context.Context) error) error {
	err := find(ctx)
	for deadline := time.Now().Add(s.timeout); err != nil && time.Now().Before(deadline); err = find(ctx) {
		time.Sleep(leftoverPollInterval)
	}
	return err
}

func (s *leftoverSearch) record(ctx context.Context, find func(context.Context) error) error {
	return s.writer.Append(&history.Operation{Kind: history.Leftovers, Result: history.NewResult(s.retry(ctx, find))})
}

func getHostID(ctx context.Context, node *inject.Node) (string, error) {
	host := client.New(client.Config{Socket: node.Socket})
	defer host.Close()
	status, err := host.GetHostStatus(ctx, &tinev1.GetHostStatusRequest{})
	return status.GetHostId(), err
}

// describeLocalMounts tells a mount that the traffic has missed from a pin that no listed mount has.
func describeLocalMounts(ctx context.Context, node *inject.Node) string {
	host := client.New(client.Config{Socket: node.Socket})
	defer host.Close()
	listing, err := host.ListWorkspaces(ctx, &tinev1.ListWorkspacesRequest{Local: true})
	if err != nil {
		return fmt.Sprintf("nothing (%v)", err)
	}
	var descriptions []string
	for _, mount := range listing.GetWorkspaces() {
		descriptions = append(descriptions,
			fmt.Sprintf("%s at %s (%s)", mount.GetName(), mount.GetPath(), mount.GetState()))
	}
	return fmt.Sprintf("%q", descriptions)
}

// findPins fails while the control service has a mount of a running host. The recorders must have removed theirs.
func (s *leftoverSearch) findPins(ctx context.Context) error {
	status, err := s.getStatus(ctx)
	for _, node := range s.cluster.Hosts {
		id, idErr := getHostID(ctx, node)
		err = errors.Join(err, idErr)
		for _, host := range status.Hosts {
			if host.ID == id && host.MountCount > 0 {
				err = errors.Join(err, fmt.Errorf(
					"%s still has the pins of %d mounts after the traffic's end, and lists %s",
					node.Name, host.MountCount, describeLocalMounts(ctx, node),
				))
			}
		}
	}
	return err
}

// findScrubbedLoss fails unless the scrub has ended a pass, and has marked no checkpoint.
func (s *leftoverSearch) findScrubbedLoss(ctx context.Context) error {
	status, err := s.getStatus(ctx)
	switch {
	case err != nil:
		return err
	case len(status.CorruptCheckpoints) > 0:
		return fmt.Errorf("the scrub has marked the checkpoints %v as corrupt", status.CorruptCheckpoints)
	case status.Scrub.LastPassAgeSeconds == 0 || status.Scrub.IsSearching:
		return errors.New("the scrub has not ended a pass and its searches")
	}
	return nil
}

// RemoveReplacedInstances does what the manual asks after a host has returned on an old disk. Until then the mounts
// that the disk lacks may be those of a stalled original, and keep their workspaces.
func RemoveReplacedInstances(ctx context.Context, cluster *inject.Cluster) error {
	s := &leftoverSearch{cluster: cluster}
	status, err := s.getStatus(ctx)
	for _, host := range status.Hosts {
		if strings.HasPrefix(host.ID, "replaced-") {
			_, removeErr := s.runClusterCommand(ctx, "remove-host", host.ID)
			err = errors.Join(err, removeErr)
		}
	}
	return err
}

// findPacks removes all hosts but the first and every workspace, collects, and fails if a pack remains.
func (s *leftoverSearch) findPacks(ctx context.Context) error {
	status, statusErr := s.getStatus(ctx)
	liveID, err := getHostID(ctx, s.cluster.Hosts[0])
	err = errors.Join(err, statusErr)
	if err != nil {
		return err
	}
	for _, host := range status.Hosts {
		if host.ID != liveID {
			_, removeErr := s.runClusterCommand(ctx, "remove-host", host.ID)
			err = errors.Join(err, removeErr)
		}
	}
	err = errors.Join(err, deleteAllWorkspaces(ctx, s.cluster.Hosts[0].Socket))
	if err == nil && s.hasBackup {
		_, err = s.runClusterCommand(ctx, "backup")
		err = errors.Join(err, deleteAllWorkspaces(ctx, s.cluster.Hosts[0].Socket))
	}
	if err != nil {
		return err
	}
	status, err = s.getStatus(ctx)
	if err != nil || status.PackCount > 0 {
		return errors.Join(
			err,
			fmt.Errorf("the catalog has %d packs after every workspace was deleted and collected", status.PackCount),
		)
	}
	config, err := s.cluster.GetStoreConfig()
	if err != nil {
		return err
	}
	objects, err := backend.Open(config)
	if err != nil {
		return err
	}
	for _, prefix := range []string{pack.GetBundleKeyPrefix(status.ClusterID), pack.GetKeyPrefix(status.ClusterID)} {
		for object, err := range objects.List(ctx, prefix, "") {
			return errors.Join(
				err, fmt.Errorf("the store has %s after every workspace was deleted and collected", object.Key),
			)
		}
	}
	return nil
}

func deleteAllWorkspaces(ctx context.Context, socket string) error {
	host := client.New(client.Config{Socket: socket})
	defer host.Close()
	_, deleteErr := host.Delete(ctx, &tinev1.DeleteRequest{OlderThan: durationpb.New(time.Nanosecond)})
	_, collectErr := host.CollectGarbage(ctx, &tinev1.CollectGarbageRequest{FullScan: true})
	return errors.Join(deleteErr, collectErr)
}
