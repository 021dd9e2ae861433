package kernels

import (
	"context"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strconv"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

const (
	repositoryRoot = "../.."
	guestMemory    = "2G"
	// guestDiskSize is that of a sparse file, which shrinks again when the guest deletes data.
	guestDiskSize = "10G"
	guestTimeout  = 10 * time.Minute
	// bootMessage is what testdata/init.sh prints before it runs the script.
	bootMessage  = "the guest has booted"
	maxBootCount = 3
	// heartbeatScript writes to the second serial port for as long as the guest's kernel runs processes.
	heartbeatScript  = "while echo >/dev/ttyS1; do sleep 5; done &\n"
	heartbeatTimeout = 90 * time.Second
)

var errGuestLockedUp = errors.New("the guest's kernel has stopped running processes")

// watchHeartbeat calls cancel once the file at path has grown, and then has not grown for heartbeatTimeout.
func watchHeartbeat(ctx context.Context, path string, cancel context.CancelCauseFunc) {
	for {
		select {
		case <-ctx.Done():
			return
		case <-time.After(time.Second):
		}
		if info, err := os.Stat(path); err == nil && info.Size() > 0 && time.Since(info.ModTime()) > heartbeatTimeout {
			cancel(errGuestLockedUp)
		}
	}
}

func runCommand(t *testing.T, directory string, arguments ...string) {
	t.Helper()
	command := exec.CommandContext(t.Context(), arguments[0], arguments[1:]...)
	command.Dir = directory
	command.Env = append(os.Environ(), "CGO_ENABLED=0")
	output, err := command.CombinedOutput()
	require.NoError(t, err, "%q: %s", arguments, output)
}

// runGuest boots the kernel that scripts/install-tools.sh unpacked for version, and runs a bash script that must
// succeed. The guest has a copy of the directory programs as /guest/programs, and no network. It returns the console.
//
// A guest that ends before bootMessage has run none of Tine's code, so it boots again. So does one that has started
// heartbeatScript, and whose whole kernel locks up before any test has failed. A test that hangs keeps the heartbeat.
func runGuest(t *testing.T, version, programs string, coreCount int, script string) string {
	t.Helper()
	console, err := bootGuest(t, version, programs, coreCount, script)
	needsBoot := func() bool {
		if errors.Is(err, errGuestLockedUp) {
			return !strings.Contains(console, "--- FAIL: ") && !strings.Contains(console, "\npanic: ")
		}
		return err == nil && !strings.Contains(console, bootMessage)
	}
	for count := 1; count < maxBootCount && needsBoot(); count++ {
		t.Logf("the guest ended or locked up in boot %d (qemu: %v):\n%s", count, err, console)
		console, err = bootGuest(t, version, programs, coreCount, script)
	}
	if err != nil || !strings.Contains(console, "\nexit status 0\n") {
		t.Fatalf("the guest failed (qemu: %v):\n%s", err, console)
	}
	return console
}

func bootGuest(t *testing.T, version, programs string, coreCount int, script string) (console string, err error) {
	t.Helper()
	kernel, err := filepath.Abs(filepath.Join(repositoryRoot, ".tools/kernels", version))
	require.NoError(t, err)
	initScript, err := filepath.Abs("testdata/init.sh")
	require.NoError(t, err)
	directory := t.TempDir()
	runCommand(t, directory, "bash", "-euo", "pipefail", "-c", `
		mkdir -p initramfs root/guest
		cp -r "$1/modules" "$(command -v busybox)" initramfs
		cp "$2" initramfs/init
		(cd initramfs && find . | cpio --create --format newc) > initrd
		cp -al "$3" root/guest/programs
		printf %s "$4" > root/guest/command.sh
		mkfs.ext4 -q -T largefile -N 500000 -E assume_storage_prezeroed=1 -d root disk "$5"`,
		"bash", kernel, initScript, programs, script, guestDiskSize)

	ctx, cancel := context.WithTimeout(t.Context(), guestTimeout)
	defer cancel()
	ctx, cancelWithCause := context.WithCancelCause(ctx)
	defer cancelWithCause(nil)
	go watchHeartbeat(ctx, filepath.Join(directory, "heartbeat"), cancelWithCause)
	arguments := []string{
		"-accel", "tcg,tb-size=512", "-cpu", "Westmere", "-smp", strconv.Itoa(coreCount), "-m", guestMemory,
		"-nodefaults", "-display", "none", "-serial", "stdio", "-serial", "file:heartbeat", "-no-reboot",
		"-kernel", filepath.Join(kernel, "vmlinuz"), "-initrd", "initrd",
		// qemu caches translated code by address, so random addresses make each exec about six times slower.
		"-append", "console=ttyS0 loglevel=1 panic=-1 mitigations=off no_timer_check init_on_alloc=0 norandmaps",
		"-drive", "file=disk,if=virtio,format=raw,cache=unsafe,discard=unmap,detect-zeroes=unmap",
	}
	for _, name := range []string{"usr", "etc"} {
		share := fmt.Sprintf("local,path=/%s,mount_tag=%[1]s,security_model=none,readonly=on,multidevs=remap", name)
		arguments = append(arguments, "-virtfs", share)
	}
	qemu := exec.CommandContext(ctx, "qemu-system-x86_64", arguments...)
	qemu.Dir = directory
	// A guest's clock runs while it waits for a processor. In a session of its own it has a whole share of CPU time.
	qemu.SysProcAttr = &syscall.SysProcAttr{Setsid: true, Pdeathsig: syscall.SIGKILL}
	output, err := qemu.CombinedOutput()
	return strings.ReplaceAll(string(output), "\r", ""), errors.Join(err, context.Cause(ctx))
}
