package job

import (
	"errors"
	"path/filepath"
	"sync"
	"syscall"

	"github.com/nuvola-labs/tine/internal/base/errcode"
	"github.com/nuvola-labs/tine/internal/cli/job/network"
	"github.com/nuvola-labs/tine/internal/cli/job/userstate"
	"github.com/nuvola-labs/tine/internal/host/job/resources"
	"github.com/nuvola-labs/tine/internal/linux/caller"
	"github.com/nuvola-labs/tine/internal/linux/fd"
)

// Isolation has the user's exceptions to what an isolated job shares by default.
type Isolation struct {
	// SharedPaths and PrivatePaths are absolute.
	SharedPaths, PrivatePaths []string
	// HostPorts lead out of the job, and PublishedPorts into it.
	HostPorts, PublishedPorts []network.Forward
}

// isolationPlan is the helper's part of an isolationSession.
type isolationPlan struct {
	Network network.Plan
	Files   userstate.Plan
}

// isolationSession is what the runner holds for an isolated job.
type isolationSession struct {
	plan       isolationPlan
	hostSocket string
	// user is that of the command. It is the zero value, which changes no rights, if that is the runner's.
	user      caller.Identity
	writeBack userstate.WriteBack
	views     []userstate.View
	// retainsFiles is true if the views have changes that were not written back.
	retainsFiles bool
	// device and listeners belong to the session until startRelay and extendInput pass them on.
	device    int
	listeners []int
	relay     *network.Relay
}

func (j Job) newIsolationSession(environment []string, credential *syscall.Credential) (*isolationSession, error) {
	s := &isolationSession{hostSocket: j.HostSocket, device: -1, writeBack: userstate.WriteBack{
		StartTime: userstate.ReadFileClock(), Suffix: ".tine-" + j.MountID,
	}}
	if credential != nil {
		s.user = caller.Identity{UID: credential.Uid, GID: credential.Gid}
	}
	variables := getVariables(environment)
	// A restarted daemon has new sockets, so the job needs their directories. One that is private stays so.
	var servicePaths []string
	for _, socket := range []string{j.HostSocket, variables["TINE_SOCKET"]} {
		servicePaths = append(servicePaths, socket, filepath.Dir(socket))
	}
	var filesErr, networkErr error
	s.plan.Files, filesErr = userstate.NewPlan(userstate.Options{
		Variables: variables, User: s.user, ForkPath: j.Directory, ServicePaths: servicePaths,
		SharedPaths: j.Isolation.SharedPaths, PrivatePaths: j.Isolation.PrivatePaths,
	})
	s.plan.Network, networkErr = network.NewPlan(j.Isolation.HostPorts, environment)
	if err := errors.Join(filesErr, networkErr); err != nil {
		return nil, err
	}
	var err error
	s.listeners, err = network.OpenSockets(j.Isolation.PublishedPorts)
	if err != nil {
		return nil, errcode.FailedPrecondition.Errorf("--publish: %w", err)
	}
	return s, nil
}

// acceptOverlays takes the descriptors of overlays.
func (s *isolationSession) acceptOverlays(overlays []resources.Overlay) {
	for _, overlay := range overlays {
		s.views = append(s.views, userstate.View{Merged: overlay.Mount, Upper: overlay.Upper})
	}
}

// fetchDevice does nothing if the job's network needs no device.
func (s *isolationSession) fetchDevice(mountID string, networkNamespace int) (err error) {
	if s.plan.Network.NeedsDevice() {
		s.device, err = resources.FetchDevice(s.hostSocket, mountID, networkNamespace)
	}
	return err
}

// extendInput adds the descriptors for the helper, of which the caller must close the listeners.
func (s *isolationSession) extendInput(input *helperInput) {
	input.device = s.device
	for _, view := range s.views {
		input.overlays = append(input.overlays, view.Merged)
	}
	input.listeners, s.listeners = s.listeners, nil
}

func (s *isolationSession) startRelay(sockets []int) {
	s.relay = s.plan.Network.StartRelay(s.device, sockets)
	s.device = -1
}

// finish follows the end of the job's processes. It delivers what they have sent and written.
func (s *isolationSession) finish(daemonEntries []string) (outcome userstate.Outcome, err error) {
	if s.relay == nil { // The helper has died before the command's start.
		return outcome, nil
	}
	relayErr := s.relay.Close()
	s.relay = nil
	s.writeBack.DaemonEntries = daemonEntries
	s.writeBack.FindCopies = s.fetchCopies
	err = s.user.Do(func() (err error) {
		outcome, err = s.writeBack.Apply(s.plan.Files.Private, s.views)
		return err
	})
	s.retainsFiles = err != nil || len(outcome.DiscardedPaths) > 0
	return outcome, errors.Join(relayErr, err)
}

// fetchCopies leaves the calling thread, whose user may have no access to the daemon's socket.
func (s *isolationSession) fetchCopies(upper int, names []string) (isCopy []bool, err error) {
	var request sync.WaitGroup
	request.Go(func() { isCopy, err = resources.FetchCopies(s.hostSocket, upper, names) })
	request.Wait()
	return isCopy, err
}

// close does nothing for a nil session.
func (s *isolationSession) close() {
	if s == nil {
		return
	}
	if s.relay != nil {
		_ = s.relay.Close() // No command has run.
	}
	// The end of a device or an overlay waits for a grace period of RCU, which concurrent ones share.
	var closes sync.WaitGroup
	for _, view := range s.views {
		closes.Go(func() { fd.CloseAll([]int{view.Merged, view.Upper}) })
	}
	fd.Close(s.device)
	fd.CloseAll(s.listeners)
	closes.Wait()
	if len(s.views) > 0 {
		_ = resources.Release(s.hostSocket, s.retainsFiles) // Otherwise the daemon notices the exit of this process.
	}
}
