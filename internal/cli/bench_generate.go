package cli

import (
	"os"
	"sync"

	"github.com/spf13/cobra"

	"github.com/nuvola-labs/tine/api/tinev1"
	"github.com/nuvola-labs/tine/internal/base/errcode"
	"github.com/nuvola-labs/tine/internal/cli/output"
	"github.com/nuvola-labs/tine/internal/dev/bench"
	"github.com/nuvola-labs/tine/internal/dev/bench/treegen"
	"github.com/nuvola-labs/tine/internal/dev/bench/workload"
)

func newBenchGenerateCommand(a *application) *cobra.Command {
	var fileCount, commitCount int
	var seed uint64
	command := &cobra.Command{
		Use:   "generate DIR",
		Short: "Write a generated tree to a new directory, or with - as a git fast-import stream",
		Example: `  tine bench generate ./tree --files 2000000
  tine bench generate - --commits 1000 | git -C repository fast-import`,
		Args: expectArguments(1, 1),
		RunE: func(command *cobra.Command, arguments []string) error {
			tree := treegen.New(seed, fileCount)
			directory := arguments[0]
			if directory == "-" {
				return tree.WriteFastImport(a.stdout, "main", commitCount)
			}
			if commitCount > 0 {
				return errcode.InvalidArgument.Errorf("--commits applies to the fast-import stream: give - as DIR")
			}
			if entries, _ := os.ReadDir(directory); len(entries) > 0 {
				return errcode.AlreadyExists.Errorf("%s is not empty: give a new or empty directory", directory)
			}
			reportFiles, clearProgress := a.newFileProgress("Generating")
			err := tree.WriteDirectory(command.Context(), directory, reportFiles)
			clearProgress()
			if err != nil {
				return err
			}
			result := output.Object{
				{Name: "file_count", Value: fileCount}, {Name: "package_count", Value: len(tree.Packages)},
			}
			return a.printResult(result, func() {
				a.printLine("Wrote %d files in %d packages to %s", fileCount, len(tree.Packages), directory)
			})
		},
	}
	flags := benchFlags{command.Flags()}
	flags.addCount(&fileCount, "files", bench.DefaultFileCount, 1, "files, of 4 KB on average")
	flags.addCount(&commitCount, "commits", 0, 0, "trunk commits after the first")
	flags.Uint64Var(&seed, "tree-seed", 1, "`number` that determines the tree")
	return command
}

// newFileProgress returns a function that counts files on a terminal and is safe for concurrent use.
func (a *application) newFileProgress(label string) (reportFiles func(count int), clearProgress func()) {
	if !output.IsTerminal(a.stderr) {
		return nil, func() {}
	}
	var mutex sync.Mutex
	progress := &output.Progress{Writer: a.stderr, Label: label}
	total := &tinev1.GetProgressResponse{}
	return func(count int) {
		mutex.Lock()
		defer mutex.Unlock()
		total.ItemCount += uint64(count)
		progress.Update(total)
	}, progress.Clear
}

func newBenchManifestCommand(a *application) *cobra.Command {
	return &cobra.Command{
		Use:     "manifest DIR FILE",
		Short:   "Save the packages and hashes of a real tree, for machines that lack it",
		Example: "  tine bench manifest ./repository repository.manifest",
		Args:    expectArguments(2, 2),
		RunE: func(command *cobra.Command, arguments []string) error {
			corpus, err := workload.ScanDirectory(command.Context(), arguments[0])
			if err == nil {
				err = writeOptionalFile(arguments[1], corpus.WriteManifest)
			}
			if err != nil {
				return err
			}
			packages := corpus.ListAll()
			fileCount, _ := packages.Measure()
			result := output.Object{
				{Name: "file_count", Value: fileCount}, {Name: "package_count", Value: len(packages)},
			}
			return a.printResult(result, func() {
				a.printLine("Described %d files in %d packages", fileCount, len(packages))
			})
		},
	}
}
