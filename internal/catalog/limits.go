package catalog

import (
	"cmp"
	"crypto/sha256"
	"strings"
	"time"
	"unicode"
	"unicode/utf8"

	"google.golang.org/protobuf/types/known/durationpb"

	"github.com/nuvola-labs/tine/api/controlv1"
	"github.com/nuvola-labs/tine/internal/catalog/catalogv1"
	"github.com/nuvola-labs/tine/internal/errcode"
	"github.com/nuvola-labs/tine/internal/lazyregexp"
)

// The limits of the catalog. Lengths are in bytes.
const (
	MaxNameLength       = 128
	MaxRequestIDLength  = 192
	MaxMessageLength    = 4096
	MaxLabelCount       = 32
	MaxLabelKeyLength   = 63
	MaxLabelValueLength = 255
	MaxPatternCount     = 128
	MaxPatternLength    = 256
	MaxClaimCount       = 20_000
	MaxSourceCount      = 256
	MaxStoredPackCount  = 256
	MaxPackCount        = 100_000
	MaxTTL              = 100 * 365 * 24 * time.Hour

	maxIdentifierLength = 64
	maxAddressLength    = 300
	maxMountPathLength  = 4096
	maxRootLength       = 16 << 10
)

var (
	namePattern     = lazyregexp.New(`^[A-Za-z0-9][A-Za-z0-9._-]*$`)
	labelKeyPattern = lazyregexp.New(`^[A-Za-z0-9][A-Za-z0-9._/-]*$`)
	commitPattern   = lazyregexp.New(`^([0-9a-f]{40}|[0-9a-f]{64})$`)
)

// CheckName returns an InvalidArgument error unless name can be a workspace's name.
func CheckName(name string) error {
	if len(name) > MaxNameLength || !namePattern.MatchString(name) {
		return errcode.InvalidArgument.Errorf(
			"workspace name %.200q: use 1 to %d letters, digits, '.', '_' or '-', starting with a letter or digit",
			name, MaxNameLength,
		)
	}
	return nil
}

// CheckRequestID returns an InvalidArgument error unless id can be a request id.
func CheckRequestID(id string) error { return checkToken("request id", id, MaxRequestIDLength) }

func checkToken(parameter, value string, limit int) error {
	if value == "" || len(value) > limit || strings.ContainsFunc(value, unicode.IsControl) {
		return errcode.InvalidArgument.Errorf(
			"%s %.300q: use 1 to %d bytes with no control character", parameter, value, limit,
		)
	}
	return nil
}

func checkLimit(parameter string, count, limit int) error {
	if count > limit {
		return errcode.InvalidArgument.Errorf("the %s is %d, and the limit is %d", parameter, count, limit)
	}
	return nil
}

func checkLabel(name, value string) error {
	if len(name) > MaxLabelKeyLength || !labelKeyPattern.MatchString(name) {
		return errcode.InvalidArgument.Errorf(
			"label key %.100q: use 1 to %d letters, digits, '.', '_', '/' or '-', starting with a letter or digit",
			name, MaxLabelKeyLength,
		)
	}
	if len(value) > MaxLabelValueLength || strings.Contains(value, ",") ||
		strings.ContainsFunc(value, unicode.IsControl) {
		return errcode.InvalidArgument.Errorf(
			"value %.300q of label %q: use at most %d bytes with no comma or control character",
			value, name, MaxLabelValueLength,
		)
	}
	return nil
}

func checkDuration(parameter string, duration *durationpb.Duration) error {
	if value := duration.AsDuration(); value < 0 || value > MaxTTL {
		return errcode.InvalidArgument.Errorf("%s %s: use a duration from 0 to 100 years", parameter, value)
	}
	return nil
}

func checkOptionCounts(options *controlv1.WorkspaceOptions) error {
	return cmp.Or(
		checkLimit("number of labels", len(options.GetLabels()), MaxLabelCount),
		checkLimit("number of exclude patterns", len(options.GetExcludePatterns()), MaxPatternCount))
}

// CheckOptions returns an InvalidArgument error unless options are within the limits.
func CheckOptions(options *controlv1.WorkspaceOptions) error {
	err := cmp.Or(checkOptionCounts(options), checkDuration("ttl", options.GetTtl()))
	for name, value := range options.GetLabels() {
		err = cmp.Or(err, checkLabel(name, value))
	}
	for _, pattern := range options.GetExcludePatterns() {
		err = cmp.Or(err, checkToken("exclude pattern", pattern, MaxPatternLength))
	}
	return err
}

// CheckMessage returns an InvalidArgument error unless message can be a checkpoint's message.
func CheckMessage(message string) error {
	return checkLimit("length of the message in bytes", len(message), MaxMessageLength)
}

func checkMountIdentity(mount *controlv1.MountIdentity) error {
	return cmp.Or(
		checkToken("host id", mount.GetHostId(), maxIdentifierLength),
		checkToken("mount id", mount.GetMountId(), maxIdentifierLength),
	)
}

func checkRef(text string) error {
	_, err := ParseRef(text)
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
			CheckRequestID(r.GetRequestId()),
			checkMountIdentity(r.GetMount()),
			CheckName(r.GetName()),
			CheckOptions(r.GetOptions()),
			checkLimit("length of the run's request id", len(r.GetUnstartedRunId()), MaxRequestIDLength),
		)
	case *catalogv1.Command_Pin:
		r := operation.Pin
		return cmp.Or(CheckRequestID(r.GetRequestId()), checkMountIdentity(r.GetMount()), checkRef(r.GetRef()))
	case *catalogv1.Command_Activate:
		return checkMountIdentity(operation.Activate.GetMount())
	case *catalogv1.Command_Release:
		return checkMountIdentity(operation.Release.GetMount())
	case *catalogv1.Command_RetainHead:
		if id := operation.RetainHead.GetRequestId(); id != "" {
			return cmp.Or(CheckRequestID(id), checkMountIdentity(operation.RetainHead.GetMount()))
		}
		return checkMountIdentity(operation.RetainHead.GetMount())
	case *catalogv1.Command_Publish:
		return checkPublish(operation.Publish)
	case *catalogv1.Command_DeleteWorkspace:
		return cmp.Or(
			CheckRequestID(operation.DeleteWorkspace.GetRequestId()), CheckName(operation.DeleteWorkspace.GetName()),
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
		return cmp.Or(CheckRequestID(r.GetRequestId()), CheckName(r.GetName()), CheckOptions(added))
	case *catalogv1.Command_SetCollection:
		return CheckRequestID(operation.SetCollection.GetRequestId())
	case *catalogv1.Command_RemoveHost:
		return checkRemoveHost(operation.RemoveHost)
	case *catalogv1.Command_RepeatRemoval:
		return checkToken("host id", operation.RepeatRemoval.GetHostId(), maxIdentifierLength)
	case *catalogv1.Command_RecordStored:
		return checkLimit("number of stored packs", len(operation.RecordStored.GetPacks()), MaxStoredPackCount)
	case nil:
		return errcode.InvalidArgument.Errorf("the command has no operation")
	default:
		return nil
	}
}

func checkReconcile(r *controlv1.ReconcileRequest) error {
	err := cmp.Or(CheckRequestID(r.GetRequestId()), checkToken("host id", r.GetHostId(), maxIdentifierLength),
		checkLimit("length of the peer address", len(r.GetPeerAddress()), maxAddressLength),
		checkLimit("length of the instance id", len(r.GetInstanceId()), maxIdentifierLength),
		checkLimit("length of the session token", len(r.GetSessionToken()), maxIdentifierLength),
		checkLimit("number of claims", len(r.GetClaims()), MaxClaimCount),
		checkLimit("number of ended mounts", len(r.GetEndedMountIds()), MaxClaimCount))
	for _, claim := range r.GetClaims() {
		err = cmp.Or(err, checkToken("mount id", claim.GetMountId(), maxIdentifierLength),
			checkLimit("number of a claim's checkpoints", len(claim.GetCheckpoints()), maxClaimedCheckpointCount))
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
		return cmp.Or(CheckRequestID(r.GetRequestId()), checkToken("host", r.GetHost(), maxIdentifierLength))
	}
	if r.GetHost() != "" || r.GetAllowUnregistered() || r.GetAllIds() {
		return errcode.InvalidArgument.Errorf("give either a host or lapsed_for, not both")
	}
	return cmp.Or(CheckRequestID(r.GetRequestId()), checkDuration("lapsed_for", r.GetLapsedFor()))
}

func checkFork(r *controlv1.ForkRequest) error {
	err := cmp.Or(CheckRequestID(r.GetRequestId()), checkRef(r.GetRef()), CheckOptions(r.GetOptions()))
	if r.GetName() != "" {
		err = cmp.Or(err, CheckName(r.GetName()))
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
		if err := CheckMountPath(r.GetMountPath()); err != nil {
			return err
		}
	}
	for _, commit := range []string{r.GetGitCommit(), r.GetCheckoutCommit()} {
		if commit != "" && !commitPattern.MatchString(commit) {
			return errcode.InvalidArgument.Errorf(
				"git commit %.100q: expected 40 or 64 lowercase hexadecimal digits", commit)
		}
	}
	return cmp.Or(CheckRequestID(r.GetRequestId()), checkMountIdentity(r.GetMount()), CheckMessage(r.GetMessage()),
		checkLimit("length of the root", len(r.GetRoot()), maxRootLength),
		checkLimit("number of packs", len(r.GetPacks()), MaxPackCount),
		checkLimit("number of sources", len(r.GetSources()), MaxSourceCount))
}

func checkDeleteMatching(r *controlv1.DeleteMatchingRequest) error {
	parsed, err := parseNewFilter(r.GetFilter())
	if err == nil && len(parsed.terms) == 0 && parsed.minimumAge == 0 {
		err = errcode.InvalidArgument.Errorf(
			"the filter is empty and would delete every workspace; give a selector or an age",
		)
	}
	return cmp.Or(err, CheckRequestID(r.GetRequestId()), checkNameToken(r.GetPageToken()))
}

// CheckMountPath fails unless path can be stored with a checkpoint.
func CheckMountPath(path string) error {
	if !strings.HasPrefix(path, "/") || strings.Contains(path, "\x00") || !utf8.ValidString(path) {
		return errcode.InvalidArgument.Errorf("mount path %.100q: expected an absolute path in UTF-8", path)
	}
	return checkLimit("length of the mount path", len(path), maxMountPathLength)
}
