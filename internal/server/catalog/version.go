package catalog

// FormatVersion is the version of the commands and rows that this release writes, and the newest that it reads.
const FormatVersion = 5

// behavior is a change to the effect of an existing command. Its value is the first format version with the change.
//
// A server replays its log after an upgrade, and all replicas must compute the same rows. A command therefore keeps
// the effect that it had in the release that logged it: code that changes an effect tests transaction.has with a
// constant of this file. A new operation, or a request field that earlier releases never set, needs no constant.
type behavior uint32

// Format version 2 is release 0.2.0.
const (
	attemptPrefixes     behavior = 2
	auditAfterFence     behavior = 2
	expiryTimes         behavior = 2
	hostRowRemoval      behavior = 2
	requestFingerprints behavior = 2
)

// Format version 3 is the builds of release 0.3.0 up to f4357d8c.
const (
	ambiguousHostNames    behavior = 3
	derivedPatterns       behavior = 3
	flushBaseForEachFence behavior = 3
	importMounts          behavior = 3
	lostPackRows          behavior = 3
	packRegistrationIndex behavior = 3
	pinOnlyHosts          behavior = 3
	auditedResume         behavior = 3
	replacedInstancePins  behavior = 3
	replacedLeases        behavior = 3
	retentionOfUsed       behavior = 3
	supersededHostIDs     behavior = 3
)

// Format version 4 is release 0.3.0.
const (
	idempotentRetainHead  behavior = 4
	permanentReplacedPins behavior = 4
	provisionalMounts     behavior = 4
	readerMounts          behavior = 4
	repairCheckpoints     behavior = 4
)

// Format version 5 is release 0.4.0.
const (
	// lostEpochs records the epoch in which a mount lost its lease.
	lostEpochs behavior = 5
	// pinsAfterRestart keeps the pins of unclaimed mounts also for a restarted process with the same instance id.
	pinsAfterRestart behavior = 5
	// pinsAfterRestore keeps them in a restored catalog too, unless a mount's number shows that it has ended.
	pinsAfterRestore behavior = 5
	// finalRejections makes a rejection the result of its request id.
	finalRejections behavior = 5
	// exactSequenceZero makes NAME@0 of a new fork no alias of a start above a restore.
	exactSequenceZero behavior = 5
	// snapshotAuthors makes a fork by digest inherit from the workspace that first saved the snapshot.
	snapshotAuthors behavior = 5
	// eventLog records the changes of workspaces.
	eventLog behavior = 5
	// formerNames lets a name find the fenced mounts of a deleted workspace.
	formerNames behavior = 5
	// stagedSources lets a publication have an incomplete source in another workspace.
	stagedSources behavior = 5
	// workspaceIndexes keeps the indexes of labels and ages.
	workspaceIndexes behavior = 5
	// retentionPolicies makes RetainHead exempt a head in a workspace with no keep_last too.
	retentionPolicies behavior = 5
	// unmountedClaims lets a claim end a lease as an unmount does.
	unmountedClaims behavior = 5
	// retainedReferences makes a narrowing keep the references to a retained origin and to the last retained sources.
	retainedReferences behavior = 5
	// stagingLimit rejects a publication whose staged packs some server may be unable to hold.
	stagingLimit behavior = 5
	// stagedHostIDs records the id of a staged pack's host.
	stagedHostIDs behavior = 5
	// reversibleRollBacks makes a roll-back keep the checkpoints that it passes over, and record them for rollForward.
	reversibleRollBacks behavior = 5
	// autosaveMarks marks a new autosave as unconfirmed, which lets a policy thin it.
	autosaveMarks behavior = 5
)

// has reports whether the release that logged the command had b.
func (t *transaction) has(b behavior) bool { return t.command.GetFormatVersion() >= uint32(b) }
