package treegen

import (
	"context"
	"fmt"
	"os"
	"path/filepath"
	"runtime"

	"golang.org/x/sync/errgroup"
)

// WriteDirectory writes the tree under root, in parallel. It creates root if needed.
// If reportFiles is not nil, it is called concurrently with the file count of each finished package.
func (t *Tree) WriteDirectory(ctx context.Context, root string, reportFiles func(count int)) error {
	group, groupContext := errgroup.WithContext(ctx)
	group.SetLimit(runtime.GOMAXPROCS(0))
	for index := 0; index < len(t.Packages) && groupContext.Err() == nil; index++ {
		group.Go(func() error {
			if err := t.writePackage(root, index); err != nil {
				return fmt.Errorf("write package %s: %w", t.Packages[index].Path, err)
			}
			if reportFiles != nil {
				reportFiles(t.Packages[index].FileCount)
			}
			return nil
		})
	}
	if err := group.Wait(); err != nil {
		return err
	}
	return ctx.Err()
}

func (t *Tree) writePackage(root string, packageIndex int) (err error) {
	var content []byte
	var currentDirectory string
	for _, file := range t.ListFiles(packageIndex) {
		filePath := filepath.Join(root, file.Path)
		if directory := filepath.Dir(filePath); directory != currentDirectory {
			if err := os.MkdirAll(directory, 0o755); err != nil {
				return err
			}
			currentDirectory = directory
		}
		if file.Target != "" {
			err = os.Symlink(file.Target, filePath)
		} else {
			content = file.AppendContent(content[:0])
			err = os.WriteFile(filePath, content, file.Mode)
		}
		if err != nil {
			return err
		}
	}
	return nil
}
