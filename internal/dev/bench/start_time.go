package bench

import (
	"context"
	"errors"
	"math"
	"strconv"
	"strings"
	"time"

	"github.com/nuvola-labs/tine/api/controlv1"
	"github.com/nuvola-labs/tine/internal/base/errcode"
	"github.com/nuvola-labs/tine/internal/dev/bench/measure"
)

const (
	labelPollInterval = 400 * time.Millisecond
	labelTimeout      = time.Hour
	maxUnixSeconds    = math.MaxInt64 / float64(time.Second)
)

// ParseStartTime parses Unix seconds, which may have a fraction, or an RFC 3339 time.
func ParseStartTime(text string) (time.Time, error) {
	if seconds, err := strconv.ParseFloat(text, 64); err == nil && math.Abs(seconds) < maxUnixSeconds {
		return time.UnixMilli(int64(math.Round(seconds * 1000))), nil
	}
	parsed, err := time.Parse(time.RFC3339, text)
	if err != nil {
		return parsed, errcode.InvalidArgument.Errorf(
			"%q is neither Unix seconds nor a time such as 2030-01-02T15:04:05Z", text,
		)
	}
	return parsed, nil
}

// findStartTime returns the time of the first arrival, which is not in the past and has a monotonic reading.
func (r *run) findStartTime(ctx context.Context) (time.Time, error) {
	startAt := r.StartAt
	if r.StartLabel != "" {
		var err error
		startAt, err = r.waitForStartLabel(ctx)
		if err != nil {
			return time.Time{}, err
		}
	}
	now := time.Now()
	if startAt.IsZero() {
		return now, nil
	}
	delay := startAt.Sub(now)
	if delay < 0 {
		return now, errcode.FailedPrecondition.Errorf(
			"the preparation ended %v after the start time: choose a later one", -delay.Round(time.Millisecond),
		)
	}
	return now.Add(delay), nil
}

// waitForStartLabel asks the servers, not a host, so that it works on a machine whose daemon has not started.
func (r *run) waitForStartLabel(ctx context.Context) (time.Time, error) {
	if err := r.requireBackend(); err != nil {
		return time.Time{}, err
	}
	name, _, _ := strings.Cut(r.Tree.Ref, "@")
	r.announcePhase("waiting for the label %q of workspace %q", r.StartLabel, name)
	ctx, cancel := context.WithTimeout(ctx, labelTimeout)
	defer cancel()
	for {
		response, err := r.control.Resolve(ctx, &controlv1.ResolveRequest{Ref: name})
		if value, isSet := response.GetWorkspace().GetOptions().GetLabels()[r.StartLabel]; isSet {
			return ParseStartTime(value)
		}
		if err != nil && !errors.Is(err, errcode.NotFound) && !errors.Is(err, errcode.Unavailable) {
			return time.Time{}, err
		}
		if err := measure.SleepUntil(ctx, time.Now().Add(labelPollInterval)); err != nil {
			return time.Time{}, errcode.NotFound.Errorf(
				"workspace %q did not get the label %q: %w", name, r.StartLabel, err,
			)
		}
	}
}
