package cli

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"syscall"

	"github.com/moby/sys/mountinfo"
	"github.com/spf13/cobra"

	"github.com/nuvola-labs/tine/api/tinev1"
	"github.com/nuvola-labs/tine/internal/base/errcode"
)

// expectArguments also rejects an empty argument, which is usually an unset shell variable:
// it must not select a default.
func expectArguments(minimum, maximum int) cobra.PositionalArgs {
	return cobra.MatchAll(cobra.RangeArgs(minimum, maximum), func(_ *cobra.Command, arguments []string) error {
		for index, argument := range arguments {
			if argument == "" {
				return fmt.Errorf("argument %d is empty", index+1)
			}
		}
		return nil
	})
}

// getArgument returns an optional argument, or "".
func getArgument(arguments []string, index int) string {
	if index < len(arguments) {
		return arguments[index]
	}
	return ""
}

// makeAbsolute keeps an empty path empty. Unlike filepath.Abs it reads no directory,
// so a stalled mount cannot block it. It keeps a ".." that follows a name, since that may be a symlink.
func makeAbsolute(path string) (string, error) {
	if path == "" || filepath.IsAbs(path) {
		return path, nil
	}
	directory, err := syscall.Getwd()
	if err != nil {
		return "", fmt.Errorf("resolve %q against the current directory: %w", path, err)
	}
	var names []string
	for name := range strings.SplitSeq(path, "/") {
		if name == ".." && len(names) == 0 {
			directory = filepath.Dir(directory)
		} else if name != "" && name != "." {
			names = append(names, name)
		}
	}
	if len(names) == 0 {
		return directory, nil
	}
	return strings.TrimSuffix(directory, "/") + "/" + strings.Join(names, "/"), nil
}

// makeLogical is makeAbsolute with the symlinks of $PWD, under which the user's tools know the directory.
func makeLogical(path string) (string, error) {
	physical, err := makeAbsolute(path)
	logical := filepath.Join(os.Getenv("PWD"), path)
	if err != nil || filepath.IsAbs(path) || !filepath.IsAbs(logical) || logical == physical {
		return physical, err
	}
	resolved, err := filepath.EvalSymlinks(logical)
	if expected, _ := filepath.EvalSymlinks(physical); err != nil || resolved != expected {
		return physical, nil
	}
	return logical, nil
}

// newPathSetter returns the function of a flag that stores the result of makeAbsolute in field.
func newPathSetter(field *string) func(text string) error {
	return func(text string) (err error) {
		*field, err = makeAbsolute(text)
		return err
	}
}

// callOnMount stores a MOUNT argument in field and runs call. An empty argument means the current directory.
// If no mount goes by that name or path, it tries the path that the argument resolves to, with symlinks followed.
func callOnMount[Response any](
	a *application, argument string, field *string, call func() (Response, error),
) (Response, error) {
	return callOnSelectedMount(a, argument, field, func(string) bool { return true }, call)
}

// callOnMountToRemove is callOnMount, but tries a word as a path only if that is a mount point. Otherwise the name of a
// workspace that is gone could match a directory, and select the mount around it.
func callOnMountToRemove[Response any](
	a *application, argument string, field *string, call func() (Response, error),
) (Response, error) {
	return callOnSelectedMount(a, argument, field, func(resolved string) bool {
		isMountPoint, _ := mountinfo.Mounted(resolved)
		return isMountPoint || filepath.IsAbs(*field)
	}, call)
}

func callOnSelectedMount[Response any](
	a *application, argument string, field *string, acceptsPath func(resolved string) bool,
	call func() (Response, error),
) (response Response, err error) {
	if a.getClient().UsesGateway() {
		*field = argument // No path of this machine selects a mount there.
		return call()
	}
	if argument == "" {
		argument = "."
	}
	path, pathErr := makeAbsolute(argument)
	*field = argument
	if argument == "." || argument == ".." || strings.Contains(argument, "/") {
		*field = path
		if pathErr != nil {
			return response, pathErr
		}
	}
	// This process must not keep the mount busy. The socket may be relative to the directory that it leaves.
	a.getSocket()
	if err := os.Chdir("/"); err != nil {
		return response, err
	}
	response, err = call()
	if errors.Is(err, errcode.InvalidArgument) && pathErr == nil {
		// The first try of this request id may have selected its mount by the path, which can be gone by now.
		resolved, _ := filepath.EvalSymlinks(path)
		selector := cmp.Or(resolved, path)
		if strings.HasSuffix(err.Error(), fmt.Sprintf("%s %q", errcode.FirstSelectorText, selector)) {
			*field = selector
			return call()
		}
	}
	// After the not_found of a ref, the argument has selected a mount, and must not select another.
	if !isNoMountError(err) || pathErr != nil {
		return response, err
	}
	resolved, resolveErr := filepath.EvalSymlinks(path)
	if resolveErr == nil && resolved != *field && acceptsPath(resolved) {
		*field = resolved
		if second, secondErr := call(); !isNoMountError(secondErr) {
			return second, secondErr
		}
	}
	return response, err
}

func isNoMountError(err error) bool {
	return errors.Is(err, errcode.NotFound) && strings.Contains(err.Error(), errcode.NoMountText)
}

// expandRefs puts the name of mount's workspace before each ref that has none, such as "@3" or "".
func (a *application) expandRefs(ctx context.Context, mount string, refs ...*string) error {
	name := ""
	for _, ref := range refs {
		if *ref != "" && !strings.HasPrefix(*ref, "@") {
			continue
		}
		if name == "" {
			status, err := a.getClient().GetStatus(ctx, &tinev1.GetStatusRequest{Mount: mount, PageSize: 1})
			if err != nil {
				return fmt.Errorf("no workspace was named, and %w", err)
			}
			name = status.GetMount().GetCheckpoint().GetWorkspace()
		}
		*ref = name + *ref
	}
	return nil
}

// expandRefsInCurrentMount is expandRefs for the mount that holds the current directory.
func (a *application) expandRefsInCurrentMount(ctx context.Context, refs ...*string) error {
	var mount string
	if directory, err := makeAbsolute("."); err == nil && !a.getClient().UsesGateway() {
		mount = directory
	}
	return a.expandRefs(ctx, mount, refs...)
}
