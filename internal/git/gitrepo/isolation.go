package gitrepo

import (
	"errors"
	"io"
	"path"
	"regexp"
	"slices"
	"strings"

	"github.com/nuvola-labs/tine/internal/base/errcode"
	"github.com/nuvola-labs/tine/internal/format/metadata"
	"github.com/nuvola-labs/tine/internal/format/tree"
	"github.com/nuvola-labs/tine/internal/git/gitmount"
	"github.com/nuvola-labs/tine/internal/snapshot"
)

const maxPointerFileSize = 1 << 20

var (
	// stateNames are the entries of a repository's directory that git writes to.
	stateNames = []string{"HEAD", "config", "index", "logs", "objects", "packed-refs", "refs", "reftable", "worktrees"}

	gitFilePattern   = regexp.MustCompile(`^gitdir: ([^\r\n]+)`)
	wholeLinePattern = regexp.MustCompile(`^([^\r\n]+)`)
	alternatePattern = regexp.MustCompile(`(?m)^"?([^#\r\n][^\r\n]*)`)
	worktreePattern  = regexp.MustCompile(`(?mi)^[ \t]*worktree[ \t]*=[ \t]*"?([^"\r\n]+)`)
)

// RequireIsolation returns the listing of a local directory, which fails with errcode.FailedPrecondition at a git
// checkout whose state is elsewhere, such as a linked worktree. git in every fork would write to that one place.
// git only reads alternates, so those outside the directory are added to losses instead.
// The paths of a repository's own linked worktrees are disabled, so that no fork deletes those.
func RequireIsolation(listing snapshot.Change, losses *metadata.Report) snapshot.Change {
	return gitmount.DisableWorktreeLinks(checkDirectory("", listing, losses))
}

func checkDirectory(directory string, change snapshot.Change, losses *metadata.Report) snapshot.Change {
	list := change.List
	if list == nil {
		return change
	}
	change.List = func() ([]snapshot.Change, error) {
		children, err := list()
		if err != nil {
			return nil, err
		}
		for index := range children {
			switch child := &children[index]; {
			case child.Deleted || child.IsExcluded:
			case child.Type == tree.Directory:
				*child = checkDirectory(snapshot.JoinPath(directory, child.Name), *child, losses)
			default:
				if err := checkPointer(directory, child, losses); err != nil {
					return nil, err
				}
			}
		}
		return children, nil
	}
	return change
}

// findPointerPattern returns what extracts the path that git follows from a file or symlink, or nil if there is none.
func findPointerPattern(directory string, file *snapshot.Change) *regexp.Regexp {
	isSymlink := file.Type == tree.Symlink
	switch {
	case file.Name == ".git" && isSymlink:
		return wholeLinePattern
	case file.Name == ".git":
		return gitFilePattern
	case file.Name == "alternates" && !isSymlink && strings.HasSuffix("/"+directory, "/objects/info"):
		return alternatePattern
	case directory != ".git" && !strings.HasSuffix(directory, "/.git"):
		return nil
	case isSymlink && slices.Contains(stateNames, file.Name), file.Name == "commondir":
		return wholeLinePattern
	case file.Name == "config":
		return worktreePattern
	default:
		return nil
	}
}

func checkPointer(directory string, file *snapshot.Change, losses *metadata.Report) error {
	pattern := findPointerPattern(directory, file)
	if pattern == nil || file.Size == 0 {
		return nil
	}
	content, err := file.Open()
	if err != nil {
		return err
	}
	data, err := io.ReadAll(io.NewSectionReader(content, 0, min(file.Size, maxPointerFileSize)))
	if err := errors.Join(err, content.Close()); err != nil {
		return err
	}
	if pattern == alternatePattern {
		// A relative alternate starts at the objects directory.
		isAlternateOutside := func(match []string) bool { return isOutside(path.Dir(directory), match[1]) }
		if slices.ContainsFunc(pattern.FindAllStringSubmatch(string(data), -1), isAlternateOutside) {
			losses.AddLoss(snapshot.JoinPath(directory, file.Name), metadata.GitAlternates)
		}
		return nil
	}
	match := pattern.FindSubmatch(data)
	if match == nil || !isOutside(directory, string(match[1])) {
		return nil
	}
	return errcode.FailedPrecondition.Errorf(
		"%q points git to %.300q, as in a linked worktree, so a commit in one fork would change the source and "+
			"every other fork: import the commit with --git, or leave the checkout out with --exclude",
		snapshot.JoinPath(directory, file.Name), match[1])
}

// isOutside reports whether target, which is absolute or relative to directory, leaves the imported tree.
func isOutside(directory, target string) bool {
	return path.IsAbs(target) || strings.HasPrefix(path.Join(directory, target)+"/", "../")
}
