package host

import (
	"bytes"
	"context"
	"fmt"
	"os"
	"path/filepath"

	"golang.org/x/sys/unix"

	"github.com/nuvola-labs/tine/api/controlv1"
	"github.com/nuvola-labs/tine/internal/format/object"
	"github.com/nuvola-labs/tine/internal/host/record"
	"github.com/nuvola-labs/tine/internal/host/supervisor"
	"github.com/nuvola-labs/tine/internal/host/unconfirmed"
	"github.com/nuvola-labs/tine/internal/store/storeid"
)

const (
	bootIDPath = "/proc/sys/kernel/random/boot_id"
	// storeProofFileName, in the data directory, holds a hash of the store settings that passed a probe.
	storeProofFileName = "store-proof"
)

// getInstanceID identifies dataDirectory on this boot. The supervisor locks the directory, so two daemons with one
// instance id never run at the same time, and a copy of the directory has another id.
func getInstanceID(dataDirectory string) (string, error) {
	bootID, err := os.ReadFile(bootIDPath)
	if err != nil {
		return "", err
	}
	var status unix.Stat_t
	if err := unix.Stat(dataDirectory, &status); err != nil {
		return "", fmt.Errorf("stat %s: %w", dataDirectory, err)
	}
	digest := object.Hash(fmt.Appendf(bootID, " %d %d", status.Dev, status.Ino))
	return fmt.Sprintf("%x", digest[:16]), nil
}

// findRunningOriginal returns the data directory of which this host's is a copy, if a supervisor on this machine has
// locked it, or "". Unlike a renewal, that lock lasts through a stall or a replacement of the original's worker.
func (d *daemon) findRunningOriginal() string {
	host := d.host.Get()
	ownStatus, ownErr := os.Stat(d.config.DataDirectory)
	originalStatus, originalErr := os.Stat(host.DataDirectory)
	if ownErr != nil || originalErr != nil || os.SameFile(ownStatus, originalStatus) {
		return ""
	}
	original, err := record.LoadHost(host.DataDirectory)
	if err != nil || original.ID != host.ID || !supervisor.IsRunning(host.DataDirectory) {
		return ""
	}
	return host.DataDirectory
}

// detectLocalClone returns the result of findRunningOriginal. Without an original, it records the host's own directory.
// The previous worker must have exited.
func (d *daemon) detectLocalClone() (originalDirectory string) {
	if originalDirectory = d.findRunningOriginal(); originalDirectory != "" {
		return originalDirectory
	}
	if err := d.host.SaveDataDirectory(); err != nil {
		d.logger.Warn("cannot record the path of the data directory in host.json", "error", err)
	}
	return ""
}

// runStoreVerifier verifies the host's store until ctx ends. It sends a probe only when the settings are new to this
// host, so the restart of a fleet writes nothing to the store.
func (d *daemon) runStoreVerifier(ctx context.Context) {
	prober := &storeid.Prober{
		Store: d.data.Store.Store, ClusterID: d.credentials.Identity().ClusterID,
		FindProbe: func(ctx context.Context, probeID string) (bool, error) {
			response, err := d.control.FindProbe(ctx, &controlv1.FindProbeRequest{ProbeId: probeID})
			return response.GetIsFound(), err
		},
	}
	proofPath := filepath.Join(d.config.DataDirectory, storeProofFileName)
	// The file is only a cache: without it, or with any other contents, the host probes again.
	savedProof, _ := os.ReadFile(proofPath)
	probe := func(ctx context.Context, storeID string) error {
		settings := d.config.Store
		digest := object.Hash(fmt.Appendf(nil, "%q %q %q %q %q",
			d.host.Get().ID, storeID, settings.Directory, settings.Bucket, settings.Endpoints))
		proof := fmt.Appendf(nil, "1 %x\n", digest[:])
		if bytes.Equal(proof, savedProof) {
			return nil
		}
		if err := prober.Probe(ctx); err != nil {
			return err
		}
		savedProof = proof
		_ = os.WriteFile(proofPath, proof, 0o600)
		return nil
	}
	d.data.Store.Run(ctx, storeid.RunConfig{CheckFurther: probe, GetHostCount: d.data.GetPeerCount})
}

// openUnconfirmedPacks needs d.control.
func (d *daemon) openUnconfirmedPacks() (err error) {
	d.unconfirmed, err = unconfirmed.Open(unconfirmed.Config{
		Directory: filepath.Join(d.config.DataDirectory, "unconfirmed-packs"),
		ClusterID: d.credentials.Identity().ClusterID, Store: d.data.Store, Leader: d.control,
		MissingPacks: d.data.MissingPacks, Limiter: d.data.ConfirmationLimiter,
		Logger: d.logger, Registerer: d.registry,
	})
	return err
}

func (d *daemon) setStoreState(storeID string, mustConfirmPacks bool) {
	d.data.Store.SetStoreID(storeID)
	d.unconfirmed.SetStrict(mustConfirmPacks)
}
