package cover

import (
	"os"
	"slices"
	"strings"

	"github.com/moby/sys/mountinfo"
	"golang.org/x/sys/unix"

	"github.com/nuvola-labs/tine/internal/host/layer"
	"github.com/nuvola-labs/tine/internal/linux/fd"
	"github.com/nuvola-labs/tine/internal/linux/mounttable"
)

// namespacePrefix begins the text of a link in /proc to a mount namespace. That of a link to a file begins with "/".
const namespacePrefix = "mnt:["

// getNamespaceLink takes the name of a directory in /proc.
func getNamespaceLink(process string) string { return "/proc/" + process + "/ns/mnt" }

// readMountNamespace returns "" for a process that has exited.
func readMountNamespace(process string) string {
	namespace, _ := os.Readlink(getNamespaceLink(process))
	return namespace
}

// listHeldNamespaces returns the mount namespaces that runner has open, except its own and the daemon's,
// as links by name.
func listHeldNamespaces(runner string) (links map[string]string, err error) {
	links = map[string]string{}
	directory := "/proc/" + runner + "/fd/"
	names, err := fd.ReadNamesAt(unix.AT_FDCWD, directory)
	isKnown := map[string]bool{readMountNamespace("self"): true, readMountNamespace(runner): true}
	for _, name := range names {
		namespace, _ := os.Readlink(directory + name) // It may have been closed.
		if strings.HasPrefix(namespace, namespacePrefix) && !isKnown[namespace] {
			links[namespace] = directory + name
		}
	}
	return links, err
}

// listNamespacesWithFork returns the mount namespaces, except the daemon's, in which a process has the overlay of
// mountID at path, as links by name.
func listNamespacesWithFork(mountID, path string) (links map[string]string, err error) {
	links = map[string]string{}
	processes, err := fd.ListProcesses()
	if err != nil {
		return nil, err
	}
	isKnown := map[string]bool{"": true, readMountNamespace("self"): true}
	for _, process := range processes {
		namespace := readMountNamespace(process)
		if isKnown[namespace] {
			continue
		}
		table, err := mounttable.Read(process)
		if fd.IsExhausted(err) {
			return nil, err
		}
		isKnown[namespace] = err == nil
		if slices.ContainsFunc(table, func(mount *mountinfo.Info) bool {
			id, isLayer := layer.ParseSource(mount.FSType, mount.Source)
			return isLayer && id == mountID && mount.Mountpoint == path
		}) {
			links[namespace] = getNamespaceLink(process)
		}
	}
	return links, nil
}
