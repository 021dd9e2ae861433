package job

import (
	"errors"
	"slices"
	"syscall"
	"time"
)

// helperMarker is argument 1 of the process that prepares a job. Go cannot run code between fork and exec, so that
// process is this program again. Any program that does not call ExecIfHelper rejects the marker as an unknown option.
const helperMarker = "--tine-job-helper"

// helperPlan is argument 2 of that process. The command follows it.
type helperPlan struct {
	MountPath, Directory string
	// HasNamespace is true if the helper has a private mount namespace, in which it mounts the fork on Directory.
	HasNamespace bool
	// Isolation is nil unless the helper also has PID, network and IPC namespaces.
	Isolation *isolationPlan
	// Socket is the descriptor of a SOCK_SEQPACKET connection to the runner. The runner sends helperInput and the
	// helper sends helperReport, in this order, of which a helper without a namespace has only steps 4 and 5:
	//
	//  1. The helper sends its mount and network namespaces.
	//  2. The runner sends the descriptors of helperInput.
	//  3. The helper sends the files of a forkWatch, and the sockets of the network's relay.
	//  4. The runner lets the command start.
	//  5. The helper sends the command's pid, then each stop of the command, and then its end.
	//     The runner sends each signal to forward.
	//
	// A report with a Failure may replace any other, and is the last.
	Socket int
	// Credential is the user that runs the command, if that is not the helper's.
	Credential *syscall.Credential
	// HasOwnGroup, TakesTerminal and KillTimeout apply to the command.
	HasOwnGroup, TakesTerminal bool
	KillTimeout                time.Duration
	// IsDryRun makes the helper exit in place of executing the command.
	IsDryRun bool
}

// helperInput is a message to the helper.
type helperInput struct {
	Signal syscall.Signal `json:",omitempty"`
	// HasDevice and OverlayCount say how the message's descriptors divide into the other fields.
	HasDevice    bool `json:",omitempty"`
	OverlayCount int  `json:",omitempty"`

	fork, device        int
	overlays, listeners []int
}

// takeDescriptors returns the descriptors to send with i, and describes them in it.
func (i *helperInput) takeDescriptors() []int {
	i.HasDevice = i.device >= 0
	i.OverlayCount = len(i.overlays)
	descriptors := slices.Concat([]int{i.fork}, i.overlays, i.listeners)
	if i.HasDevice {
		return append(descriptors, i.device)
	}
	return descriptors
}

// setDescriptors undoes takeDescriptors.
func (i *helperInput) setDescriptors(descriptors []int) {
	i.device = -1
	if i.HasDevice {
		last := len(descriptors) - 1
		i.device, descriptors = descriptors[last], descriptors[:last]
	}
	i.fork, i.overlays, i.listeners = descriptors[0], descriptors[1:1+i.OverlayCount], descriptors[1+i.OverlayCount:]
}

// helperReport is a message from the helper.
type helperReport struct {
	Failure    string         `json:",omitempty"`
	StopSignal syscall.Signal `json:",omitempty"`
	// CommandPID is 0 for an isolated job, whose helper sends the pid as credentials.
	CommandPID int `json:",omitempty"`
	// ExitStatus and DaemonEntries come once the command and its descendants have ended, or with the Failure of that.
	ExitStatus    int      `json:",omitempty"`
	DaemonEntries []string `json:",omitempty"`
}

func (r helperReport) getError() error {
	if r.Failure == "" {
		return nil
	}
	return errors.New(r.Failure)
}
