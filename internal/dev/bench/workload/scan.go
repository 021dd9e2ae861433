package workload

import (
	"context"
	"fmt"
	"os"
	"path"
	"path/filepath"
	"runtime"
	"slices"

	"golang.org/x/sync/errgroup"
	"golang.org/x/sys/unix"

	"github.com/nuvola-labs/tine/internal/base/errcode"
)

// maxScannedPackageSize is the largest subtree, in files, that counts as one package of a real tree.
const maxScannedPackageSize = 200

type scannedPackage struct {
	Path  string
	Files []File
}

// ScanDirectory describes a real tree. Each largest subtree of up to 200 files is a package,
// and so are the files directly in any directory above those. Directories named .git are left out.
func ScanDirectory(ctx context.Context, root string) (*Corpus, error) {
	packages, err := scanPackages(ctx, root, ".")
	if err != nil {
		return nil, err
	}
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(2 * runtime.NumCPU())
	for _, p := range packages {
		group.Go(func() (err error) {
			reader := readerPool.Get().(*fileReader)
			defer readerPool.Put(reader)
			slices.SortFunc(p.Files, compareFiles)
			for index, file := range p.Files {
				p.Files[index], err = reader.describeFile(unix.AT_FDCWD, filepath.Join(root, file.Path))
				if err != nil {
					return fmt.Errorf("read %q in %s: %w", file.Path, root, err)
				}
				p.Files[index].Path = file.Path
			}
			return ctx.Err()
		})
	}
	if err := group.Wait(); err != nil {
		return nil, err
	}
	return newListedCorpus(packages)
}

func newListedCorpus(packages []scannedPackage) (*Corpus, error) {
	if len(packages) == 0 {
		return nil, errcode.InvalidArgument.Errorf("the tree has no regular file: give a directory of source files")
	}
	corpus := &Corpus{}
	for _, p := range packages {
		corpus.packages = append(corpus.packages, newListedPackage(p.Path, p.Files))
	}
	return corpus, nil
}

func scanPackages(ctx context.Context, root, directory string) ([]scannedPackage, error) {
	entries, err := os.ReadDir(filepath.Join(root, directory))
	if err != nil {
		return nil, err
	}
	packages := []scannedPackage{{Path: directory}}
	for _, entry := range entries {
		switch entryPath := path.Join(directory, entry.Name()); {
		case entry.Name() == ".git":
		case entry.Type().IsRegular():
			packages[0].Files = append(packages[0].Files, File{Path: entryPath})
		case entry.IsDir():
			children, err := scanPackages(ctx, root, entryPath)
			if err != nil {
				return nil, err
			}
			packages = append(packages, children...)
		}
	}
	fileCount := 0
	for _, p := range packages {
		fileCount += len(p.Files)
	}
	if fileCount <= maxScannedPackageSize {
		for _, p := range packages[1:] {
			packages[0].Files = append(packages[0].Files, p.Files...)
		}
		packages = packages[:1]
	}
	return slices.DeleteFunc(packages, func(p scannedPackage) bool { return len(p.Files) == 0 }), ctx.Err()
}
