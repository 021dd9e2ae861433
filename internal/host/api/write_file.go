package api

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"syscall"

	"connectrpc.com/connect"
	"golang.org/x/sys/unix"

	"github.com/nuvola-labs/tine/api/tinev1"
	"github.com/nuvola-labs/tine/internal/base/errcode"
	"github.com/nuvola-labs/tine/internal/host/call"
	"github.com/nuvola-labs/tine/internal/host/mount"
)

// WriteFile implements the API.
func (s *Service) WriteFile(
	ctx context.Context, request *connect.Request[tinev1.WriteFileRequest],
) (*connect.Response[tinev1.WriteFileResponse], error) {
	c := getCall(ctx)
	message := request.Msg
	if !filepath.IsLocal(message.GetFilePath()) {
		return nil, errcode.InvalidArgument.Errorf("file path %q: expected a relative path inside the mount",
			message.GetFilePath())
	}
	if c.MayHaveCommitted && message.GetAppend() {
		return nil, errcode.FailedPrecondition.Errorf("an earlier try of this request did not finish, and may have "+
			"appended to %q: write the whole file, with a new request id", message.GetFilePath())
	}
	root, err := s.openMountRoot(c, message.GetMount())
	if err != nil {
		return nil, err
	}
	defer func() { _ = root.Close() }() // It was opened read-only.
	if err := c.Request.RecordIntent(); err != nil {
		return nil, err
	}
	response := &tinev1.WriteFileResponse{MountId: c.Request.GetMountID()}
	err = c.Identity.Do(func() (err error) {
		response.Size, err = writeFile(c, root, message)
		return err
	})
	if errors.Is(err, unix.EROFS) || errors.Is(err, unix.EPERM) {
		info, _ := s.Mounts.Describe(c, response.GetMountId()) // A mount that is gone is not suspended.
		err = cmp.Or(checkNotSuspended(info), err)
	}
	if err != nil && errcode.Classify(err) == errcode.Internal {
		err = errcode.FailedPrecondition.Errorf("%w", err) // Such as a read-only mount, or a directory at the path.
	}
	return connect.NewResponse(response), err
}

func checkNotSuspended(info mount.Info) error {
	if !info.IsSuspended {
		return nil
	}
	return errcode.Unavailable.Errorf("the mount of %q is read-only until the control service confirms its lease: "+
		"retry, or see `tine status`", info.Name)
}

// openMountRoot returns the root directory of a mount, which keeps the mount busy.
func (s *Service) openMountRoot(c *call.Call, selector string) (*os.Root, error) {
	info, err := s.Mounts.Describe(c, selector)
	if err := cmp.Or(err, checkNotSuspended(info)); err != nil {
		return nil, err
	}
	root, err := os.OpenRoot(info.Path)
	if err != nil {
		return nil, errcode.FailedPrecondition.Errorf("open the mount of %q, which is %s: %w",
			info.Name, info.State, err)
	}
	// The path may have passed to another mount in between, or the mount may have been detached from it.
	current, err := s.Mounts.Describe(c, info.ID)
	if err == nil && (current.Path != info.Path || !isOverlay(root)) {
		err = errcode.FailedPrecondition.Errorf("workspace %q is not mounted at %q", info.Name, info.Path)
	}
	if err != nil {
		return nil, errors.Join(err, root.Close())
	}
	return root, nil
}

func isOverlay(root *os.Root) bool {
	directory, err := root.Open(".")
	if err != nil {
		return false
	}
	defer func() { _ = directory.Close() }() // It was opened read-only.
	var status unix.Statfs_t
	return unix.Fstatfs(int(directory.Fd()), &status) == nil && status.Type == unix.OVERLAYFS_SUPER_MAGIC
}

// writeFile sets c.MayHaveCommitted once the content has changed, so that a failure does not free the request id.
func writeFile(c *call.Call, root *os.Root, message *tinev1.WriteFileRequest) (size uint64, err error) {
	if err := root.MkdirAll(filepath.Dir(message.GetFilePath()), 0o755); err != nil {
		return 0, err
	}
	// A job may have put a FIFO at the path, whose open would block.
	flags := os.O_WRONLY | os.O_CREATE | syscall.O_NONBLOCK | os.O_TRUNC
	if message.GetAppend() {
		flags = flags&^os.O_TRUNC | os.O_APPEND
	}
	file, err := root.OpenFile(message.GetFilePath(), flags, 0o644)
	if err != nil {
		return 0, err
	}
	defer func() { err = errors.Join(err, file.Close()) }()
	info, err := file.Stat()
	if err != nil {
		return 0, err
	}
	if !info.Mode().IsRegular() {
		return 0, errcode.FailedPrecondition.Errorf("%q is not a regular file", message.GetFilePath())
	}
	count, err := file.Write(message.GetData())
	if count > 0 || !message.GetAppend() {
		c.MayHaveCommitted = true
	}
	if err != nil {
		return 0, fmt.Errorf("wrote %d of %d bytes: %w", count, len(message.GetData()), err)
	}
	return uint64(info.Size()) + uint64(count), nil
}
