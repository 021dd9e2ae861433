package supervisor

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"syscall"
	"time"
)

const (
	minRestartDelay = 10 * time.Millisecond
	maxRestartDelay = 2 * time.Second
	// maxResendDelay ends the repeated resends for a killed worker that does not exit.
	maxResendDelay = 10 * time.Second
)

// runWorkers runs one worker after another until ctx ends. Only a worker that keeps exiting by itself is delayed.
func (s *supervisor) runWorkers(ctx context.Context) error {
	if s.Enforcer != nil && s.Enforcer.ClaimDeadline(0) {
		s.startEnforcement(ctx)
	}
	var delay time.Duration
	for {
		isUpgrade := s.upgrade != nil
		start := time.Now()
		p, cause := s.startProcess(cmp.Or(s.upgrade, s.binary))
		if p != nil {
			cause = s.watchProcess(ctx, p)
			p.sendSignal(syscall.SIGKILL)
			s.recoverRequests(ctx, p)
		}
		// A worker may die before its first check, so each death counts as one.
		if errors.Is(cause, errEnforcementDue) || (ctx.Err() == nil && s.checkEnforcer()) {
			s.startEnforcement(ctx)
		}
		if ctx.Err() != nil {
			return nil
		}
		wasReady := p != nil && p.isReady.Load()
		failedByItself := p == nil || errors.Is(cause, errWorkerExited)
		switch {
		case isUpgrade && !wasReady:
			s.parameters.UpgradeError = fmt.Sprintf("%q did not become ready: %v", s.upgrade.file.Name(), cause)
			s.upgrade.close()
			s.upgrade = nil
			delay = 0
		case !failedByItself, s.upgrade != nil, wasReady && time.Since(start) > maxRestartDelay:
			delay = 0
		case !s.wasEverReady:
			return fmt.Errorf("start-up failed: %w", cause)
		default:
			delay = min(max(2*delay, minRestartDelay), maxRestartDelay)
		}
		s.Logger.Warn("replacing the worker", "cause", cause, "generation", s.parameters.Generation, "delay", delay)
		if !s.waitBeforeRestart(ctx, delay) {
			return nil
		}
	}
}

// errWorkerExited marks an exit with a status, as opposed to death by a signal.
var errWorkerExited = errors.New("worker exited")

// watchProcess returns when p has exited or must be killed, with the cause.
func (s *supervisor) watchProcess(ctx context.Context, p *process) error {
	ticker := time.NewTicker(checkInterval)
	defer ticker.Stop()
	var idle idleTime
	var readyDeadline, stopDeadline <-chan time.Time
	if s.upgrade != nil {
		readyDeadline = time.After(s.UpgradeTimeout)
	}
	ready := p.ready
	shutdown := ctx.Done()
	acceptReady := func() {
		if ready != nil && p.isReady.Load() {
			ready = nil
			readyDeadline = nil
			s.recordReady()
			s.startEnforcerPreparation(ctx)
		}
	}
	defer acceptReady()
	for {
		select {
		case <-p.exited:
			if state := p.command.ProcessState; state.Exited() {
				return fmt.Errorf("%w with status %d", errWorkerExited, state.ExitCode())
			}
			return fmt.Errorf("worker ended by %v", p.command.ProcessState)
		case <-ready:
			acceptReady()
		case <-readyDeadline:
			return fmt.Errorf("worker is not ready after %v", s.UpgradeTimeout)
		case <-stopDeadline:
			return fmt.Errorf("worker still runs %v after SIGTERM", s.StopTimeout)
		case <-shutdown:
			shutdown = nil
			stopDeadline = time.After(s.StopTimeout)
			p.sendSignal(syscall.SIGTERM)
		case path := <-p.upgrades:
			acceptReady()
			if s.replyToUpgrade(p, path, ready == nil && stopDeadline == nil) {
				stopDeadline = time.After(s.StopTimeout)
				p.sendSignal(syscall.SIGTERM)
			}
		case <-ticker.C:
			// During start-up the exit status is worth waiting for: it tells a bad configuration from a kill.
			if p.isReady.Load() && isDying(p.command.Process.Pid) {
				return errWorkerDying
			}
			if p.hasConfirmedDeadline.Swap(false) && p.isReady.Load() {
				s.unattended = 0
			} else if s.checkEnforcer() {
				return errEnforcementDue
			}
			if p.hasHeartbeat.Swap(false) {
				idle = idleTime{}
				continue
			}
			inspect := func() activity { return inspectProcess(p.command.Process.Pid) }
			if err := idle.recordCheck(s.HangTimeout, inspect); err != nil {
				return err
			}
		}
	}
}

func (s *supervisor) recordReady() {
	s.unattended = 0
	if s.upgrade != nil {
		s.binary.close()
		s.binary = s.upgrade
		s.upgrade = nil
	}
	if !s.wasEverReady {
		s.wasEverReady = true
		if err := notifySystemd("READY=1"); err != nil {
			s.Logger.Error("cannot notify systemd", "error", err)
		}
	}
}

// replyToUpgrade replies to p's request and reports whether it was accepted.
func (s *supervisor) replyToUpgrade(p *process, path string, isRunning bool) bool {
	err := errors.New("the worker is starting or stopping; try again")
	if isRunning {
		s.upgrade, err = openExecutable(path)
	}
	reply := message{Kind: upgradeMessage}
	if err != nil {
		reply.Error = err.Error()
	} else {
		s.parameters.UpgradeError = ""
	}
	_ = p.control.send(reply) // It fails only if the worker has exited.
	return err == nil
}

// recoverRequests ends the wait of the FUSE requests that the killed worker p took with it.
func (s *supervisor) recoverRequests(ctx context.Context, p *process) {
	if s.connection.CanResend {
		s.resendRequests(ctx, p)
	} else {
		s.background.Go(func() { s.abortUnlessExited(p) })
	}
}

// abortUnlessExited is for a kernel that cannot resend. There the exit of the killed worker p fails the FUSE requests
// that p took with it. If a thread of p waits for one of those, p never exits, and only an abort ends them.
func (s *supervisor) abortUnlessExited(p *process) {
	select {
	case <-p.exited:
	case <-time.After(s.StopTimeout):
		s.abortConnection()
	}
}

// resendRequests requeues the FUSE requests that the killed worker p took with it.
//
// Once is enough if p has exited. Otherwise the next worker cannot wait for that, because p may be blocked on one of
// those requests; and a dying thread of p can still take a request from the queue. So the resend is repeated.
func (s *supervisor) resendRequests(ctx context.Context, p *process) {
	resend := func() {
		if err := s.connection.Resend(); err != nil && ctx.Err() == nil {
			s.Logger.Error("cannot resend FUSE requests", "error", err)
		}
	}
	select {
	case <-p.exited:
		resend()
		return
	default:
		resend()
	}
	s.background.Go(func() {
		for delay := checkInterval; delay < maxResendDelay; delay *= 2 {
			select {
			case <-p.exited:
				resend()
				return
			case <-time.After(delay):
				resend()
			}
		}
		<-p.exited
		resend()
	})
}
