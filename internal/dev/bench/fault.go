package bench

import (
	"context"
	"fmt"
	"strings"
	"time"

	"github.com/nuvola-labs/tine/internal/base/errcode"
	"github.com/nuvola-labs/tine/internal/dev/bench/measure"
)

// Fault is a shell command that runs at an offset from the first arrival, such as one that kills a node.
type Fault struct {
	Offset  time.Duration
	Command string
}

// ParseFault parses OFFSET=COMMAND.
func ParseFault(text string) (Fault, error) {
	offsetText, command, _ := strings.Cut(text, "=")
	offset, err := time.ParseDuration(offsetText)
	if err != nil || offset < 0 || command == "" {
		return Fault{}, errcode.InvalidArgument.Errorf(
			"fault %q is not OFFSET=COMMAND, such as '10s=tine dev kill server0'", text,
		)
	}
	return Fault{offset, command}, nil
}

// injectFaults runs the faults in order. A command that fails does not stop the later ones, which may undo a fault.
func (r *run) injectFaults(ctx context.Context, origin time.Time) error {
	for _, fault := range r.Faults {
		if err := measure.SleepUntil(ctx, origin.Add(fault.Offset)); err != nil {
			return err
		}
		start := time.Now()
		_, err := runCommand(ctx, "", nil, "sh", "-c", fault.Command)
		r.Record("fault_command", start, err)
		r.AddNote(fmt.Sprintf(
			"from %.1f s to %.1f s: %s", start.Sub(origin).Seconds(), time.Since(origin).Seconds(), fault.Command,
		))
	}
	return nil
}

// getLatestFaultTime returns the scheduled time of the latest fault that is due, or the zero time.
func (r *run) getLatestFaultTime() (latest time.Time) {
	if origin := r.timelineOrigin.Load(); origin != nil {
		for _, fault := range r.Faults {
			if fault.Offset <= time.Since(*origin) {
				latest = origin.Add(fault.Offset)
			}
		}
	}
	return latest
}
