package inject

import (
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"time"

	"github.com/nuvola-labs/tine/internal/base/errcode"
	"github.com/nuvola-labs/tine/test/fault/history"
)

// NewCatalogRestore returns the fault that takes the catalog back by some seconds, in which collections ran.
// It leaves collection suspended, so it must be the last fault of a run.
func NewCatalogRestore() Fault { return newCatalogRestore("catalog-restore", false) }

// NewNewestBackupRestore is like NewCatalogRestore, but no second backup releases the packs of the restored one.
func NewNewestBackupRestore() Fault { return newCatalogRestore("newest-backup-restore", true) }

// NewLogRestore returns the fault that destroys all servers' disks, and restores the end of the backups' log. What was
// acknowledged before the fault must be readable, although collections ran until the end. It must be the last fault.
func NewLogRestore() Fault {
	details := history.FaultDetails{RestoresCatalog: true, IsNewestBackup: true}
	return Fault{Name: "log-restore", affectsAll: true, inject: func(i *injection) error {
		return i.recordDetails(details, i.Servers, func() error {
			if err := i.waitForLog(time.Now()); err != nil {
				return err
			}
			time.Sleep(i.drawDuration(time.Second, 3*time.Second))
			return i.replaceCatalog()
		})
	}}
}

// waitForLog returns nil once the leader reports that the store has the changes and the packs from before startTime.
func (i *injection) waitForLog(startTime time.Time) (err error) {
	var output []byte
	isShipped := false
	waitUntil(recoveryTimeout, func() bool {
		var status struct {
			Backup struct {
				NewestChangeAt time.Time `json:"newest_change_at"`
			}
			Staging struct {
				OldestSeconds float64 `json:"oldest_seconds"`
			}
		}
		elapsed := time.Since(startTime)
		binary := i.config.Options.Binary
		output, err = exec.Command(binary, "--json", "cluster", "status", "--config", i.Hosts[0].ConfigPath).Output()
		err = errors.Join(err, json.Unmarshal(output, &status))
		isShipped = status.Backup.NewestChangeAt.After(startTime) && status.Staging.OldestSeconds < elapsed.Seconds()
		return isShipped
	})
	if !isShipped {
		return errors.Join(err, fmt.Errorf("the backups' log has not reached %s: %s", startTime, output))
	}
	return nil
}

func newCatalogRestore(name string, isNewestBackup bool) Fault {
	details := history.FaultDetails{RestoresCatalog: true, IsNewestBackup: isNewestBackup}
	return Fault{Name: name, affectsAll: true, inject: func(i *injection) error {
		return i.recordDetails(details, i.Servers, func() error { return i.restoreCatalog(isNewestBackup) })
	}}
}

// createBackup retries, because the leader may not have verified its store yet.
func (i *injection) createBackup() (name string, err error) {
	var output []byte
	waitUntil(recoveryTimeout, func() bool {
		binary := i.config.Options.Binary
		output, err = exec.Command(binary, "--json", "cluster", "backup", "--config", i.Hosts[0].ConfigPath).Output()
		return err == nil
	})
	if err != nil {
		return "", fmt.Errorf("tine cluster backup: %w: %s", err, output)
	}
	var backup struct{ Name string }
	err = json.Unmarshal(output, &backup)
	return backup.Name, err
}

func (i *injection) restoreCatalog(isNewestBackup bool) error {
	name, err := i.createBackup()
	if err != nil {
		return err
	}
	// Only the newest backup keeps its packs, so a second one lets the collector delete those of the first.
	duration := i.drawDuration(2*time.Second, 4*time.Second)
	time.Sleep(duration / 2)
	if !isNewestBackup {
		if _, err := i.createBackup(); err != nil {
			return err
		}
	}
	time.Sleep(duration / 2)
	return i.replaceCatalog("--backup", name)
}

// replaceCatalog empties all servers, and runs `cluster restore` with arguments on one.
func (i *injection) replaceCatalog(arguments ...string) error {
	arguments = append([]string{"cluster", "restore", "--config", i.node.ConfigPath}, arguments...)
	i.killTime = history.GetTimeSinceBoot()
	err := i.killNodes(i.Servers...)
	for _, server := range i.Servers {
		err = errors.Join(err, os.RemoveAll(server.DataDirectory))
	}
	if err != nil {
		return err
	}
	// Garage may still lack its quorum after an earlier fault. Only `unavailable` promises that nothing has changed.
	waitUntil(recoveryTimeout, func() bool {
		err = runCommand("", i.config.Options.Binary, arguments...)
		exit, hasFailed := errors.AsType[*exec.ExitError](err)
		return !hasFailed || exit.ExitCode() != errcode.Unavailable.ExitStatus()
	})
	return errors.Join(err, i.startNodes(i.Servers...))
}
