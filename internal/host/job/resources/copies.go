package resources

import (
	"errors"
	"fmt"
	"slices"
	"strconv"
	"strings"

	"golang.org/x/sys/unix"

	"github.com/nuvola-labs/tine/internal/base/errcode"
	"github.com/nuvola-labs/tine/internal/linux/caller"
	"github.com/nuvola-labs/tine/internal/linux/fd"
)

const (
	// originAttribute marks an entry that overlayfs has copied up, except for a file with hard links.
	originAttribute = "trusted.overlay.origin"
	// maxNameCount keeps a Request within maxRequestBytes, and its reply within one short message.
	maxNameCount = 1024
)

// FetchCopies is FindCopies with the rights of the daemon that listens on socket.
func FetchCopies(socket string, upper int, names []string) (isCopy []bool, err error) {
	for batch := range slices.Chunk(names, maxNameCount) {
		request := Request{UpperDirectory: upper}
		for _, name := range batch {
			request.Names = append(request.Names, []byte(name))
		}
		received, err := repeatRequest(socket, request)
		if err != nil {
			return nil, err
		} else if len(received.IsCopy) != len(batch) {
			return nil, errOldDaemon
		}
		isCopy = append(isCopy, received.IsCopy...)
	}
	return isCopy, nil
}

// FindCopies reports for each of names in upper, which is Overlay.Upper or a directory below it, whether overlayfs has
// copied it from the host's directory. The job may have renamed such a file since. It needs root.
func FindCopies(upper int, names []string) (isCopy []bool, err error) {
	for _, name := range names {
		if strings.Contains(name, "/") {
			return nil, errcode.InvalidArgument.Errorf("name %q: expected no slash", name)
		}
		_, err := unix.Lgetxattr(fd.GetPath(upper)+"/"+name, originAttribute, nil)
		if err != nil && !errors.Is(err, unix.ENODATA) {
			return nil, fmt.Errorf("read the origin of %q: %w", name, err)
		}
		isCopy = append(isCopy, err == nil)
	}
	return isCopy, nil
}

func findPeerCopies(peer caller.Peer, request Request) ([]bool, error) {
	if len(request.Names) > maxNameCount {
		return nil, errcode.LimitExceeded.Errorf("the request has %d names; the limit is %d",
			len(request.Names), maxNameCount)
	}
	link := getProcessPath(peer.ProcessID, "fd/"+strconv.Itoa(request.UpperDirectory))
	upper, err := unix.Open(link, unix.O_PATH|unix.O_DIRECTORY|unix.O_CLOEXEC, 0)
	if err != nil {
		return nil, fmt.Errorf("open descriptor %d of the runner: %w", request.UpperDirectory, err)
	}
	defer fd.Close(upper)
	err = peer.Identity.Do(func() error {
		return unix.Faccessat2(upper, "", unix.X_OK, unix.AT_EMPTY_PATH|unix.AT_EACCESS)
	})
	if err != nil {
		return nil, errcode.PermissionDenied.Errorf("uid %d may not search the directory: %w", peer.Identity.UID, err)
	}
	var names []string
	for _, name := range request.Names {
		names = append(names, string(name))
	}
	return FindCopies(upper, names)
}
