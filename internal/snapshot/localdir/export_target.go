package localdir

import (
	"context"
	"errors"
	"fmt"
	"os"
	"time"

	"golang.org/x/sys/unix"

	"github.com/nuvola-labs/tine/internal/base/lazyregexp"
	"github.com/nuvola-labs/tine/internal/linux/caller"
)

const exportLockInterval = 20 * time.Millisecond

var partialNamePattern = lazyregexp.New(`^\.tine-export-[0-9a-f]{16}$`)

// openExportTarget is OpenOwnedDirectory, but waits while path holds only the private subdirectory of another export.
// If that export has ended without removing it, it gets partialName, so that the caller removes it as its own.
func openExportTarget(
	ctx context.Context, path, partialName string, identity caller.Identity,
) (target *os.File, isCreated bool, err error) {
	for {
		target, isCreated, err = OpenOwnedDirectory(path, identity)
		if err != nil || isCreated {
			return target, isCreated, err
		}
		// After any other error the directory is not empty, which the caller reports.
		err = identity.Do(func() error { return adoptPartialDirectory(target, partialName) })
		if !errors.Is(err, unix.EWOULDBLOCK) {
			return target, false, nil
		}
		_ = target.Close() // The other export may remove it.
		select {
		case <-time.After(exportLockInterval):
		case <-ctx.Done():
			return nil, false, fmt.Errorf("wait for another export to %q: %w", path, context.Cause(ctx))
		}
	}
}

// adoptPartialDirectory returns EWOULDBLOCK while the other export runs. If that holds no lock that this host sees,
// the rename makes it fail.
func adoptPartialDirectory(target *os.File, partialName string) error {
	listing, err := openDirectoryAt(target, ".")
	if err != nil {
		return err
	}
	defer listing.Close() //nolint:errcheck // It was opened read-only.
	names, err := listing.Readdirnames(2)
	if len(names) != 1 || names[0] == partialName || !partialNamePattern.MatchString(names[0]) {
		return err
	}
	other, err := openDirectoryAt(target, names[0])
	if err != nil {
		return err
	}
	defer other.Close() //nolint:errcheck // It was opened read-only.
	if err := tryLock(other); err != nil {
		return err
	}
	return unix.Renameat(int(target.Fd()), names[0], int(target.Fd()), partialName)
}

func tryLock(directory *os.File) error {
	return unix.Flock(int(directory.Fd()), unix.LOCK_EX|unix.LOCK_NB)
}
