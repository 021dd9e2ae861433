// Package limits has the limits of the control service, and the checks that both its callers and the catalog apply.
package limits

import (
	"cmp"
	"strings"
	"time"
	"unicode"
	"unicode/utf8"

	"google.golang.org/protobuf/types/known/durationpb"

	"github.com/nuvola-labs/tine/api/controlv1"
	"github.com/nuvola-labs/tine/internal/base/errcode"
	"github.com/nuvola-labs/tine/internal/base/lazyregexp"
)

// Lengths are in bytes.
const (
	MaxNameLength           = 128
	MaxRequestIDLength      = 192
	MaxMessageLength        = 4096
	MaxLabelCount           = 32
	MaxCheckpointLabelCount = 8
	MaxLabelKeyLength       = 63
	MaxLabelValueLength     = 255
	MaxPatternCount         = 128
	MaxPatternLength        = 256
	MaxClaimCount           = 20_000
	MaxSourceCount          = 256
	MaxStoredPackCount      = 256
	MaxPackCount            = 100_000
	MaxTTL                  = 100 * 365 * 24 * time.Hour
	// MaxMountSeriesCount bounds ReconcileRequest.last_mount_ids.
	MaxMountSeriesCount = 128
	// MaxStagedPackCount is the number of staged packs in one publication.
	MaxStagedPackCount = 8
	// MaxCheckedCopyCount is the number of packs in one CheckCopies.
	MaxCheckedCopyCount = 4096
	// MaxRestoredPathCount is the number of chosen paths in one restore.
	MaxRestoredPathCount = 10_000
	// MaxSuspectPackCount is the number of packs in one ReportSuspectPacks or FindSuspectPacks.
	MaxSuspectPackCount = 1024
	// FrequentForkCount mounted forks within FrequentForkWindow make a workspace one that is forked often.
	FrequentForkCount = 8
	// FrequentForkWindow is how long a fork counts.
	FrequentForkWindow = time.Hour
	// MaxExemptCount is the number of checkpoints that a workspace retains beyond keep_last.
	MaxExemptCount = 16

	maxMountPathLength = 4096
)

var (
	namePattern     = lazyregexp.New(`^[A-Za-z0-9][A-Za-z0-9._-]*$`)
	labelKeyPattern = lazyregexp.New(`^[A-Za-z0-9][A-Za-z0-9._/-]*$`)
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
func CheckRequestID(id string) error { return CheckToken("request id", id, MaxRequestIDLength) }

// CheckToken returns an InvalidArgument error unless value has 1 to limit bytes, and no control character.
func CheckToken(parameter, value string, limit int) error {
	if value == "" || len(value) > limit || strings.ContainsFunc(value, unicode.IsControl) {
		return errcode.InvalidArgument.Errorf(
			"%s %.300q: use 1 to %d bytes with no control character", parameter, value, limit,
		)
	}
	return nil
}

// CheckCount returns an InvalidArgument error if count exceeds limit.
func CheckCount(parameter string, count, limit int) error {
	if count > limit {
		return errcode.InvalidArgument.Errorf("the %s is %d, and the limit is %d", parameter, count, limit)
	}
	return nil
}

// CheckLabel returns an InvalidArgument error unless name and value can form a label.
func CheckLabel(name, value string) error {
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

// CheckDuration returns an InvalidArgument error unless duration is from 0 to MaxTTL.
func CheckDuration(parameter string, duration *durationpb.Duration) error {
	if value := duration.AsDuration(); value < 0 || value > MaxTTL {
		return errcode.InvalidArgument.Errorf("%s %s: use a duration from 0 to 100 years", parameter, value)
	}
	return nil
}

// CheckOptionCounts is the part of CheckOptions that counts labels and patterns.
func CheckOptionCounts(options *controlv1.WorkspaceOptions) error {
	return cmp.Or(
		CheckCount("number of labels", len(options.GetLabels()), MaxLabelCount),
		CheckCount("number of exclude patterns", len(options.GetExcludePatterns()), MaxPatternCount))
}

// CheckOptions returns an InvalidArgument error unless options are within the limits.
func CheckOptions(options *controlv1.WorkspaceOptions) error {
	err := cmp.Or(CheckOptionCounts(options), CheckDuration("ttl", options.GetTtl()))
	for name, value := range options.GetLabels() {
		err = cmp.Or(err, CheckLabel(name, value))
	}
	for _, pattern := range options.GetExcludePatterns() {
		err = cmp.Or(err, CheckToken("exclude pattern", pattern, MaxPatternLength))
	}
	copyUpPatterns := options.GetMountSettings().GetCopyUp()
	err = cmp.Or(err, CheckCount("number of copy-up patterns", len(copyUpPatterns), MaxPatternCount))
	for _, pattern := range copyUpPatterns {
		err = cmp.Or(err, CheckCount("length of a copy-up pattern", len(pattern), MaxPatternLength))
	}
	return err
}

// CheckCheckpointLabels returns an InvalidArgument error unless a checkpoint can have labels.
func CheckCheckpointLabels(labels map[string]string) error {
	err := CheckCount("number of a checkpoint's labels", len(labels), MaxCheckpointLabelCount)
	for name, value := range labels {
		err = cmp.Or(err, CheckLabel(name, value))
	}
	return err
}

// CheckMessage returns an InvalidArgument error unless message can be a checkpoint's message.
func CheckMessage(message string) error {
	return CheckCount("length of the message in bytes", len(message), MaxMessageLength)
}

// CheckMountPath fails unless path can be stored with a checkpoint.
func CheckMountPath(path string) error {
	if !strings.HasPrefix(path, "/") || strings.Contains(path, "\x00") || !utf8.ValidString(path) {
		return errcode.InvalidArgument.Errorf("mount path %.100q: expected an absolute path in UTF-8", path)
	}
	return CheckCount("length of the mount path", len(path), maxMountPathLength)
}
