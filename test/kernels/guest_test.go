package kernels

import (
	"context"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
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
)

// guest is a virtual machine. version names a kernel that scripts/install-tools.sh has unpacked.
type guest struct {
	version         string
	coreCount       int
	kernelArguments string
}

func runCommand(t *testing.T, directory string, arguments ...string) {
	t.Helper()
	command := exec.CommandContext(t.Context(), arguments[0], arguments[1:]...)
	command.Dir = directory
	command.Env = append(os.Environ(), "CGO_ENABLED=0")
	output, err := command.CombinedOutput()
	require.NoError(t, err, "%q: %s", arguments, output)
}

// runGuest boots machine, and runs a bash script that must succeed.
// The guest has a copy of the directory programs as /guest/programs, and no network. It returns the console.
//
// A guest boots again only for a fault of the emulator: if it ends before bootMessage, and so has run none of Tine's
// code, or for errStaleBreakpoint before any test has failed. Every other lockup or panic of the kernel fails the test.
func runGuest(t *testing.T, machine guest, programs, script string) string {
	t.Helper()
	console, err := bootGuest(t, machine, programs, script)
	needsBoot := func() bool {
		if errors.Is(err, errStaleBreakpoint) {
			return !strings.Contains(console, "--- FAIL: ") && !strings.Contains(console, "\npanic: ")
		}
		return err == nil && !strings.Contains(console, bootMessage)
	}
	for count := 1; count < maxBootCount && needsBoot(); count++ {
		t.Logf("the emulator failed in boot %d (qemu: %v):\n%s", count, err, console)
		console, err = bootGuest(t, machine, programs, script)
	}
	if err != nil || !strings.Contains(console, "\nexit status 0\n") {
		failures := strings.Join(failedTestPattern.FindAllString(console, -1), "")
		t.Fatalf("the guest failed (qemu: %v):\n%s\nIts console:\n%s", err, failures, console)
	}
	return console
}

// failedTestPattern matches the header of a failed test, and the indented lines that follow it.
var failedTestPattern = regexp.MustCompile(`(?m)^--- FAIL.*\n(?:[ \t].*\n)*`)

func bootGuest(t *testing.T, machine guest, programs, script string) (console string, err error) {
	t.Helper()
	kernel, err := filepath.Abs(filepath.Join(repositoryRoot, ".tools/kernels", machine.version))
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
	go watchHeartbeat(ctx, directory, cancelWithCause)
	arguments := []string{
		"-accel", "tcg,tb-size=512", "-cpu", "Westmere", "-smp", strconv.Itoa(machine.coreCount),
		"-m", guestMemory,
		"-nodefaults", "-display", "none", "-serial", "stdio", "-serial", "file:" + heartbeatName, "-no-reboot",
		"-monitor", "unix:" + monitorName + ",server,nowait", "-D", exceptionLogName,
		"-kernel", filepath.Join(kernel, "vmlinuz"), "-initrd", "initrd",
		// qemu caches translated code by address, so random addresses make each exec about six times slower.
		"-append", "console=ttyS0 loglevel=1 panic=-1 mitigations=off no_timer_check init_on_alloc=0 norandmaps " +
			"unknown_nmi_panic panic_print=0x40 " + machine.kernelArguments, // An NMI prints every stack.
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
	console = strings.ReplaceAll(string(output), "\r", "")
	if machine.coreCount > 1 && hasBreakpointPanic(console) {
		return console, errStaleBreakpoint
	}
	return console, errors.Join(err, context.Cause(ctx))
}
