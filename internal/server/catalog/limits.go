package catalog

import (
	"cmp"
	"crypto/sha256"

	"github.com/nuvola-labs/tine/api/controlv1"
	"github.com/nuvola-labs/tine/internal/base/errcode"
	"github.com/nuvola-labs/tine/internal/base/lazyregexp"
	"github.com/nuvola-labs/tine/internal/protocol/limits"
	"github.com/nuvola-labs/tine/internal/protocol/naming"
	"github.com/nuvola-labs/tine/internal/server/catalog/catalogv1"
)

// Lengths are in bytes.
const (
	maxIdentifierLength = 64
	maxAddressLength    = 300
	maxRootLength       = 16 << 10
)

var (
	commitPattern = lazyregexp.New(`^([0-9a-f]{40}|[0-9a-f]{64})$`)
)

func checkMountIdentity(mount *controlv1.MountIdentity) error {
	return cmp.Or(
		limits.CheckToken("host id", mount.GetHostId(), maxIdentifierLength),
		limits.CheckToken("mount id", mount.GetMountId(), maxIdentifierLength),
	)
}

func checkRef(text string) error {
	_, err := naming.ParseRef(text)
	return err
}

func checkCommand(command *catalogv1.Command) error {
	switch operation := command.GetOperation().(type) {
	case *catalogv1.Command_Reconcile:
		return checkReconcile(operation.Reconcile)
	case *catalogv1.Command_Fork:
		return checkFork(operation.Fork)
	case *catalogv1.Command_Acquire:
		r := operation.Acquire
		return cmp.Or(
			limits.CheckRequestID(r.GetRequestId()),
			checkMountIdentity(r.GetMount()),
			limits.CheckName(r.GetName()),
			limits.CheckOptions(r.GetOptions()),
			limits.CheckCount("length of the run's request id", len(r.GetUnstartedRunId()), limits.MaxRequestIDLength),
		)
	case *catalogv1.Command_Pin:
		r := operation.Pin
		return cmp.Or(limits.CheckRequestID(r.GetRequestId()), checkMountIdentity(r.GetMount()), checkRef(r.GetRef()))
	case *catalogv1.Command_Activate:
		return checkMountIdentity(operation.Activate.GetMount())
	case *catalogv1.Command_Release:
		if unmount := operation.Release.GetUnmount(); unmount != nil {
			return cmp.Or(limits.CheckRequestID(unmount.GetRequestId()),
				checkMountIdentity(operation.Release.GetMount()))
		}
		return checkMountIdentity(operation.Release.GetMount())
	case *catalogv1.Command_RetainHead:
		if id := operation.RetainHead.GetRequestId(); id != "" {
			return cmp.Or(limits.CheckRequestID(id), checkMountIdentity(operation.RetainHead.GetMount()))
		}
		return checkMountIdentity(operation.RetainHead.GetMount())
	case *catalogv1.Command_Publish:
		return checkPublish(operation.Publish)
	case *catalogv1.Command_DeleteWorkspace:
		return cmp.Or(
			limits.CheckRequestID(operation.DeleteWorkspace.GetRequestId()),
			limits.CheckName(operation.DeleteWorkspace.GetName()),
		)
	case *catalogv1.Command_DeleteMatching:
		return checkDeleteMatching(operation.DeleteMatching)
	case *catalogv1.Command_SetOptions:
		r := operation.SetOptions
		added := &controlv1.WorkspaceOptions{
			Labels:          r.GetSetLabels(),
			Ttl:             r.GetTtl(),
			ExcludePatterns: r.GetAddExcludePatterns(),
		}
		return cmp.Or(limits.CheckRequestID(r.GetRequestId()), limits.CheckName(r.GetName()),
			limits.CheckOptions(added))
	case *catalogv1.Command_SetCollection:
		return limits.CheckRequestID(operation.SetCollection.GetRequestId())
	case *catalogv1.Command_SetRetention:
		return checkSetRetention(operation.SetRetention)
	case *catalogv1.Command_BindRoute:
		return cmp.Or(limits.CheckRequestID(operation.BindRoute.GetRequestId()),
			limits.CheckName(operation.BindRoute.GetWorkspace()))
	case *catalogv1.Command_RevokeToken:
		return limits.CheckToken("token id", operation.RevokeToken.GetTokenId(), maxIdentifierLength)
	case *catalogv1.Command_RemoveHost:
		return checkRemoveHost(operation.RemoveHost)
	case *catalogv1.Command_RepeatRemoval:
		return limits.CheckToken("host id", operation.RepeatRemoval.GetHostId(), maxIdentifierLength)
	case *catalogv1.Command_RecordBundle:
		return checkRecordBundle(operation.RecordBundle)
	case *catalogv1.Command_RecordStored:
		return limits.CheckCount("number of stored packs", len(operation.RecordStored.GetPacks()),
			limits.MaxStoredPackCount)
	case nil:
		return errcode.InvalidArgument.Errorf("the command has no operation")
	default:
		return nil
	}
}

func checkReconcile(r *controlv1.ReconcileRequest) error {
	err := cmp.Or(limits.CheckRequestID(r.GetRequestId()),
		limits.CheckToken("host id", r.GetHostId(), maxIdentifierLength),
		limits.CheckCount("length of the peer address", len(r.GetPeerAddress()), maxAddressLength),
		limits.CheckCount("length of the instance id", len(r.GetInstanceId()), maxIdentifierLength),
		limits.CheckCount("length of the session token", len(r.GetSessionToken()), maxIdentifierLength),
		limits.CheckCount("number of claims", len(r.GetClaims()), limits.MaxClaimCount),
		limits.CheckCount("number of ended mounts", len(r.GetEndedMountIds()), limits.MaxClaimCount),
		limits.CheckCount("number of mount series", len(r.GetLastMountIds()), limits.MaxMountSeriesCount))
	for _, claim := range r.GetClaims() {
		err = cmp.Or(err, limits.CheckToken("mount id", claim.GetMountId(), maxIdentifierLength),
			limits.CheckCount("number of a claim's checkpoints", len(claim.GetCheckpoints()),
				maxClaimedCheckpointCount))
		for _, claimed := range claim.GetCheckpoints() {
			if length := len(claimed.GetDigest()); length != sha256.Size {
				return errcode.InvalidArgument.Errorf("a claimed digest has %d bytes; expected %d", length, sha256.Size)
			}
		}
	}
	return err
}

func checkRemoveHost(r *controlv1.RemoveHostRequest) error {
	if r.GetLapsedFor() == nil {
		return cmp.Or(limits.CheckRequestID(r.GetRequestId()),
			limits.CheckToken("host", r.GetHost(), maxIdentifierLength))
	}
	if r.GetHost() != "" || r.GetAllowUnregistered() || r.GetAllIds() {
		return errcode.InvalidArgument.Errorf("give either a host or lapsed_for, not both")
	}
	return cmp.Or(limits.CheckRequestID(r.GetRequestId()), limits.CheckDuration("lapsed_for", r.GetLapsedFor()))
}

func checkFork(r *controlv1.ForkRequest) error {
	err := cmp.Or(limits.CheckRequestID(r.GetRequestId()), checkRef(r.GetRef()), limits.CheckOptions(r.GetOptions()))
	if r.GetName() != "" {
		err = cmp.Or(err, limits.CheckName(r.GetName()))
	}
	if r.GetMount() != nil {
		err = cmp.Or(err, checkMountIdentity(r.GetMount()))
	}
	return err
}

func checkPublish(r *controlv1.PublishRequest) error {
	if len(r.GetDigest()) != sha256.Size || len(r.GetRoot()) == 0 {
		return errcode.InvalidArgument.Errorf("the digest has %d bytes and the root %d; expected %d and at least 1",
			len(r.GetDigest()), len(r.GetRoot()), sha256.Size)
	}
	if r.GetMountPath() != "" {
		if err := limits.CheckMountPath(r.GetMountPath()); err != nil {
			return err
		}
	}
	for _, commit := range []string{r.GetGitCommit(), r.GetCheckoutCommit()} {
		if commit != "" && !commitPattern.MatchString(commit) {
			return errcode.InvalidArgument.Errorf(
				"git commit %.100q: expected 40 or 64 lowercase hexadecimal digits", commit)
		}
	}
	return cmp.Or(limits.CheckRequestID(r.GetRequestId()), checkMountIdentity(r.GetMount()),
		limits.CheckMessage(r.GetMessage()), limits.CheckCheckpointLabels(r.GetLabels()),
		limits.CheckCount("length of the root", len(r.GetRoot()), maxRootLength),
		limits.CheckCount("number of packs", len(r.GetPacks()), limits.MaxPackCount),
		limits.CheckCount("number of sources", len(r.GetSources()), limits.MaxSourceCount))
}

func checkDeleteMatching(r *controlv1.DeleteMatchingRequest) error {
	parsed, err := parseNewFilter(r.GetFilter())
	if err == nil && len(parsed.terms) == 0 && parsed.minimumAge == 0 {
		err = errcode.InvalidArgument.Errorf(
			"the filter is empty and would delete every workspace; give a selector or an age",
		)
	}
	return cmp.Or(err, limits.CheckRequestID(r.GetRequestId()), checkNameToken(r.GetPageToken()))
}
