package host

import (
	"context"
	"fmt"
	"os"
	"time"

	systemd "github.com/coreos/go-systemd/v22/dbus"
	"github.com/godbus/dbus/v5"
)

const scopeTimeout = time.Minute

// leaveServiceUnit moves this process into a transient scope, if systemd has started the supervisor as a service.
// A kill or a freeze of that service then does not reach it.
func leaveServiceUnit(token string) error {
	if os.Getenv("NOTIFY_SOCKET") == "" {
		return nil
	}
	ctx, cancel := context.WithTimeout(context.Background(), scopeTimeout)
	defer cancel()
	connection, err := systemd.NewSystemdConnectionContext(ctx) // It needs no D-Bus daemon.
	if err != nil {
		return fmt.Errorf("connect to systemd: %w", err)
	}
	defer connection.Close()
	name := fmt.Sprintf("tine-watchdog-%.8s-%d.scope", token, os.Getpid())
	result := make(chan string, 1)
	_, err = connection.StartTransientUnitContext(ctx, name, "fail", []systemd.Property{
		systemd.PropDescription("Tine grace watchdog"),
		systemd.PropPids(0), // The pid 0 is the caller, in whichever PID namespace.
		// A shutdown stops the scope while the layers' filesystem is still mounted.
		systemd.PropAfter("local-fs.target"),
		{Name: "CollectMode", Value: dbus.MakeVariant("inactive-or-failed")},
	}, result)
	if err != nil {
		return fmt.Errorf("start %s: %w", name, err)
	}
	select {
	case state := <-result:
		if state != "done" {
			return fmt.Errorf("start %s: the job's result is %q", name, state)
		}
		return nil
	case <-ctx.Done():
		return fmt.Errorf("start %s: %w", name, ctx.Err())
	}
}
