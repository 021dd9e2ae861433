package api

import (
	"context"
	"errors"
	"io"
	"os"
	"path/filepath"
	"strings"

	"golang.org/x/sys/unix"

	"github.com/nuvola-labs/tine/internal/host/mount"
	"github.com/nuvola-labs/tine/internal/snapshot/localdir"
)

// translateRepository returns the path that git gets for source. git runs in the daemon's mount namespace, so a .git
// that is a symlink, or the file of a linked worktree, is followed here, in the caller's.
func (s *Service) translateRepository(ctx context.Context, source mount.Translation) (string, error) {
	if source.IsSameView || !filepath.IsAbs(source.CallerPath) {
		return source.DaemonPath, nil
	}
	gitPath, err := s.translatePath(ctx, source.CallerPath+"/.git", mount.ReadTree)
	if err != nil {
		return "", err
	}
	var content []byte
	// git reports what is wrong with a .git that is neither a directory nor a readable file.
	_ = localdir.UseResolvedPath(gitPath.DaemonPath, getCall(ctx).Identity, func(pinnedPath string) error {
		file, err := os.OpenFile(pinnedPath, os.O_RDONLY|unix.O_NOFOLLOW|unix.O_NONBLOCK|unix.O_NOCTTY, 0)
		if err != nil {
			return err
		}
		content, err = io.ReadAll(io.NewSectionReader(file, 0, 2*unix.PathMax))
		return errors.Join(err, file.Close())
	})
	if target, isLink := strings.CutPrefix(strings.TrimRight(string(content), "\r\n"), "gitdir: "); isLink {
		if !filepath.IsAbs(target) {
			target = source.CallerPath + "/" + target
		}
		gitPath, err = s.translatePath(ctx, target, mount.ReadTree)
	}
	if gitPath.DaemonPath == filepath.Join(source.DaemonPath, ".git") {
		return source.DaemonPath, nil
	}
	return gitPath.DaemonPath, err
}
