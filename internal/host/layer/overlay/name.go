package overlay

import (
	"fmt"
	"os"
	"strings"

	"golang.org/x/sys/unix"

	"github.com/nuvola-labs/tine/internal/linux/fd"
)

// ownerPrefix precedes Name.Owner in the option workdir.
const ownerPrefix = "/owner-"

// Name identifies an overlay in mountinfo.
type Name struct {
	// Source is the same for all copies of a layer.
	Source string
	// Owner tells the copies of a data directory apart. It has no "/", and no character that mountinfo escapes.
	Owner string
}

// parseOwner returns the owner in the superblock options of an overlay, or an empty string.
func parseOwner(options string) string {
	_, workPath, _ := strings.Cut(options, ",workdir=")
	workPath, _, _ = strings.Cut(workPath, ",")
	_, owner, _ := strings.Cut(workPath, ownerPrefix)
	owner, _, _ = strings.Cut(owner, "/")
	return owner
}

// OwnerLink is a symlink to "/" that is named after an owner, in a tmpfs that no mount table shows.
//
// An overlay has no option for a label, but mountinfo shows its paths as they were given. So a path through the link
// records the owner for the life of the superblock, and reading it needs no I/O on a volume that may be blocked.
type OwnerLink struct {
	owner string
	mount int
}

// CreateOwnerLink returns the link for Name.Owner.
func CreateOwnerLink(owner string) (*OwnerLink, error) {
	mount, err := fd.CreateMount("tmpfs", 0, "mode=700")
	if err != nil {
		return nil, fmt.Errorf("create the tmpfs for the overlays' owner: %w", err)
	}
	link := &OwnerLink{owner: owner, mount: mount}
	if err := unix.Symlink("/", link.getPath("")); err != nil {
		link.Close()
		return nil, os.NewSyscallError("symlink", err)
	}
	return link, nil
}

// getPath returns another name of absolutePath.
func (l *OwnerLink) getPath(absolutePath string) string {
	return fd.GetPath(l.mount) + ownerPrefix + l.owner + absolutePath
}

// Close does not affect the overlays that were created with l.
func (l *OwnerLink) Close() { fd.Close(l.mount) }
