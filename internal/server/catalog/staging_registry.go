package catalog

import (
	"cmp"
	"slices"

	"github.com/nuvola-labs/tine/api/controlv1"
	"github.com/nuvola-labs/tine/internal/base/errcode"
	"github.com/nuvola-labs/tine/internal/protocol/contract"
	"github.com/nuvola-labs/tine/internal/server/catalog/catalogv1"
)

// stagedPackOverheadBytes allows for the header and the padding of a pack's record in a staging file.
const stagedPackOverheadBytes = 4096

// GetStagingRegistry returns nil if no server has ever registered a staging file.
func (r *Reader) GetStagingRegistry() (*catalogv1.StagingRegistry, error) {
	registry := r.getStagingRegistry()
	return registry, r.err
}

func (r *Reader) getStagingRegistry() *catalogv1.StagingRegistry {
	return getRow[catalogv1.StagingRegistry](r, newKey(stagingRegistryTable))
}

// FindRegistration returns the entry of serverName in registry, or nil.
func FindRegistration(registry *catalogv1.StagingRegistry, serverName string) *catalogv1.StagingRegistration {
	for _, registration := range registry.GetServers() {
		if registration.GetServerName() == serverName {
			return registration
		}
	}
	return nil
}

// CanStage reports whether the receipts of registration, which may be nil, count.
func CanStage(registration *catalogv1.StagingRegistration) bool {
	return registration.GetCapacityBytes() > 0 && registration.GetRetireIndex() == 0
}

// GetStagingCapacity returns the capacity of the smallest file that takes new packs, since every server gets every
// overdue pack. It is 0 if there is no such file.
func GetStagingCapacity(registry *catalogv1.StagingRegistry) (capacityBytes uint64) {
	for _, registration := range registry.GetServers() {
		if CanStage(registration) && (capacityBytes == 0 || registration.GetCapacityBytes() < capacityBytes) {
			capacityBytes = registration.GetCapacityBytes()
		}
	}
	return capacityBytes
}

// GetStagedBytes returns the space that the staged packs of cluster take in a staging file.
func GetStagedBytes(cluster *catalogv1.Cluster) uint64 {
	return cluster.GetStagedPackBytes() + cluster.GetStagedPackCount()*stagedPackOverheadBytes
}

// checkStagingSpace bounds what every server must hold. The servers admit less, but each sees only its own share of
// the packs that are not published yet. After this rejection a host asks them again, and then waits for the store.
func (t *transaction) checkStagingSpace(addedBytes uint64) error {
	limitBytes := GetStagingCapacity(t.getStagingRegistry()) / 10 * 9
	if usedBytes := GetStagedBytes(t.cluster); usedBytes+addedBytes > limitBytes {
		return errcode.StaleReceipt.Errorf("staged packs take %d of %d bytes, and the checkpoint needs %d more",
			usedBytes, limitBytes, addedBytes)
	}
	return nil
}

func getOrAddRegistration(registry *catalogv1.StagingRegistry, serverName string) *catalogv1.StagingRegistration {
	registration := FindRegistration(registry, serverName)
	if registration == nil {
		registration = &catalogv1.StagingRegistration{ServerName: serverName}
		registry.Servers = append(registry.Servers, registration)
	}
	return registration
}

func (t *transaction) registerStaging(command *catalogv1.RegisterStaging) (*controlv1.RegisterStagingResponse, error) {
	members := t.command.GetServerNames()
	if !slices.Contains(members, command.GetServerName()) {
		return nil, errcode.FailedPrecondition.Errorf("server %q is not a member", command.GetServerName())
	}
	registry := cmp.Or(t.getStagingRegistry(), &catalogv1.StagingRegistry{})
	registry.Index = t.index
	registry.Servers = slices.DeleteFunc(registry.Servers, func(registration *catalogv1.StagingRegistration) bool {
		return !slices.Contains(members, registration.GetServerName())
	})
	registration := getOrAddRegistration(registry, command.GetServerName())
	registration.Incarnation = t.index
	registration.CapacityBytes = command.GetCapacityBytes()
	t.put(newKey(stagingRegistryTable), registry)
	return &controlv1.RegisterStagingResponse{Incarnation: t.index}, nil
}

// retireStaging returns the index after which no publication has counted a receipt of the server.
func (t *transaction) retireStaging(command *catalogv1.RetireStaging) uint64 {
	registry := cmp.Or(t.getStagingRegistry(), &catalogv1.StagingRegistry{})
	registration := getOrAddRegistration(registry, command.GetServerName())
	registration.RetireIndex = cmp.Or(registration.GetRetireIndex(), t.index)
	t.put(newKey(stagingRegistryTable), registry)
	return registration.GetRetireIndex()
}

// checkReceipts requires a receipt from the current process of a majority of the members. An earlier process may have
// had another disk, and its successor must fetch only the packs that were published before its registration.
func (t *transaction) checkReceipts(staging *controlv1.Staging) error {
	registry := t.getStagingRegistry()
	currentCount := 0
	for _, name := range t.command.GetServerNames() {
		registration := FindRegistration(registry, name)
		isCurrent := func(receipt *controlv1.Receipt) bool {
			return receipt.GetServerName() == name && receipt.GetIncarnation() == registration.GetIncarnation()
		}
		if CanStage(registration) && slices.ContainsFunc(staging.GetReceipts(), isCurrent) {
			currentCount++
		}
	}
	if memberCount := len(t.command.GetServerNames()); currentCount <= memberCount/2 {
		return errcode.StaleReceipt.Errorf("pack %s has current receipts from %d of %d servers, which is no majority",
			contract.DecodePackID(staging.GetId()), currentCount, memberCount)
	}
	return nil
}
