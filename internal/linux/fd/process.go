package fd

import (
	"errors"
	"io/fs"
	"os"
	"slices"
	"strings"

	"golang.org/x/sys/unix"
)

// ListProcesses returns the names of the processes' directories in /proc. It may leave out kernel threads.
// The directory of a process whose main thread has exited shows no file and no mapping, so a live thread's replaces it.
func ListProcesses() ([]string, error) {
	names, err := listMainThreads()
	for index := 0; index < len(names) && err == nil; index++ {
		names[index], err = findLiveThread(names[index])
	}
	return names, err
}

func listMainThreads() ([]string, error) {
	names, err := ReadNamesAt(unix.AT_FDCWD, "/proc")
	kernelThreads := listKernelThreads()
	return slices.DeleteFunc(names, func(name string) bool {
		return name[0] < '0' || name[0] > '9' || kernelThreads[name]
	}), err
}

// MountNamespace is a mount namespace with its part of the result of ListProcesses.
type MountNamespace struct {
	link      string
	Processes []string
}

// Contains is false once process has exited, or has left n.
func (n MountNamespace) Contains(process string) bool {
	return readMountNamespaceLink(process) == n.link
}

// ListMountNamespaces returns the mount namespaces of all processes.
func ListMountNamespaces() (namespaces []MountNamespace, err error) {
	processes, err := listMainThreads()
	indexes := map[string]int{}
	for _, process := range processes {
		link := readMountNamespaceLink(process)
		if link == "" {
			process, err = findLiveThread(process)
			if err != nil {
				return nil, err
			}
			link = readMountNamespaceLink(process)
		}
		if link == "" {
			continue
		}
		index, isListed := indexes[link]
		if !isListed {
			index = len(namespaces)
			indexes[link] = index
			namespaces = append(namespaces, MountNamespace{link: link})
		}
		namespaces[index].Processes = append(namespaces[index].Processes, process)
	}
	return namespaces, err
}

// readMountNamespaceLink returns an empty string for a thread that has exited.
func readMountNamespaceLink(thread string) string {
	link, _ := os.Readlink("/proc/" + thread + "/ns/mnt")
	return link
}

// findLiveThread returns process itself, unless its main thread has exited and another has not.
func findLiveThread(process string) (string, error) {
	if isThreadLive(process) {
		return process, nil
	}
	threads, err := ReadNamesAt(unix.AT_FDCWD, "/proc/"+process+"/task")
	if IsExhausted(err) {
		return process, err
	} else if index := slices.IndexFunc(threads, isThreadLive); index >= 0 {
		return threads[index], nil
	}
	return process, nil
}

func isThreadLive(thread string) bool {
	var target [1]byte
	_, err := unix.Readlink("/proc/"+thread+"/exe", target[:])
	return !errors.Is(err, unix.ENOENT)
}

// listKernelThreads returns the children of kthreadd, if it is visible.
func listKernelThreads() map[string]bool {
	threads := map[string]bool{}
	if _, err := os.Readlink("/proc/2/exe"); errors.Is(err, fs.ErrNotExist) {
		name, _ := os.ReadFile("/proc/2/comm")
		children, _ := os.ReadFile("/proc/2/task/2/children")
		for _, child := range strings.Fields(string(children)) {
			threads[child] = string(name) == "kthreadd\n"
		}
	}
	return threads
}
