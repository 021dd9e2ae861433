package bench

import (
	"context"
	"errors"
	"slices"
	"strconv"
)

// HostControl stops and starts the daemon of Config.Sockets[index].
type HostControl interface {
	// Wipe stops the daemon if it runs, and deletes everything that it has cached.
	Wipe(ctx context.Context, index int) error
	// Start returns when the daemon can mount.
	Start(ctx context.Context, index int) error
}

// HostCommands is a HostControl that runs shell commands, with the host's index as $1.
type HostCommands struct{ WipeCommand, StartCommand string }

// Wipe implements HostControl.
func (c HostCommands) Wipe(ctx context.Context, index int) error {
	return runHostCommand(ctx, c.WipeCommand, index)
}

// Start implements HostControl.
func (c HostCommands) Start(ctx context.Context, index int) error {
	return runHostCommand(ctx, c.StartCommand, index)
}

func runHostCommand(ctx context.Context, command string, index int) error {
	_, err := runCommand(ctx, "", nil, "sh", "-c", command, "sh", strconv.Itoa(index))
	return err
}

func (r *run) wipeHosts(ctx context.Context, hosts []*host) error {
	return r.controlHosts(ctx, hosts, func(ctx context.Context, index int) error {
		r.hosts[index].isWiped = true
		return r.HostControl.Wipe(ctx, index)
	})
}

// startWipedHosts records the time until each of them can mount.
func (r *run) startWipedHosts(ctx context.Context) error {
	wiped := slices.DeleteFunc(slices.Clone(r.hosts), func(h *host) bool { return !h.isWiped })
	return r.controlHosts(ctx, wiped, func(ctx context.Context, index int) error {
		return r.recordCall(ctx, "host_start", func(ctx context.Context) error {
			return r.HostControl.Start(ctx, index)
		})
	})
}

// controlHosts calls control for all of hosts at once, with the index of each in r.hosts.
// One failure stops no other call.
func (r *run) controlHosts(
	ctx context.Context, hosts []*host, control func(ctx context.Context, index int) error,
) error {
	failures := make([]error, len(hosts))
	err := runConcurrently(ctx, len(r.hosts), len(hosts), func(ctx context.Context, index int) error {
		failures[index] = control(ctx, slices.Index(r.hosts, hosts[index]))
		return nil
	})
	return errors.Join(errors.Join(failures...), err)
}
