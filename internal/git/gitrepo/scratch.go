package gitrepo

import (
	"context"
	"errors"
	"os"
	"path/filepath"
	"syscall"

	"github.com/nuvola-labs/tine/internal/base/errcode"
)

// scratchRepository is an empty repository that borrows the source's objects. In it, git writes nothing to the source,
// and sees none of its configuration, hooks, grafts or replacements.
type scratchRepository struct {
	runner
	directory string
}

// scratchSettings bound the memory of each git process.
const scratchSettings = `[core]
	bare = true
	deltaBaseCacheLimit = 16m
	packedGitWindowSize = 16m
	packedGitLimit = 256m
	fsync = none
[pack]
	compression = 1
	useSparse = true
	writeReverseIndex = true
	threads = 4
	windowMemory = 32m
`

func createScratchRepository(ctx context.Context, directory string, source *source) (*scratchRepository, error) {
	repository := &scratchRepository{
		directory: directory,
		runner:    runner{credential: source.git.credential, environment: []string{"GIT_DIR=" + directory}},
	}
	if source.isShallow {
		repository.environment = append(
			repository.environment, "GIT_SHALLOW_FILE="+filepath.Join(source.commonDirectory, "shallow"),
		)
	}
	// The caller may enter the directories and read these files, whatever the umask, and may write only packs.
	err := os.Chmod(directory, 0o711)
	for _, name := range []string{"refs", "objects", "objects/info"} {
		path := filepath.Join(directory, name)
		err = errors.Join(err, os.Mkdir(path, 0o755), os.Chmod(path, 0o755))
	}
	for name, content := range map[string]string{
		"HEAD":                    "ref: refs/heads/main\n",
		"config":                  formatRepositorySettings(source.format) + scratchSettings,
		"objects/info/alternates": filepath.Join(source.commonDirectory, "objects") + "\n",
	} {
		path := filepath.Join(directory, name)
		err = errors.Join(err, os.WriteFile(path, []byte(content), 0o644), os.Chmod(path, 0o644))
	}
	if err := errors.Join(err, repository.createCallerDirectory(repository.getPackPath(""))); err != nil {
		return nil, err
	}
	if _, err := repository.run(ctx, "", "cat-file", "-e", source.commit); err != nil {
		return nil, errcode.Classify(err).Errorf(
			"read commit %s from scratch directory %q, which the caller must be able to reach: %w",
			source.commit, directory, err,
		)
	}
	return repository, nil
}

// createCallerDirectory creates a directory that git may write to.
func (r *scratchRepository) createCallerDirectory(path string) error {
	err := os.Mkdir(path, 0o700)
	if err == nil && r.credential != nil {
		err = os.Chown(path, int(r.credential.Uid), int(r.credential.Gid))
	}
	return err
}

func (r *scratchRepository) getPackPath(name string) string {
	return filepath.Join(r.directory, "objects", "pack", name)
}

// isAncestor reports whether git can prove it. It cannot if the source lacks either commit.
func (r *scratchRepository) isAncestor(ctx context.Context, ancestor, descendant string) bool {
	_, err := r.run(ctx, "", "merge-base", "--is-ancestor", "--end-of-options", ancestor, descendant)
	return err == nil
}

// openOutput opens a file that git wrote. The caller can replace it, and must not get the daemon to read another.
func (r *scratchRepository) openOutput(path string) (*os.File, int64, error) {
	file, err := os.OpenFile(path, os.O_RDONLY|syscall.O_NOFOLLOW|syscall.O_NONBLOCK, 0)
	if err != nil {
		return nil, 0, err
	}
	info, err := file.Stat()
	if err == nil &&
		(!info.Mode().IsRegular() || (r.credential != nil && info.Sys().(*syscall.Stat_t).Uid != r.credential.Uid)) {
		err = errcode.PermissionDenied.Errorf("%q is not a regular file of the caller", path)
	}
	if err != nil {
		return nil, 0, errors.Join(err, file.Close())
	}
	return file, info.Size(), nil
}
