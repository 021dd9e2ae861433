package userstate

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"

	"golang.org/x/sys/unix"

	"github.com/nuvola-labs/tine/internal/linux/fd"
	"github.com/nuvola-labs/tine/internal/linux/mounttable"
)

// maxDaemonEntryCount keeps the result of ListDaemonEntries within one message.
const maxDaemonEntryCount = 256

// attachment is a mount that goes on path. A shared path has none until it is copied.
type attachment struct {
	path      string
	mount     int
	isPrivate bool
}

// Attach puts overlays, one for each of Private, in this process's new mount namespace. The shared paths, and the
// mounts below the private directories, show through them.
func (p Plan) Attach(overlays []int) error {
	table, err := mounttable.Read("self")
	if err != nil {
		return err
	}
	var candidates []attachment
	for index, directory := range p.Private {
		candidates = append(candidates, attachment{path: directory.Path, mount: overlays[index], isPrivate: true})
	}
	for _, path := range p.Shared {
		candidates = append(candidates, attachment{path: string(path)})
	}
	privatePaths := p.ListPaths()
	for _, mount := range table {
		if !isWithinAny(mount.Mountpoint, privatePaths) || !fd.IsMountPoint(mount.Mountpoint) {
			continue
		}
		candidates = append(candidates, attachment{path: mount.Mountpoint})
		if strings.Contains(mount.Optional, "unbindable") { // The copy of its parent would lack it.
			_ = unix.Mount("", mount.Mountpoint, "", unix.MS_PRIVATE, "") // It fails only if that has just gone.
		}
	}
	attachments, err := copySharedPaths(candidates)
	if err != nil {
		return err
	}
	for _, next := range attachments {
		err := unix.MoveMount(next.mount, "", unix.AT_FDCWD, next.path, unix.MOVE_MOUNT_F_EMPTY_PATH)
		fd.Close(next.mount)
		if err != nil && (next.isPrivate || !isUnreachable(err)) {
			return fmt.Errorf("mount on %q: %w", next.path, err)
		}
	}
	return nil
}

// copySharedPaths returns the private candidates, and the shared ones that those would hide, ancestors first.
func copySharedPaths(candidates []attachment) (attachments []attachment, err error) {
	slices.SortStableFunc(candidates, func(a, b attachment) int { return len(a.path) - len(b.path) })
	for _, candidate := range candidates {
		if !candidate.isPrivate {
			if !isHiddenBy(attachments, candidate.path) {
				continue
			}
			candidate.mount, err = copyPath(candidate.path)
			if isUnreachable(err) {
				continue
			} else if err != nil {
				return nil, fmt.Errorf("share %q: %w", candidate.path, err)
			}
		}
		attachments = append(attachments, candidate)
	}
	return attachments, nil
}

func copyPath(path string) (int, error) {
	const flags = unix.AT_RECURSIVE | unix.AT_NO_AUTOMOUNT
	mount, err := fd.CloneMount(unix.AT_FDCWD, path, flags, unix.MS_SLAVE)
	if errors.Is(err, unix.EINVAL) { // The host has detached the mount just after its lookup.
		return fd.CloneMount(unix.AT_FDCWD, path, flags, unix.MS_SLAVE)
	}
	return mount, err
}

// isHiddenBy reports whether the deepest of attachments that contains path is private, and lies above path.
func isHiddenBy(attachments []attachment, path string) bool {
	for _, enclosing := range slices.Backward(attachments) {
		if mounttable.IsWithin(path, enclosing.path) {
			return enclosing.isPrivate && enclosing.path != path
		}
	}
	return false
}

// isUnreachable is true for a path that has been removed meanwhile, or that the command could not reach either.
func isUnreachable(err error) bool { return errors.Is(err, unix.ENOENT) || errors.Is(err, unix.EACCES) }

// ListDaemonEntries returns each entry of a private directory in which another process of this PID namespace has its
// working directory or an open file. Call it when the command has ended, so that those processes are its daemons.
func (p Plan) ListDaemonEntries() (entries []string) {
	links, _ := filepath.Glob("/proc/[0-9]*/fd/*") // The patterns are valid.
	workingDirectories, _ := filepath.Glob("/proc/[0-9]*/cwd")
	ownPrefix := fmt.Sprint("/proc/", os.Getpid(), "/")
	for _, link := range slices.Concat(links, workingDirectories) {
		if strings.HasPrefix(link, ownPrefix) {
			continue
		}
		target, _ := os.Readlink(link) // It may have been closed.
		for _, directory := range p.Private {
			if rest, isWithin := strings.CutPrefix(target, directory.Path+"/"); isWithin {
				name, _, _ := strings.Cut(rest, "/")
				entries = append(entries, filepath.Join(directory.Path, name))
			}
		}
	}
	slices.Sort(entries)
	entries = slices.Compact(entries)
	return entries[:min(len(entries), maxDaemonEntryCount)]
}
