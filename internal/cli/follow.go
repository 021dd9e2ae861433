package cli

import (
	"crypto/sha256"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/nuvola-labs/tine/api/tinev1"
	"github.com/nuvola-labs/tine/internal/base/errcode"
	"github.com/nuvola-labs/tine/internal/cli/follow"
	"github.com/nuvola-labs/tine/internal/node/config"
)

const minFollowInterval = 10 * time.Millisecond

func newFollowCommand(a *application) *cobra.Command {
	settings := follow.Config{}
	interval := config.Duration(2 * time.Second)
	pollsOnce := false
	command := &cobra.Command{
		Use:   "follow URL NAME",
		Short: "Keep a workspace at the head of a remote git branch",
		Long: `Fetches a branch with your git configuration and credentials, and imports its head into NAME, until it is
stopped. It follows forced pushes, reports each failure, and catches up after an outage.

Commits of the refs that --also selects can be forked as NAME@git:COMMIT too, and do not move NAME's head.`,
		Example: "  tine follow https://example.com/monorepo.git main --also 'refs/pull/*/head'",
		Args:    expectArguments(2, 2),
		RunE: func(command *cobra.Command, arguments []string) error {
			if time.Duration(interval) < minFollowInterval {
				return errcode.InvalidArgument.Errorf(
					"--interval is %s; the minimum is %s", &interval, minFollowInterval)
			}
			if err := a.completeFollowConfig(&settings, arguments[0], arguments[1]); err != nil {
				return err
			}
			follower, err := follow.Open(command.Context(), settings)
			if err != nil {
				return err
			}
			defer func() { _ = follower.Close() }() // Nothing was written to the lock file.
			if pollsOnce {
				return follower.Poll(command.Context())
			}
			follower.Run(command.Context(), time.Duration(interval), func(err error) {
				a.printNotice("tine: %s: %s; trying again", errcode.Classify(err), err)
			})
			return nil
		},
	}
	flags := command.Flags()
	flags.StringVar(&settings.Branch, "branch", "main", "`name` of the remote branch")
	flags.StringArrayVar(&settings.Patterns, "also", nil,
		"import the commits of the refs that match this `pattern`; repeatable")
	flags.Var(&interval, "interval", "time between two fetches")
	flags.StringVar(&settings.MirrorDirectory, "mirror", "", "`directory` to fetch into (default: in the user's cache)")
	flags.BoolVar(&pollsOnce, "once", false, "exit after one fetch, and fail if it does")
	return command
}

func (a *application) completeFollowConfig(settings *follow.Config, url, name string) (err error) {
	settings.Client = a.getClient()
	settings.IdleTimeout = time.Duration(a.timeout)
	settings.Name = name
	settings.URL = url
	settings.ReportImport = func(ref string, response *tinev1.ImportResponse) {
		a.printUnappliedFilters(response)
		saved := response.GetCheckpoint()
		// The follower goes on if nobody reads its output.
		_ = a.printResult(response, func() {
			a.printLine("Imported %s at %.12s as %s", ref, saved.GetGitCommit(), formatRef(saved))
		})
	}
	// As for git, a colon before the first slash marks a URL.
	if firstName, _, _ := strings.Cut(url, "/"); !strings.Contains(firstName, ":") {
		settings.URL, err = makeAbsolute(url)
		if err != nil {
			return err
		}
	}
	if settings.MirrorDirectory == "" {
		cacheDirectory, err := os.UserCacheDir()
		if err != nil {
			return errcode.InvalidArgument.Errorf("give a directory with --mirror: %w", err)
		}
		digest := sha256.Sum256([]byte(settings.URL + "\x00" + name + "\x00" + a.getSocket()))
		settings.MirrorDirectory = filepath.Join(cacheDirectory, "tine", "mirrors", fmt.Sprintf("%x", digest[:8]))
	}
	settings.MirrorDirectory, err = makeAbsolute(settings.MirrorDirectory)
	return err
}
