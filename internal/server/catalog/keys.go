package catalog

import (
	"encoding/binary"

	"github.com/nuvola-labs/tine/api/controlv1"
	"github.com/nuvola-labs/tine/internal/format/pack"
)

// key is a table byte followed by big-endian numbers and zero-terminated strings, so rows sort by their components
// and the key of the leading components is a prefix.
type key []byte

const (
	clusterTable         = 'A' // () -> Cluster
	workspaceTable       = 'W' // (workspace) -> Workspace
	nameTable            = 'N' // (name) -> workspace
	labelTable           = 'a' // (KEY or KEY=VALUE, name, workspace)
	ageTable             = 't' // (period in which the age started, name, workspace)
	expiryTable          = 'E' // (time, workspace)
	checkpointTable      = 'C' // (workspace, sequence) -> Checkpoint
	releasedTable        = 'i' // (workspace, sequence)
	policyTable          = 'o' // (name) -> StoredPolicy
	digestTable          = 'D' // (digest, workspace, sequence)
	commitTable          = 'G' // (workspace, git commit, sequence)
	auditTable           = 'F' // (workspace, sequence) -> Audit
	packTable            = 'P' // (workspace, epoch, attempt, nonce) -> Pack
	hostTable            = 'H' // (host) -> Host
	removedNameTable     = 'B' // (certificate name)
	removedHostTable     = 'K' // (host) -> RemovedHost
	mountTable           = 'M' // (host, mount) -> Mount
	lostMountTable       = 'L' // (host, mount)
	pinTable             = 'I' // (workspace, host, mount)
	requestTable         = 'R' // (request id) -> Request
	requestExpiryTable   = 'T' // (time, request id)
	referenceTable       = 'O' // (dependent, source workspace, source sequence) -> Reference
	dependentTable       = 'X' // (source workspace, source sequence, dependent)
	frontierTable        = 'Y' // (owner, dependent) -> Frontier
	frontierByDependents = 'Z' // (dependent, owner)
	taskTable            = 'Q' // (workspace) -> Task
	rewriteHintTable     = 'V' // (workspace) -> RewriteHint
	stagedTable          = 'U' // (index of the Publish, ordinal unless 0) -> StagedPack
	stagedSequenceTable  = 'S' // (workspace, sequence, ordinal unless 0) -> key in stagedTable
	stagedDependentTable = 'x' // (source workspace, source sequence, dependent)
	stagingRegistryTable = 'J' // () -> StagingRegistry
	rollBackTable        = 'b' // (workspace)
	deferredPackTable    = 'd' // (workspace, epoch, attempt, nonce) -> Pack
	repairTable          = 'r' // (digest, workspace, sequence)
	tokenUsageTable      = 'u' // (token id) -> TokenUsage
	revokedTokenTable    = 'v' // (token id)
	formerNameTable      = 'n' // (name, deleted workspace that had a fenced mount)
	eventTable           = 'e' // (number) -> Event
	scrubProgressTable   = 's' // () -> ScrubProgress
	suspectPackTable     = 'p' // (workspace, epoch, attempt, nonce) -> SuspectPack
	lossMarkTable        = 'c' // (workspace, sequence)
	lossSearchTable      = 'q' // (workspace) -> LossSearch
	lostPackTable        = 'l' // (workspace, epoch, attempt, nonce) -> StagedPack
	bundleTable          = 'g' // (slot, lane) -> Bundle
	bundleContentTable   = 'm' // (slot, lane, number) -> BundleContent
	bundleQueueTable     = 'h' // (steady time, slot, lane)
)

const numberLength = 8

func newKey(table byte, numbers ...uint64) key {
	return append(make(key, 0, 64), table).addNumbers(numbers...)
}

// The add methods may reuse the receiver's array, as append does.

func (k key) addNumbers(numbers ...uint64) key {
	for _, number := range numbers {
		k = binary.BigEndian.AppendUint64(k, number)
	}
	return k
}

func (k key) addStrings(values ...string) key {
	for _, value := range values {
		k = append(append(k, value...), 0)
	}
	return k
}

func (k key) addBytes(value []byte) key { return append(k, value...) }

// getNumber decodes the number at the given index of a key suffix that consists of numbers.
func (k key) getNumber(index int) uint64 { return binary.BigEndian.Uint64(k[index*numberLength:]) }

// getString decodes a key suffix that consists of one string.
func (k key) getString() string { return string(k[:len(k)-1]) }

// getPrefixEnd returns the least key after all keys that start with k.
func (k key) getPrefixEnd() key {
	end := append(key(nil), k...)
	for end[len(end)-1] == 0xff { // The table byte ends the loop.
		end = end[:len(end)-1]
	}
	end[len(end)-1]++
	return end
}

func newCheckpointKey(id *controlv1.CheckpointID) key {
	return newKey(checkpointTable, id.GetWorkspaceId(), id.GetSequence())
}

func newPackKey(id pack.ID) key {
	return newKey(packTable, id.Workspace, id.Epoch, id.Attempt, id.Nonce)
}

// decodePackSuffix decodes what follows the workspace in a pack's key.
func decodePackSuffix(workspaceID uint64, suffix key) pack.ID {
	return pack.ID{
		Workspace: workspaceID, Epoch: suffix.getNumber(0), Attempt: suffix.getNumber(1), Nonce: suffix.getNumber(2),
	}
}

func newMountKey(hostID, mountID string) key { return newKey(mountTable).addStrings(hostID, mountID) }

func newRequestKey(requestID string) key { return newKey(requestTable).addStrings(requestID) }
