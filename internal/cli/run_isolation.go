package cli

import (
	"os"
	"path/filepath"

	"github.com/spf13/cobra"

	"github.com/nuvola-labs/tine/internal/cli/job"
	"github.com/nuvola-labs/tine/internal/cli/job/network"
	"github.com/nuvola-labs/tine/internal/cli/output"
)

// sharedPathsVariable lists paths for --share like PATH. Those that are missing are ignored.
const sharedPathsVariable = "TINE_SHARE"

// isolationFlags are the options of `tine run` that say what a job shares with its caller.
type isolationFlags struct {
	job.Isolation
	isDisabled bool
}

func (f *isolationFlags) addFlags(command *cobra.Command) {
	flags := command.Flags()
	flags.Func("share", "keep this `path` in HOME or a temporary directory shared with an isolated job; repeatable",
		newAppender(&f.SharedPaths, parseExistingPath))
	flags.Func("private", "discard an isolated job's changes to this `directory`, which only it sees; repeatable",
		newAppender(&f.PrivatePaths, parseExistingPath))
	flags.Func("host-port", "let an isolated job reach this local `port` of the host, as 5432 or 8125/udp; repeatable",
		newAppender(&f.HostPorts, network.ParseHostPort))
	flags.Func("publish", "let the host reach this TCP `port` of an isolated job, as 3000 or 0.0.0.0:3000; repeatable",
		newAppender(&f.PublishedPorts, network.ParsePublishedPort))
	flags.BoolVar(&f.isDisabled, "no-isolation", false,
		"share the network, processes and user's files; a build daemon may then use another tree at the job's path")
	command.MarkFlagsMutuallyExclusive("no-isolation", "private")
}

func newAppender[Value any](values *[]Value, parse func(text string) (Value, error)) func(text string) error {
	return func(text string) error {
		value, err := parse(text)
		if err == nil {
			*values = append(*values, value)
		}
		return err
	}
}

func parseExistingPath(text string) (string, error) {
	if _, err := os.Stat(text); err != nil {
		return "", err
	}
	return makeAbsolute(text)
}

// getIsolation returns nil for --no-isolation.
func (f *isolationFlags) getIsolation() *job.Isolation {
	if f.isDisabled {
		return nil
	}
	isolation := f.Isolation
	for _, text := range filepath.SplitList(os.Getenv(sharedPathsVariable)) {
		if path, err := parseExistingPath(text); err == nil {
			isolation.SharedPaths = append(isolation.SharedPaths, path)
		}
	}
	return &isolation
}

// reportPrivateFiles names the job's changes that are not at their paths on the host, and returns them for the result.
func (r *runCommand) reportPrivateFiles(result job.Result, mountID string) (fields output.Object) {
	if paths := result.DiscardedPaths; len(paths) > 0 {
		r.printNotice("tine: discarded the command's changes to %q; --share PATH keeps them, "+
			"and for a while root finds them in job-files/retained-%s-* in the daemon's data_dir", paths, mountID)
		fields = append(fields, output.Field{Name: "discarded_paths", Value: paths})
	}
	if paths := result.ConflictPaths; len(paths) > 0 {
		r.printNotice("tine: warning: another process has changed the same paths, so the command's versions are %q; "+
			"--share PATH lets both write there", paths)
		fields = append(fields, output.Field{Name: "conflict_paths", Value: paths})
	}
	if paths := result.BackupPaths; len(paths) > 0 {
		r.printNotice("tine: the files that the command has removed or overwritten are in %q, "+
			"because those may be their only copies", paths)
		fields = append(fields, output.Field{Name: "backup_paths", Value: paths})
	}
	return fields
}
