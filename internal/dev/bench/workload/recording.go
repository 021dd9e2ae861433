package workload

import (
	"io"

	"github.com/nuvola-labs/tine/internal/base/errcode"
)

const recordingVersion = 1

type recording struct {
	Version int
	Trace   Trace
}

// WriteRecording saves the trace.
func (t Trace) WriteRecording(output io.Writer) error {
	return writeCompressed(output, recording{recordingVersion, t})
}

// ReadRecording is the inverse of WriteRecording.
func ReadRecording(input io.Reader) (Trace, error) {
	var saved recording
	if err := readCompressed(input, &saved); err != nil {
		return nil, errcode.InvalidArgument.Errorf("not a file that `tine bench record` wrote: %w", err)
	}
	if saved.Version != recordingVersion {
		return nil, errcode.Unsupported.Errorf("the recording has version %d, and this build reads version %d",
			saved.Version, recordingVersion)
	}
	for _, access := range saved.Trace {
		if err := checkLocalPath(access.File.Path); err != nil {
			return nil, err
		}
	}
	if len(NewReplayingJob(saved.Trace).WorkingSet) == 0 {
		return nil, errcode.InvalidArgument.Errorf("the recording reads no file")
	}
	return saved.Trace, nil
}
