package gitmount

import (
	"encoding/base64"
	"fmt"
	"os"
	"slices"
	"strings"

	"github.com/moby/sys/mountinfo"
	"golang.org/x/sys/unix"

	"github.com/nuvola-labs/tine/internal/git/gitindex"
)

// The layer sees no write in a filesystem that is mounted inside the worktree, such as a container's volume. So each
// reply lists the mount points that the asking git has. Its token carries them too, because the next git may lack those
// mounts, and must then distrust what the index says about their paths.
const submountSeparator = "+"

// listSubmounts returns the mount points below the working directory of a process, which is a mount's root.
func listSubmounts(processID int) ([]string, error) {
	var status unix.Statx_t
	directory := fmt.Sprintf("/proc/%d/cwd", processID)
	if err := unix.Statx(unix.AT_FDCWD, directory, 0, unix.STATX_MNT_ID, &status); err != nil {
		return nil, os.NewSyscallError("statx", err)
	}
	file, err := os.Open(fmt.Sprintf("/proc/%d/mountinfo", processID))
	if err != nil {
		return nil, err
	}
	defer closeFile(file)
	mounts, err := mountinfo.GetMountsFromReader(file, nil)
	if err != nil {
		return nil, err
	}
	rootID := int(status.Mnt_id)
	rootIndex := slices.IndexFunc(mounts, func(mount *mountinfo.Info) bool { return mount.ID == rootID })
	if rootIndex < 0 {
		return nil, fmt.Errorf("mount %d is not in the mount table of process %d", rootID, processID)
	}
	prefix := strings.TrimSuffix(mounts[rootIndex].Mountpoint, "/") + "/"
	var paths []string
	for _, mount := range mounts {
		path, isBelow := strings.CutPrefix(mount.Mountpoint, prefix)
		if isBelow && path != "" && mount.Parent == rootID {
			paths = append(paths, path, path+"/")
		}
	}
	return normalizePaths(paths), nil
}

// addSubmounts returns token with paths attached.
func addSubmounts(token string, paths []string) (string, error) {
	if len(paths) == 0 {
		return token, nil
	}
	token += submountSeparator + base64.RawURLEncoding.EncodeToString([]byte(strings.Join(paths, "\x00")))
	if len(token) > gitindex.MaxTokenLength {
		return "", fmt.Errorf("a token with the worktree's mount points has %d bytes; the limit is %d",
			len(token), gitindex.MaxTokenLength)
	}
	return token, nil
}

// cutSubmounts is the inverse of addSubmounts. It returns any other token as it is.
func cutSubmounts(token string) (plainToken string, paths []string) {
	plainToken, encoded, _ := strings.Cut(token, submountSeparator)
	list, err := base64.RawURLEncoding.DecodeString(encoded)
	if err != nil || len(list) == 0 {
		return token, nil
	}
	return plainToken, strings.Split(string(list), "\x00")
}
