package scenario

import (
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"sync"
	"syscall"
	"time"

	"github.com/nuvola-labs/tine/test/fault/history"
	"github.com/nuvola-labs/tine/test/fault/traffic"
)

// recorders runs `tine-fault record` for each host, as on separate machines.
type recorders struct {
	config    *Config
	directory string
	sockets   []string

	mutex     sync.Mutex
	processes map[int]*exec.Cmd
}

func (r *recorders) takeProcess(shard int) *exec.Cmd {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	process := r.processes[shard]
	delete(r.processes, shard)
	return process
}

func (r *recorders) sendSignal(shard int, signal syscall.Signal) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if command := r.processes[shard]; command != nil {
		_ = command.Process.Signal(signal) // Wait reports a recorder that has ended by itself.
	}
}

// Kill implements inject.Recorders.
func (r *recorders) Kill(shard int) { r.sendSignal(shard, syscall.SIGKILL) }

// RequestCall implements inject.Recorders.
func (r *recorders) RequestCall(shard int, kind history.Kind) error {
	return traffic.RequestCall(r.directory, shard, kind)
}

// Start implements inject.Recorders. It returns once the start is in the history,
// which a later power loss then cannot omit.
func (r *recorders) Start(shard int, disk string) error {
	if previous := r.takeProcess(shard); previous != nil {
		if err := previous.Wait(); previous.ProcessState.Exited() {
			return errors.Join(fmt.Errorf("the recorder of shard %d ended by itself", shard), err)
		}
	}
	log, err := os.OpenFile(
		filepath.Join(r.directory, fmt.Sprintf("shard%d.log", shard)), os.O_WRONLY|os.O_CREATE|os.O_APPEND, 0o644,
	)
	if err != nil {
		return err
	}
	defer func() { _ = log.Close() }() // Only the child writes to it.
	command := exec.Command(
		GetBinary("tine-fault"), "record", "--socket", r.sockets[shard], "--dir", r.directory, "--disk", disk,
		"--seed", fmt.Sprint(r.config.Seed), "--shard", fmt.Sprint(shard), "--agents", fmt.Sprint(r.config.AgentCount),
		"--duration", (24 * time.Hour).String(), "--drain-timeout", r.config.DrainTimeout.String(),
		fmt.Sprint("--restore-paths=", r.config.RestoresPaths),
	)
	command.Stderr = log
	// Like a node, a recorder gets a session, and with that a share of the processors. Otherwise the recorders and the
	// fault injection of all concurrent runs would divide the share of one node.
	command.SysProcAttr = &syscall.SysProcAttr{Setsid: true}
	// Its one line of output says that it has started.
	output, err := command.StdoutPipe()
	if err != nil {
		return err
	}
	if err := command.Start(); err != nil {
		return err
	}
	r.mutex.Lock()
	r.processes[shard] = command
	r.mutex.Unlock()
	if _, err := output.Read(make([]byte, 1)); err != nil {
		return fmt.Errorf("the recorder of shard %d did not start: %w", shard, err)
	}
	return nil
}

// drain ends the load and waits for the recorders. The validator reports the agents that did not finish.
func (r *recorders) drain() {
	for shard := range r.sockets {
		r.sendSignal(shard, syscall.SIGTERM)
	}
	for shard := range r.sockets {
		if command := r.takeProcess(shard); command != nil {
			// A file operation does not end with the recorder's own timeout.
			timer := time.AfterFunc(r.config.DrainTimeout+time.Second, func() { _ = command.Process.Kill() })
			_ = command.Wait()
			timer.Stop()
		}
	}
}
