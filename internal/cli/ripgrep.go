package cli

import (
	"context"
	"fmt"
	"io"
	"os"
	"slices"
	"syscall"
	"time"

	"github.com/spf13/cobra"
	"golang.org/x/sys/unix"

	"github.com/nuvola-labs/tine/api/tinev1"
	"github.com/nuvola-labs/tine/client"
	"github.com/nuvola-labs/tine/internal/base/errcode"
	"github.com/nuvola-labs/tine/internal/cli/job"
	"github.com/nuvola-labs/tine/internal/cli/output"
	"github.com/nuvola-labs/tine/internal/cli/ripgrep"
)

const (
	// ripgrepFailureStatus is ripgrep's own for an error. Status 1 would mean that nothing matches.
	ripgrepFailureStatus = 2
	// candidateTimeout is the most that a daemon which does not respond adds to a search.
	candidateTimeout = 10 * time.Second
)

// newRipgrepCommand serves help and completion. Run starts ripgrep itself, unless a global flag comes first.
func newRipgrepCommand() *cobra.Command {
	return &cobra.Command{
		Use:   "rg [ARGUMENT...]",
		Short: "Run ripgrep on only the files that can match",
		Long: "Takes ripgrep's arguments, and gives its output and exit status. In a mount, the host's index spares\n" +
			"it the files that cannot match. A link to tine that is named rg does the same. TINE_SOCKET selects the\n" +
			"daemon, TINE_RIPGREP names ripgrep if PATH lacks it, and TINE_RG_DEBUG=1 tells if the index was used.",
		Example:            "  tine rg -n 'func NewReader'\n  tine rg --files -g '*_parser.go'",
		DisableFlagParsing: true,
		RunE: func(*cobra.Command, []string) error {
			return errcode.InvalidArgument.Errorf("rg must be the first argument: give a socket as TINE_SOCKET")
		},
	}
}

// RunRipgrep replaces this process with ripgrep. It returns an exit status only if that cannot be started.
func RunRipgrep(arguments []string, stderr io.Writer) int {
	job.DelayFirstCollection()
	program, err := ripgrep.FindProgram()
	if err == nil {
		pruned, report := pruneArguments(program, arguments)
		if os.Getenv("TINE_RG_DEBUG") == "1" {
			fmt.Fprintln(stderr, output.Escape("tine: "+report))
		}
		err = syscall.Exec(program, slices.Concat([]string{"rg"}, pruned), os.Environ())
		err = fmt.Errorf("run %s: %w", program, err)
	}
	fmt.Fprintln(stderr, output.Escape(fmt.Sprintf("tine: %s: %s", errcode.Classify(err), err)))
	return ripgrepFailureStatus
}

// pruneArguments returns the arguments for the ripgrep that replaces this process, and what they make it read.
func pruneArguments(program string, arguments []string) (pruned []string, report string) {
	directory, err := syscall.Getwd()
	if err != nil || !ripgrep.IsSameDirectory(".", directory) {
		return arguments, "searching everything: the working directory is deleted, or covered by a mount"
	}
	planner := newPlanner(program, directory, client.FindSocket())
	var stdin unix.Stat_t
	planner.ReadsStdin = unix.Fstat(0, &stdin) == nil &&
		slices.Contains([]uint32{unix.S_IFREG, unix.S_IFIFO}, stdin.Mode&unix.S_IFMT)
	plan, err := planner.PlanSearch(context.Background(), arguments)
	var descriptor int
	if err == nil {
		descriptor, err = unix.Dup(int(plan.IgnoreFile.Fd())) // The copy stays open across exec.
		_ = plan.IgnoreFile.Close()
	}
	if err != nil {
		return arguments, "searching everything: " + err.Error()
	}
	return ripgrep.AddIgnoreFile(descriptor, arguments),
		fmt.Sprintf("the index leaves %d files and %d whole directories", plan.FileCount, plan.DirectoryCount)
}

func newPlanner(program, directory, socket string) *ripgrep.Planner {
	findCandidates := func(
		ctx context.Context, request *tinev1.FindSearchCandidatesRequest,
	) (*tinev1.FindSearchCandidatesResponse, error) {
		ctx, cancel := context.WithTimeout(ctx, candidateTimeout)
		defer cancel()
		daemon := client.New(client.Config{Socket: socket})
		defer daemon.Close()
		return daemon.FindSearchCandidates(ctx, request)
	}
	return &ripgrep.Planner{
		Program: program, Directory: directory, Locate: ripgrep.LocateInMountTable, FindCandidates: findCandidates,
	}
}
