// Package resources gives `tine run` the parts of a job's namespaces that only the daemon can make: a copy of the
// fork's mount, a TUN device, and copy-on-write views of directories.
//
// They are descriptors, which the API cannot carry. So the runner posts a Request to the daemon's socket, and the
// daemon answers with one fd.SendMessage in place of an HTTP response. Both ends must be of one release.
//
// The runner gets nothing that it could not reach already: the fork is its own, the device is in a namespace that its
// user owns, and each directory is one that its user may write to. The daemon also tells it which of its changed
// files are copies.
package resources

import (
	"bytes"
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"net"
	"net/http"
	"syscall"
	"time"

	"github.com/nuvola-labs/tine/internal/base/errcode"
	"github.com/nuvola-labs/tine/internal/linux/fd"
)

const (
	// URLPath is where a Server takes requests.
	URLPath = "/internal/job-resources"
	// MaxDirectoryCount keeps the descriptors of a Grant within one message.
	MaxDirectoryCount = (fd.MaxMessageDescriptorCount - 2) / 2

	// fetchTimeout lets a Fetch outlast the replacement of the daemon's worker.
	fetchTimeout   = 30 * time.Second
	releaseTimeout = 2 * time.Second
	retryDelay     = 100 * time.Millisecond
)

var errOldDaemon = errcode.Unsupported.Errorf("the daemon is older than this command: run `tine host upgrade`")

// Request is what the runner of a mount asks for. Unless it is for a device or has Names, it releases the runner's
// Overlays.
type Request struct {
	// MountID is empty in a request that only releases.
	MountID string
	// RetainsFiles keeps the changes in the released Overlays for a limited time.
	RetainsFiles bool
	// NetworkNamespace, unless 0, is the runner's descriptor of the namespace that needs a TUN device. The reply then
	// has only that device. Only FetchDevice sets it.
	NetworkNamespace int
	// Directories are paths of the runner without symlinks. Each gets an Overlay.
	Directories []string
	// Names are entries of the runner's descriptor UpperDirectory, for FindCopies. Only FetchCopies sets them.
	Names          [][]byte
	UpperDirectory int
}

// Overlay is a private view of a directory, without the mounts below that.
type Overlay struct {
	// Mount is not attached anywhere. Upper is the directory that receives its changes.
	Mount, Upper int
}

// Grant has the descriptors that answer a Request.
type Grant struct {
	// Fork is a copy of the fork's mount, which is not attached anywhere.
	Fork     int
	Overlays []Overlay
}

// reply accompanies the descriptors of a Grant, which come in the order of its fields.
type reply struct {
	Code    errcode.Code
	Message string
	// IsCopy answers Request.Names.
	IsCopy []bool

	descriptors []int
}

// Fetch sends request to the daemon that listens on socket. It needs none of the job's namespaces.
func Fetch(socket string, request Request) (Grant, error) {
	received, err := repeatRequest(socket, request)
	if err != nil {
		return Grant{}, err
	}
	grant := Grant{Fork: received.descriptors[0]}
	for descriptors := received.descriptors[1:]; len(descriptors) > 0; descriptors = descriptors[2:] {
		grant.Overlays = append(grant.Overlays, Overlay{Mount: descriptors[0], Upper: descriptors[1]})
	}
	return grant, nil
}

// FetchDevice returns an open /dev/net/tun of networkNamespace with no interface yet, or -1 and an error.
func FetchDevice(socket, mountID string, networkNamespace int) (device int, err error) {
	received, err := repeatRequest(socket, Request{MountID: mountID, NetworkNamespace: networkNamespace})
	if err != nil {
		return -1, err
	}
	return received.descriptors[0], nil
}

func repeatRequest(socket string, request Request) (received reply, err error) {
	deadline := time.Now().Add(fetchTimeout)
	received, err = sendRequest(socket, request, fetchTimeout)
	for errors.Is(err, errcode.Unavailable) && time.Until(deadline) > 2*retryDelay {
		time.Sleep(retryDelay)
		received, err = sendRequest(socket, request, time.Until(deadline))
	}
	return received, err
}

// Release lets the daemon delete the changes in this process's Overlays, at once unless retainsFiles. Without a Release
// it logs and retains them after the process's exit.
func Release(socket string, retainsFiles bool) error {
	_, err := sendRequest(socket, Request{RetainsFiles: retainsFiles}, releaseTimeout)
	return err
}

// sendRequest returns errcode.Unavailable if a repetition may succeed.
func sendRequest(socket string, request Request, timeout time.Duration) (received reply, err error) {
	body, err := json.Marshal(request)
	if err != nil {
		return reply{}, err
	}
	post, err := http.NewRequestWithContext(
		context.Background(), http.MethodPost, "http://tine"+URLPath, bytes.NewReader(body))
	if err != nil {
		return reply{}, err
	}
	connection, err := net.DialUnix("unix", nil, &net.UnixAddr{Name: socket})
	if err != nil {
		return reply{}, errcode.Unavailable.Errorf("connect to the daemon: %w", err)
	}
	defer connection.Close() //nolint:errcheck // The reply has arrived.
	if err := errors.Join(connection.SetDeadline(time.Now().Add(timeout)), post.Write(connection)); err != nil {
		return reply{}, errcode.Unavailable.Errorf("write to the daemon: %w", err)
	}
	raw, _ := connection.SyscallConn() // It fails only for a nil connection.
	waitErr := raw.Read(func(socket uintptr) (isDone bool) {
		received.descriptors, err = fd.ReceiveMessage(int(socket), &received)
		return !errors.Is(err, syscall.EAGAIN)
	})
	if _, isHTTP := errors.AsType[*json.SyntaxError](err); isHTTP {
		return reply{}, errOldDaemon
	} else if errors.Is(err, fd.ErrDescriptorsDropped) {
		return reply{}, err
	} else if err := cmp.Or(waitErr, err); err != nil {
		return reply{}, errcode.Unavailable.Errorf("read the daemon's reply: %w", err)
	}
	if received.Code != "" {
		return reply{}, received.Code.Errorf("%s", received.Message)
	}
	return received, nil
}
