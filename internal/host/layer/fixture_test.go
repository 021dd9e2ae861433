package layer

import (
	"bufio"
	"context"
	"crypto/rand"
	"errors"
	"io"
	"os"
	"os/exec"
	"path/filepath"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/nuvola-labs/tine/internal/format/tree"
	"github.com/nuvola-labs/tine/internal/host/layer/overlay"
	"github.com/nuvola-labs/tine/internal/linux/caller"
	"github.com/nuvola-labs/tine/internal/snapshot"
	"github.com/nuvola-labs/tine/internal/snapshot/localdir"
	"github.com/nuvola-labs/tine/internal/snapshot/snapshottest"
)

const conditionTimeout = 30 * time.Second

// fixture is one layer over a plain lower directory, with the snapshots that a daemon would keep for it.
type fixture struct {
	testing.TB
	config      Config
	manager     *Manager
	layer       *Layer
	id          string
	lower, root string
	packs       snapshottest.Packs
	reader      *snapshot.Reader
	base, head  tree.Entry
	isVolatile  bool
	hasLinks    bool
}

// createDirectory returns a temporary directory that other users can enter.
func createDirectory(t testing.TB) string {
	directory, err := os.MkdirTemp("", "tine-layer-")
	require.NoError(t, err)
	t.Cleanup(func() { require.NoError(t, os.RemoveAll(directory)) })
	require.NoError(t, os.Chmod(directory, 0o755))
	return directory
}

// newFixture prepares a lower directory with the given files. Call start next.
func newFixture(t testing.TB, files map[string]string) *fixture {
	directory := createDirectory(t)
	f := &fixture{
		TB: t, id: rand.Text(), lower: filepath.Join(directory, "lower"), root: filepath.Join(directory, "mount point"),
		config: newTestConfig(filepath.Join(directory, "layers")),
	}
	f.reader = snapshot.NewReader(&f.packs, snapshot.ReaderConfig{})
	require.NoError(t, errors.Join(os.Mkdir(f.lower, 0o755), os.Mkdir(f.root, 0o755)))
	for path, data := range files {
		writeFile(t, filepath.Join(f.lower, path), data)
	}
	return f
}

// newMemoryFixture is newFixture with the image on a small tmpfs, where a sync costs nothing.
func newMemoryFixture(t testing.TB, files map[string]string) *fixture {
	f := newFixture(t, files)
	f.config.MaxHeadroomBytes = 128 << 20
	require.NoError(t, errors.Join(os.Mkdir(f.config.Directory, 0o700),
		unix.Mount("layers", f.config.Directory, "tmpfs", 0, "size=2g")))
	t.Cleanup(func() { require.NoError(t, unix.Unmount(f.config.Directory, unix.MNT_DETACH)) })
	return f
}

func startMemoryFixture(t testing.TB, files map[string]string) *fixture {
	f := newMemoryFixture(t, files)
	f.start(CreateOptions{})
	return f
}

func startFixture(t testing.TB, files map[string]string) *fixture {
	f := newFixture(t, files)
	f.start(CreateOptions{})
	return f
}

func (f *fixture) start(options CreateOptions) {
	f.startManager()
	f.createLayer(options)
}

func (f *fixture) startManager() {
	var err error
	f.manager, err = NewManager(context.Background(), f.config)
	require.NoError(f, err)
	f.Cleanup(func() {
		f.stopManager()
		_ = unix.Unmount(f.root, unix.MNT_DETACH) // It may not be mounted.
	})
}

func (f *fixture) disableNotification() {
	if f.manager.group != nil {
		require.NoError(f, f.manager.group.Close())
		f.manager.group = nil
		f.manager.gate.ProbeGroup = nil
	}
}

func (f *fixture) stopManager() {
	if f.manager != nil {
		require.NoError(f, f.manager.Close())
		f.manager = nil
	}
}

func (f *fixture) createLayer(options CreateOptions) {
	f.base = f.importDirectory(f.lower)
	f.head = f.base
	options.RootMode = f.base.Mode
	options.RootModTime = f.base.ModTime.Time()
	var err error
	f.layer, err = f.manager.Create(context.Background(), f.id, options)
	require.NoError(f, err)
	require.NoError(f, f.mount(false))
}

// reopenLayer replaces the manager, as a worker's restart does.
func (f *fixture) reopenLayer() {
	f.stopManager()
	f.startManager()
	var err error
	f.layer, err = f.manager.Open(context.Background(), f.id)
	require.NoError(f, err)
}

func (f *fixture) mount(readOnly bool) error {
	target, err := os.Open(f.root)
	require.NoError(f, err)
	return errors.Join(f.layer.Mount(context.Background(), f.getLower(), target, readOnly), target.Close())
}

func (f *fixture) getPath(path string) string { return filepath.Join(f.root, path) }

func (f *fixture) writeFile(path, data string) { writeFile(f, f.getPath(path), data) }

func writeFile(t testing.TB, path, data string) {
	require.NoError(t, os.MkdirAll(filepath.Dir(path), 0o755))
	require.NoError(t, os.WriteFile(path, []byte(data), 0o644))
}

func (f *fixture) readFile(path string) string {
	data, err := os.ReadFile(f.getPath(path))
	require.NoError(f, err)
	return string(data)
}

// openFile opens a file in the mount until the end of the test.
func (f *fixture) openFile(path string, flags int) *os.File {
	file, err := os.OpenFile(f.getPath(path), flags, 0o644)
	require.NoError(f, err)
	f.Cleanup(func() { _ = file.Close() }) // The test may have closed it.
	return file
}

// mapFile maps the first size bytes of a file shared and writable, and closes the descriptor.
func (f *fixture) mapFile(path string, size int) []byte {
	file := f.openFile(path, os.O_RDWR)
	memory, err := unix.Mmap(int(file.Fd()), 0, size, unix.PROT_READ|unix.PROT_WRITE, unix.MAP_SHARED)
	require.NoError(f, errors.Join(err, file.Close()))
	f.Cleanup(func() { _ = unix.Munmap(memory) }) // The test may have unmapped it.
	return memory
}

func (f *fixture) runShell(script string) string {
	command := exec.Command("sh", "-ec", script)
	command.Dir = f.root
	output, err := command.CombinedOutput()
	require.NoError(f, err, "%s: %s", script, output)
	return string(output)
}

func (f *fixture) importDirectory(path string) tree.Entry {
	scan, err := localdir.NewScan(path, caller.Identity{}, func(string, bool) bool { return false })
	require.NoError(f, err)
	defer scan.Close()
	result, err := snapshot.Build(context.Background(), f.reader, scan.Root, snapshot.BuildConfig{
		Packs: f.packs.GetWriterConfig(),
	})
	require.NoError(f, err)
	return result.Root
}

func (f *fixture) takeCapture(options CaptureOptions) *Capture {
	captured, err := f.layer.Capture(context.Background(), options)
	require.NoError(f, err)
	f.Cleanup(captured.Close)
	return captured
}

// publishCapture moves the head to a capture.
func (f *fixture) publishCapture(captured *Capture) error {
	if captured.Change != nil {
		config := snapshot.BuildConfig{Head: &f.head, Base: &f.base, Packs: f.packs.GetWriterConfig()}
		result, err := snapshot.Build(context.Background(), f.reader, *captured.Change, config)
		if err != nil {
			return err
		}
		f.head = result.Root
	}
	captured.Commit()
	captured.Close()
	return nil
}

// saveCheckpoint captures and publishes as the daemon does.
func (f *fixture) saveCheckpoint() *Capture {
	captured := f.takeCapture(CaptureOptions{})
	err := f.publishCapture(captured)
	if errors.Is(err, snapshot.ErrChanged) {
		captured = f.takeCapture(CaptureOptions{CopyAll: true})
		err = f.publishCapture(captured)
	}
	require.NoError(f, err)
	return captured
}

func (f *fixture) readSnapshot(root tree.Entry) snapshottest.Files {
	files, err := snapshottest.ReadFiles(context.Background(), f.reader, root)
	require.NoError(f, err)
	return files
}

func (f *fixture) readHead() snapshottest.Files { return f.readSnapshot(f.head) }

func (f *fixture) requireHeadEqualsMount() {
	mounted := f.importDirectory(f.root)
	if !mounted.IsEquivalent(&f.head) {
		require.Equal(f, f.readSnapshot(mounted), f.readHead(), "expected the mount's files in the head")
		require.Fail(f, "the head and the mount have equal files but different digests")
	}
}

// verifyCheckpoint saves a checkpoint, compares it with the mount, and checks that nothing is left unsaved.
func (f *fixture) verifyCheckpoint() *Capture {
	captured := f.saveCheckpoint()
	f.requireHeadEqualsMount()
	require.NoError(f, f.layer.tracker.VerifyHints(context.Background()))
	// Only a file that is open for writing may be listed again.
	if again := f.takeCapture(CaptureOptions{NeverFreeze: true}); again.Change != nil {
		f.requireOnlyOpenFiles(*again.Change, "")
	}
	return captured
}

func (f *fixture) requireOnlyOpenFiles(change snapshot.Change, path string) {
	if change.Type == tree.Directory {
		children, err := change.List()
		require.NoError(f, err)
		require.NotEmpty(f, children, path)
		for _, child := range children {
			f.requireOnlyOpenFiles(child, path+"/"+child.Name)
		}
		return
	}
	hasWriter, err := f.layer.HasWriter(path[1:])
	require.NoError(f, err)
	require.True(f, hasWriter, "%s is listed as changed after a checkpoint", path)
}

func (f *fixture) requireNoChange() {
	require.Nil(f, f.takeCapture(CaptureOptions{NeverFreeze: true}).Change)
}

// process is a child that replies to each line of its input with a line of output.
type process struct {
	t       testing.TB
	command *exec.Cmd
	input   io.Writer
	output  *bufio.Scanner
}

func startProcess(t testing.TB, command *exec.Cmd) *process {
	if command.SysProcAttr == nil {
		command.SysProcAttr = &syscall.SysProcAttr{}
	}
	command.Stderr = os.Stderr
	input, inputErr := command.StdinPipe()
	output, outputErr := command.StdoutPipe()
	require.NoError(t, errors.Join(inputErr, outputErr, command.Start()))
	started := &process{t, command, input, bufio.NewScanner(output)}
	t.Cleanup(started.kill)
	return started
}

func (p *process) readLine() string {
	require.True(p.t, p.output.Scan(), "the process ended")
	return p.output.Text()
}

// runScript runs script in a shell process, and reports whether it succeeded.
func (p *process) runScript(script string) bool {
	_, err := io.WriteString(p.input, "{ "+script+"; } 2>/dev/null; echo $?\n")
	require.NoError(p.t, err)
	return p.readLine() == "0"
}

func (p *process) kill() {
	_ = p.command.Process.Kill() // It may have ended.
	_ = p.command.Wait()
}

// startContainer starts a shell in a mount namespace of its own. The only mount of the overlay there is a bind mount
// of subdirectory, which is the shell's working directory.
func (f *fixture) startContainer(subdirectory string) *process {
	command := exec.Command("bash")
	command.Env = append(os.Environ(), "ROOT="+f.root, "SOURCE="+f.getPath(subdirectory), "TARGET="+createDirectory(f))
	command.SysProcAttr = &syscall.SysProcAttr{Unshareflags: syscall.CLONE_NEWNS}
	container := startProcess(f, command)
	require.True(f, container.runScript(`mount --bind "$SOURCE" "$TARGET" && umount "$ROOT" && cd "$TARGET"`))
	return container
}

func newTestConfig(directory string) Config {
	return Config{Directory: directory, MaxHeadroomBytes: 256 << 20}
}

func (f *fixture) getLower() Lower {
	return Lower{
		Lower:     overlay.Lower{Path: f.lower, IsVolatile: f.isVolatile, HasLinks: f.hasLinks},
		LoadLinks: func(context.Context, []uint64) error { return nil },
	}
}

// unmount returns once the overlay's superblock is gone.
func (f *fixture) unmount() {
	require.NoError(f, f.layer.TryDetach(context.Background()))
	require.Eventually(f, func() bool {
		isAlive, err := f.layer.IsOverlayAlive()
		return err == nil && !isAlive
	}, conditionTimeout, time.Millisecond)
}

// addLayers mounts layerCount further layers of the same manager, and returns their fixtures.
func (f *fixture) addLayers(layerCount int, options CreateOptions) (fixtures []*fixture) {
	for range layerCount {
		added := newFixture(f.TB, nil)
		added.manager = f.manager
		added.createLayer(options)
		f.Cleanup(func() { _ = unix.Unmount(added.root, unix.MNT_DETACH) }) // It may not be mounted.
		fixtures = append(fixtures, added)
	}
	return fixtures
}

// stallAllocator stops all resizes of the layers' images until the returned function is called.
func (f *fixture) stallAllocator() (resume func()) {
	images := append(f.manager.listOwnImages(), f.manager.shared)
	for _, stalled := range images {
		stalled.mutex.Lock()
	}
	return func() {
		for _, stalled := range images {
			stalled.mutex.Unlock()
		}
	}
}
