package resources

import (
	"encoding/json"
	"fmt"
	"log/slog"
	"net"
	"net/http"
	"os"
	"strconv"

	"golang.org/x/sys/unix"

	"github.com/nuvola-labs/tine/internal/base/errcode"
	"github.com/nuvola-labs/tine/internal/linux/caller"
	"github.com/nuvola-labs/tine/internal/linux/fd"
)

const maxRequestBytes = 1 << 20

// Server answers Requests. It is safe for concurrent use.
type Server struct {
	// findFork returns the path of the mount mountID, if runner runs its job.
	findFork func(mountID string, runner caller.Process) (path string, err error)
	states   *stateStore
	template templateNamespace
}

// NewServer keeps the changes of Overlays in directory. Run deletes them.
func NewServer(
	directory string, findFork func(mountID string, runner caller.Process) (path string, err error),
	logger *slog.Logger,
) *Server {
	return &Server{
		findFork: findFork, states: &stateStore{directory: directory, logger: logger, released: make(chan struct{}, 1)},
	}
}

func (s *Server) ServeHTTP(response http.ResponseWriter, post *http.Request) {
	var request Request
	if err := json.NewDecoder(http.MaxBytesReader(response, post.Body, maxRequestBytes)).Decode(&request); err != nil {
		http.Error(response, err.Error(), http.StatusBadRequest)
		return
	}
	connection, _, err := http.NewResponseController(response).Hijack()
	if err != nil {
		http.Error(response, "this path needs HTTP/1.1", http.StatusBadRequest)
		return
	}
	defer connection.Close()
	answer, err := s.answerRequest(connection.(*net.UnixConn), request)
	defer fd.CloseAll(answer.descriptors)
	if err != nil {
		answer = reply{Code: errcode.Classify(err), Message: err.Error()}
	}
	// The socket's buffer is empty, so the send does not wait. A runner that gets no reply repeats its request.
	raw, _ := connection.(*net.UnixConn).SyscallConn()
	_ = raw.Control(func(socket uintptr) { _ = fd.SendMessage(int(socket), answer, answer.descriptors...) })
}

// answerRequest returns the descriptors that it has opened, also after an error.
func (s *Server) answerRequest(connection *net.UnixConn, request Request) (answer reply, err error) {
	peer, err := caller.NewPeer(connection)
	if err != nil {
		return answer, err
	}
	runner := peer.FindProcess()
	if runner == nil {
		return answer, errcode.PermissionDenied.Errorf(
			"the daemon cannot identify the process that opened the connection")
	}
	switch {
	case len(request.Names) > 0:
		answer.IsCopy, err = findPeerCopies(peer, request)
	case request.NetworkNamespace != 0:
		answer.descriptors, err = s.grantDevice(peer, *runner, request)
	default:
		answer.descriptors, err = s.grantMounts(peer, *runner, request)
	}
	// This comes last, since only then is it certain that /proc has described peer.
	if err == nil && runner.HasExited() {
		err = errcode.NotFound.Errorf("process %d has exited", runner.ID)
	}
	return answer, err
}

func (s *Server) grantDevice(peer caller.Peer, runner caller.Process, request Request) ([]int, error) {
	if _, err := s.findFork(request.MountID, runner); err != nil {
		return nil, err
	}
	device, err := openDevice(peer, request.NetworkNamespace)
	if err != nil {
		return nil, fmt.Errorf("create the job's network device: %w", err)
	}
	return []int{device}, nil
}

// grantMounts returns the descriptors of a Grant, also those that precede an error.
func (s *Server) grantMounts(peer caller.Peer, runner caller.Process, request Request) ([]int, error) {
	if err := s.states.release(runner, request.RetainsFiles); err != nil || request.MountID == "" {
		return nil, err
	}
	if len(request.Directories) > MaxDirectoryCount {
		return nil, errcode.LimitExceeded.Errorf("the job has %d private directories; the limit is %d",
			len(request.Directories), MaxDirectoryCount)
	}
	path, err := s.findFork(request.MountID, runner)
	if err != nil {
		return nil, err
	}
	fork, err := copyFork(path)
	if err != nil {
		return nil, err
	}
	overlays, err := s.createOverlays(peer, runner, request.MountID, request.Directories)
	return append([]int{fork}, overlays...), err
}

// copyFork returns a mount from which the job's own mounts do not propagate to the host.
func copyFork(path string) (int, error) {
	fork, err := fd.CloneMount(unix.AT_FDCWD, path, 0, unix.MS_SLAVE)
	if err != nil {
		return 0, fmt.Errorf("copy the mount at %q: %w", path, err)
	}
	var filesystem unix.Statfs_t
	if unix.Fstatfs(fork, &filesystem) != nil || filesystem.Type != unix.OVERLAYFS_SUPER_MAGIC {
		fd.Close(fork)
		return 0, errcode.Unavailable.Errorf("the fork at %q is not mounted at the moment", path)
	}
	return fork, nil
}

func getProcessPath(processID int, name string) string {
	return "/proc/" + strconv.Itoa(processID) + "/" + name
}

// openDevice opens /dev/net/tun in the network namespace of peer's descriptor, which decides where its interface goes.
func openDevice(peer caller.Peer, descriptor int) (device int, err error) {
	link := getProcessPath(peer.ProcessID, "fd/"+strconv.Itoa(descriptor))
	namespace, err := fd.OpenNamespace(link, unix.CLONE_NEWNET)
	if err != nil {
		return 0, err
	}
	defer fd.Close(namespace)
	if err := checkNamespaceOwner(namespace, peer.Identity); err != nil {
		return 0, err
	}
	err = fd.RunOnDisposableThread(func() (err error) {
		if err := unix.Setns(namespace, unix.CLONE_NEWNET); err != nil {
			return os.NewSyscallError("setns", err)
		}
		device, err = unix.Open("/dev/net/tun", unix.O_RDWR|unix.O_CLOEXEC, 0)
		return os.NewSyscallError("open /dev/net/tun", err)
	})
	return device, err
}

func checkNamespaceOwner(namespace int, identity caller.Identity) error {
	if identity.IsRoot() {
		return nil
	}
	userNamespace, err := unix.IoctlRetInt(namespace, unix.NS_GET_USERNS)
	if err != nil {
		return os.NewSyscallError("NS_GET_USERNS", err)
	}
	defer fd.Close(userNamespace)
	if owner, err := unix.IoctlGetUint32(userNamespace, unix.NS_GET_OWNER_UID); err != nil || owner != identity.UID {
		return errcode.PermissionDenied.Errorf("the network namespace does not belong to uid %d", identity.UID)
	}
	return nil
}
