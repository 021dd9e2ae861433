package deadline

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"time"

	"github.com/cilium/ebpf"
	"github.com/cilium/ebpf/btf"
	"github.com/cilium/ebpf/link"
	"golang.org/x/sys/unix"
)

const (
	kernelTypesPath = "/sys/kernel/btf/vmlinux"
	// mapName has the version of the pins. The map is pinned last, so it marks a complete set.
	mapName = "deadlines_v1"
	// maxOverlayCount sizes the map's buckets, at 16 bytes each.
	maxOverlayCount = 1 << 16
	// minorBits is the width of the minor number in the kernel's own dev_t.
	minorBits = 20
)

// Table has the deadlines of one host's overlays. An overlay with no entry has none, and the kernel deletes an entry
// with its overlay's superblock. A Table is safe for concurrent use.
type Table struct {
	directory string
	deadlines *ebpf.Map
	// clockOffset is that of this process's time namespace, which the programs do not see.
	clockOffset time.Duration
}

// Open adopts the programs that are pinned in directory. If there are none, it mounts a BPF filesystem there, and
// attaches and pins them. Only one process may have a directory open.
func Open(directory string) (*Table, error) {
	if _, err := os.Stat(kernelTypesPath); err != nil {
		return nil, fmt.Errorf("load the BPF deadline: the kernel does not publish its types: %w", err)
	}
	clockOffset, err := readClockOffset()
	if err != nil {
		return nil, err
	}
	t := &Table{directory: directory, clockOffset: clockOffset}
	t.deadlines, err = ebpf.LoadPinnedMap(filepath.Join(directory, mapName), nil)
	if errors.Is(err, os.ErrNotExist) {
		err = t.install()
		if err != nil {
			err = errors.Join(err, t.deadlines.Close(), Uninstall(t.directory))
		}
	}
	if err != nil {
		return nil, fmt.Errorf("load the BPF deadline in %s: %w", directory, err)
	}
	return t, nil
}

func (t *Table) install() error {
	// A crash may have left some of the pins.
	if err := errors.Join(Uninstall(t.directory), os.MkdirAll(t.directory, 0o700)); err != nil {
		return err
	}
	const flags = unix.MS_NOSUID | unix.MS_NODEV | unix.MS_NOEXEC
	if err := unix.Mount("tine-deadline", t.directory, "bpf", flags, "mode=700"); err != nil {
		return fmt.Errorf("mount a BPF filesystem: %w", err)
	}
	cache := btf.NewCache()
	kernel, err := cache.Kernel()
	if err != nil {
		return err
	}
	t.deadlines, err = ebpf.NewMap(&ebpf.MapSpec{
		Name: "tine_deadlines", Type: ebpf.Hash, KeySize: 8, ValueSize: 8, MaxEntries: maxOverlayCount,
		Flags: unix.BPF_F_NO_PREALLOC,
	})
	if err != nil {
		return err
	}
	usesModule := hasSecurityModule()
	for _, h := range hooks {
		pinName := h.function
		if usesModule {
			h = h.selectModuleFunction()
		}
		if _, err := h.findSubject(kernel); h.isOptional && errors.Is(err, btf.ErrNotFound) {
			continue
		}
		if err := t.attach(h, pinName, kernel, cache); err != nil {
			return fmt.Errorf("attach to %s: %w", h.function, err)
		}
	}
	return t.deadlines.Pin(filepath.Join(t.directory, mapName))
}

func (t *Table) attach(h hook, pinName string, kernel *btf.Spec, cache *btf.Cache) error {
	spec, err := h.assemble(kernel, t.deadlines)
	if err != nil {
		return err
	}
	collection, err := ebpf.NewCollectionWithOptions(
		&ebpf.CollectionSpec{Programs: map[string]*ebpf.ProgramSpec{h.function: spec}},
		ebpf.CollectionOptions{Cache: cache})
	if err != nil {
		return err
	}
	defer collection.Close()
	var attached link.Link
	if program := collection.Programs[h.function]; spec.Type == ebpf.LSM {
		attached, err = link.AttachLSM(link.LSMOptions{Program: program})
	} else {
		attached, err = link.AttachTracing(link.TracingOptions{Program: program})
	}
	if err != nil {
		return err
	}
	return errors.Join(attached.Pin(filepath.Join(t.directory, pinName)), attached.Close())
}

// IsInstalled reports whether directory, which may be empty, has the pins of all programs.
func IsInstalled(directory string) bool {
	return directory != "" && unix.Access(filepath.Join(directory, mapName), unix.F_OK) == nil
}

// Uninstall detaches the programs that are pinned in directory, if there are any, and removes it.
// It deletes the pins before it unmounts them, because other mount namespaces may have copies of the mount.
func Uninstall(directory string) error {
	err := os.RemoveAll(filepath.Join(directory, mapName))
	for _, h := range hooks {
		err = errors.Join(err, os.RemoveAll(filepath.Join(directory, h.function)))
	}
	_ = unix.Unmount(directory, unix.MNT_DETACH|unix.UMOUNT_NOFOLLOW) // If that matters, the removal fails too.
	return errors.Join(err, os.RemoveAll(directory))
}

// Set makes writes fail once CLOCK_BOOTTIME reaches deadline, in the overlay whose st_dev is device. The caller must
// keep that overlay's superblock alive during the call, because device numbers are reused.
func (t *Table) Set(device uint64, deadline time.Duration) error {
	key := uint64(unix.Major(device))<<minorBits | uint64(unix.Minor(device))
	if deadline != 0 {
		deadline = max(deadline-t.clockOffset, 0)
	}
	if err := t.deadlines.Put(key, uint64(deadline)); err != nil {
		return fmt.Errorf("set the BPF deadline of device %d: %w", device, err)
	}
	return nil
}

// Close detaches the programs unless an overlay still has an entry.
func (t *Table) Close() error {
	var key uint64
	err := t.deadlines.NextKey(nil, &key)
	if errors.Is(err, ebpf.ErrKeyNotExist) {
		err = Uninstall(t.directory)
	}
	return errors.Join(err, t.deadlines.Close())
}

func readClockOffset() (time.Duration, error) {
	text, err := os.ReadFile("/proc/self/timens_offsets")
	if errors.Is(err, os.ErrNotExist) {
		return 0, nil // The kernel has no time namespaces.
	} else if err != nil {
		return 0, err
	}
	_, line, _ := strings.Cut(string(text), "boottime")
	var seconds, nanoseconds int64
	if _, err := fmt.Sscan(line, &seconds, &nanoseconds); err != nil {
		return 0, fmt.Errorf("parse the time namespace's offsets %q: %w", text, err)
	}
	return time.Duration(seconds)*time.Second + time.Duration(nanoseconds), nil
}
