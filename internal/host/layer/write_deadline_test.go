//go:build guest

package layer

import (
	"crypto/rand"
	"errors"
	"net"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/cilium/ebpf"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/nuvola-labs/tine/internal/host/layer/immutable"
)

func getBootTime(t testing.TB) time.Duration {
	var now unix.Timespec
	require.NoError(t, unix.ClockGettime(unix.CLOCK_BOOTTIME, &now))
	return time.Duration(now.Nano())
}

func startDeadlineFixture(t testing.TB, files map[string]string) *fixture {
	f := newMemoryFixture(t, files)
	f.config.DeadlineDirectory = filepath.Join(filepath.Dir(f.lower), "bpf")
	t.Cleanup(func() { _ = unix.Unmount(f.config.DeadlineDirectory, 0) }) // It stays only if an overlay did.
	f.start(CreateOptions{})
	require.NotNil(t, f.manager.deadlines)
	f.layer.SetDeadline(getBootTime(t) + time.Hour)
	return f
}

// listWrites returns one operation of each kind that changes the mount. Each succeeds once, in any order.
func (f *fixture) listWrites() map[string]func() error {
	createFile := func() string {
		name := rand.Text()
		f.writeFile(name, "data")
		require.NoError(f, unix.Setxattr(f.getPath(name), "trusted.old", nil, 0))
		return f.getPath(name)
	}
	openFile := func(path string) int { return int(f.openFile(filepath.Base(path), os.O_RDWR).Fd()) }
	path := createFile()
	file := openFile(path)
	source := openFile(createFile())
	renamed := createFile()
	removed := createFile()
	unlinkedPath := createFile()
	unlinked := openFile(unlinkedPath)
	mappedPath := createFile()
	mapped := openFile(mappedPath)
	f.mapFile(filepath.Base(mappedPath), 1)
	require.NoError(f, errors.Join(os.Remove(unlinkedPath), os.Mkdir(path+".empty", 0o755)))
	getError := func(_ int, err error) error { return err }
	open := func(path string, flags int) error {
		descriptor, err := unix.Open(path, flags|unix.O_CLOEXEC, 0o600)
		if err != nil {
			return err
		}
		return unix.Close(descriptor)
	}
	// Version 2, then the entries of the owner, the group and the others.
	acl := []byte{2, 0, 0, 0, 1, 0, 6, 0, 0, 0, 0, 0, 4, 0, 4, 0, 0, 0, 0, 0, 32, 0, 4, 0, 0, 0, 0, 0}
	const inodeFlags = 0x80040 // FS_EXTENT_FL and FS_NODUMP_FL
	return map[string]func() error{
		"write":            func() error { return getError(unix.Write(file, acl)) },
		"write, unlinked":  func() error { return getError(unix.Write(unlinked, acl)) },
		"write, mapped":    func() error { return getError(unix.Write(mapped, acl)) },
		"sendfile":         func() error { return getError(unix.Sendfile(file, source, new(int64), 1)) },
		"copy_file_range":  func() error { return getError(unix.CopyFileRange(source, new(int64), file, nil, 1, 0)) },
		"fallocate":        func() error { return unix.Fallocate(file, 0, 0, 8192) },
		"ftruncate":        func() error { return unix.Ftruncate(unlinked, 1) },
		"truncate":         func() error { return unix.Truncate(path, 1) },
		"chmod":            func() error { return unix.Chmod(path, 0o600) },
		"chown":            func() error { return unix.Chown(path, 1, 1) },
		"utimes":           func() error { return unix.UtimesNano(path, nil) },
		"setxattr":         func() error { return unix.Setxattr(path, "user.new", nil, 0) },
		"setxattr, root's": func() error { return unix.Fsetxattr(file, "trusted.new", nil, 0) },
		"removexattr":      func() error { return unix.Removexattr(path, "trusted.old") },
		"set an ACL":       func() error { return unix.Setxattr(path, "system.posix_acl_access", acl, 0) },
		"remove an ACL":    func() error { return unix.Removexattr(path, "system.posix_acl_access") },
		"chattr":           func() error { return unix.IoctlSetPointerInt(file, unix.FS_IOC_SETFLAGS, inodeFlags) },
		"open":             func() error { return open(path, unix.O_WRONLY) },
		"copy up":          func() error { return open(f.getPath("base"), unix.O_WRONLY) },
		"create":           func() error { return open(path+".new", unix.O_RDONLY|unix.O_CREAT) },
		"O_TRUNC":          func() error { return open(path, unix.O_RDONLY|unix.O_TRUNC) },
		"mkdir":            func() error { return unix.Mkdir(path+".directory", 0o755) },
		"mkfifo":           func() error { return unix.Mkfifo(path+".fifo", 0o600) },
		"symlink":          func() error { return unix.Symlink("target", path+".symlink") },
		"link":             func() error { return unix.Link(path, path+".link") },
		"rename":           func() error { return unix.Rename(renamed, renamed+".moved") },
		"unlink":           func() error { return unix.Unlink(removed) },
		"rmdir":            func() error { return unix.Rmdir(path + ".empty") },
		"mmap": func() error {
			memory, err := unix.Mmap(file, 0, 1, unix.PROT_WRITE, unix.MAP_SHARED)
			if err != nil {
				return err
			}
			return unix.Munmap(memory)
		},
	}
}

func TestDeadlineRejectsEveryWriteWithNoManager(t *testing.T) {
	f := startDeadlineFixture(t, map[string]string{"base": "base", "store": "data"})
	writes := f.listWrites()
	memory := f.mapFile("store", 1)
	require.NoError(t, unix.Mkfifo(f.getPath("fifo"), 0o600))
	listener, err := net.Listen("unix", f.getPath("socket"))
	require.NoError(t, err)
	defer listener.Close()
	neighbour := f.addLayers(1, CreateOptions{})[0]
	neighbour.layer.SetDeadline(getBootTime(t) + time.Hour)

	deadline := getBootTime(t) + time.Second
	f.layer.SetDeadline(deadline)
	f.stopManager()
	for getBootTime(t) < deadline {
		time.Sleep(time.Millisecond)
	}
	for name, write := range writes {
		assert.ErrorIs(t, write(), unix.EROFS, name)
	}
	require.Equal(t, "base", f.readFile("base"))
	memory[0] = 'x' // A rejected store would be SIGBUS.
	_, err = f.openFile("fifo", os.O_RDWR).WriteString("x")
	require.NoError(t, err)
	connection, err := net.Dial("unix", f.getPath("socket"))
	require.NoError(t, errors.Join(err, connection.Close()))
	neighbour.writeFile("file", "data")
	writeFile(t, filepath.Join(filepath.Dir(f.lower), "outside"), "data")

	f.reopenLayer()
	require.ErrorIs(t, writes["write"](), unix.EROFS)
	f.layer.SetDeadline(getBootTime(t) + time.Hour)
	require.NoError(t, f.layer.SetWritable(t.Context()))
	for name, write := range writes {
		assert.NoError(t, write(), name)
	}
}

func TestDeadlineDoesNotReverseTheReadOnlySwitch(t *testing.T) {
	f := startDeadlineFixture(t, map[string]string{"base": "base"})
	writes := f.listWrites()
	require.NoError(t, f.layer.SetReadOnly(t.Context()))
	f.layer.SetDeadline(getBootTime(t) + 2*time.Hour)
	for name, write := range writes {
		assert.Error(t, write(), name)
	}
	require.ErrorIs(t, writes["write, mapped"](), unix.EROFS)
	flags, err := unix.IoctlGetUint32(int(f.openFile(".", os.O_RDONLY).Fd()), unix.FS_IOC_GETFLAGS)
	require.NoError(t, err)
	require.NotZero(t, flags&immutable.Flag, "the flags, which wait for running writes, are set too")

	require.NoError(t, f.layer.SetWritable(t.Context()))
	for name, write := range writes {
		assert.NoError(t, write(), name)
	}
	require.NoError(t, f.layer.Destroy())
	require.ErrorIs(t, writes["write"](), unix.EROFS)
}

func TestDeadlineEndsWithItsOverlay(t *testing.T) {
	firstProgram, _ := ebpf.ProgramGetNextID(0) // It is 0 if there is none.
	require.Zero(t, firstProgram, "another test has left programs")
	f := startDeadlineFixture(t, nil)
	getDevice := func() uint64 {
		var stat unix.Stat_t
		require.NoError(t, unix.Stat(f.root, &stat))
		return stat.Dev
	}
	device := getDevice()
	f.layer.SetDeadline(0)
	f.stopManager()
	require.NoError(t, unix.Unmount(f.root, 0))

	// The kernel gives out the lowest free number, so those below the layer's are occupied first.
	mount := func(filesystem, options string) {
		require.NoError(t, unix.Mount("other", f.root, filesystem, 0, options))
		t.Cleanup(func() { _ = unix.Unmount(f.root, 0) }) // One of them is unmounted earlier.
	}
	mount("tmpfs", "")
	for getDevice() < device {
		mount("tmpfs", "")
	}
	require.NoError(t, unix.Unmount(f.root, 0))
	mount("overlay", "xino=on,lowerdir="+f.lower+",upperdir="+t.TempDir()+",workdir="+t.TempDir())
	require.Equal(t, device, getDevice())
	f.writeFile("file", "data")

	f.startManager()
	f.stopManager()
	require.NoDirExists(t, f.config.DeadlineDirectory)
	require.Eventually(t, func() bool {
		_, err := ebpf.ProgramGetNextID(0)
		return errors.Is(err, os.ErrNotExist)
	}, conditionTimeout, 10*time.Millisecond)
}

// BenchmarkDeadline measures what the programs add to a write of one byte, and to a lookup of a path.
func BenchmarkDeadline(b *testing.B) {
	for name, start := range map[string]func(testing.TB, map[string]string) *fixture{
		"without": startMemoryFixture, "with": startDeadlineFixture,
	} {
		b.Run(name, func(b *testing.B) {
			f := start(b, nil)
			for location, directory := range map[string]string{"inside": f.root, "outside": b.TempDir()} {
				file, err := os.Create(filepath.Join(directory, "file"))
				require.NoError(b, err)
				b.Run(location+"/write", func(b *testing.B) {
					for b.Loop() {
						_, err = file.WriteAt([]byte{0}, 0)
					}
					require.NoError(b, err)
				})
				b.Run(location+"/stat", func(b *testing.B) {
					for b.Loop() {
						err = unix.Stat(file.Name(), &unix.Stat_t{})
					}
					require.NoError(b, err)
				})
				require.NoError(b, file.Close())
			}
			require.NoError(b, f.layer.Destroy())
		})
	}
}
