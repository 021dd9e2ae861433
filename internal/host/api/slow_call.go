package api

import (
	"path"
	"time"

	"connectrpc.com/connect"
	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/reflect/protoreflect"

	"github.com/nuvola-labs/tine/api/tinev1"
	"github.com/nuvola-labs/tine/internal/base/readstat"
	"github.com/nuvola-labs/tine/internal/host/call"
	"github.com/nuvola-labs/tine/internal/host/mount"
)

const (
	slowCallDuration = time.Second
	// An outage makes every call slow, so these bound the lines of the log: per second, and in a burst.
	slowCallRate  = 10
	slowCallBurst = 100
)

// reportSteps records where the time of an ended checkpoint went, and logs that for any slow call. reads has the call's
// reads of snapshots.
func (s *Service) reportSteps(c *call.Call, request connect.AnyRequest, reads *readstat.Meter, err error) {
	if _, isCheckpoint := request.Any().(*tinev1.CreateCheckpointRequest); isCheckpoint {
		for name, duration := range c.Steps.List() {
			s.stepSeconds.WithLabelValues(name).Observe(duration.Seconds())
		}
	}
	duration := time.Since(c.StartTime)
	_, isLongPoll := request.Any().(*tinev1.ListEventsRequest)
	if duration < slowCallDuration || isLongPoll || !s.slowCalls.Allow() {
		return
	}
	for _, source := range mount.ConvertReads(reads.GetTotals()) {
		if source.GetCount() > 0 {
			c.Steps.Add("read_"+source.GetSource(), time.Duration(source.GetWaitSeconds()*float64(time.Second)))
		}
	}
	s.Logger.Info("slow call", "method", path.Base(request.Spec().Procedure), "subject", findSubject(request.Any()),
		"request_id", c.RequestID, "code", formatCode(err), "duration", duration.Round(time.Millisecond),
		"steps", c.Steps.String())
}

// findSubject returns the mount, workspace or ref that a request is about, or "".
func findSubject(request any) string {
	message := request.(proto.Message).ProtoReflect()
	for _, name := range []protoreflect.Name{selectorField, "name", "ref", "new_ref"} {
		if field := message.Descriptor().Fields().ByName(name); field != nil && message.Has(field) {
			return message.Get(field).String()
		}
	}
	return ""
}
