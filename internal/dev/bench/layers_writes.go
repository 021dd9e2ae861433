package bench

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"time"
)

// getLayerBlock fills its 1 MiB on first use, which would otherwise delay the start of every command.
var getLayerBlock = sync.OnceValue(func() []byte { return bytes.Repeat([]byte("0123456789abcde\n"), 1<<16) })

// writeWorkload is timed in a fork and in the plain directory, which then has the edited files too if needsFiles.
type writeWorkload struct {
	name       string
	needsFiles bool
	run        func(directory, series string) error
}

func (l *layerRun) measureWrites(ctx context.Context) error {
	var paths []string
	err := fs.WalkDir(os.DirFS(l.source.directory), ".", func(path string, entry fs.DirEntry, err error) error {
		if err == nil && entry.Type().IsRegular() && len(paths) < l.EditedFileCount {
			paths = append(paths, path)
		}
		return err
	})
	if err != nil {
		return err
	}
	runOnFiles := func(directory string, arguments ...string) error {
		input := strings.NewReader(strings.Join(paths, "\x00"))
		_, err := runCommand(ctx, directory, input, "xargs", append([]string{"-0"}, arguments...)...)
		return err
	}
	timeCall := func(run func(directory string) error) func(directory, series string) error {
		return func(directory, series string) error {
			return l.RecordCall(series, func() error { return run(directory) })
		}
	}
	timeTool := func(arguments ...string) func(directory, series string) error {
		return timeCall(func(directory string) error { return runOnFiles(directory, arguments...) })
	}
	for _, workload := range []writeWorkload{
		{"write", false,
			timeCall(func(path string) error { return writeLargeFile(path+"/large", l.WriteBytes, false) })},
		{"write_and_fsync", false,
			timeCall(func(path string) error { return writeLargeFile(path+"/large", l.WriteBytes, true) })},
		{"fsync", false, l.recordFsyncs},
		{"create_files", false,
			timeCall(func(path string) error { return createSmallFiles(path+"/new", l.NewFileCount) })},
		{"touch", true, timeTool("touch")},
		{"chmod", true, timeTool("chmod", "g+w")},
		{"cp_al", true, timeTool("sh", "-c", `mkdir -p linked && cp -al --parents -t linked "$@"`, "sh")},
	} {
		l.announcePhase("%s, in a fork and in a plain directory in turn", workload.name)
		series := l.prefix + workload.name
		l.AddRatio(series+".fork.p50", series+".plain.p50")
		measureIn := func(directory, suffix string, prepare func() error) error {
			if workload.needsFiles {
				if err := prepare(); err != nil {
					return err
				}
			}
			_, err := runCommand(ctx, directory, nil, "sync", "-f", ".")
			if err == nil {
				err = workload.run(directory, series+suffix)
			}
			return errors.Join(err, os.RemoveAll(directory+"/large"))
		}
		for range l.RepeatCount {
			plain, err := os.MkdirTemp(l.PlainDirectory, "")
			if err == nil {
				err = measureIn(plain, ".plain",
					func() error { return runOnFiles(l.source.directory, "cp", "--parents", "-t", plain) })
			}
			err = errors.Join(err, os.RemoveAll(plain), l.inFork(ctx, func(m *mount) error {
				// This fills the caches.
				return measureIn(m.path, ".fork", func() error { return runOnFiles(m.path, "cksum") })
			}))
			if err != nil {
				return err
			}
		}
	}
	return nil
}

func writeLargeFile(path string, size int64, shouldSync bool) error {
	file, err := os.Create(path)
	if err != nil {
		return err
	}
	for ; size > 0 && err == nil; size -= int64(len(getLayerBlock())) {
		_, err = file.Write(getLayerBlock()[:min(size, int64(len(getLayerBlock())))])
	}
	if err == nil && shouldSync {
		err = file.Sync()
	}
	return errors.Join(err, file.Close())
}

// createSmallFiles writes files of 2 KiB, 100 to a directory.
func createSmallFiles(directory string, fileCount int) (err error) {
	for index := 0; index < fileCount && err == nil; index++ {
		parent := filepath.Join(directory, fmt.Sprint(index/100))
		if index%100 == 0 {
			err = os.MkdirAll(parent, 0o755)
		}
		err = errors.Join(err, os.WriteFile(filepath.Join(parent, fmt.Sprint(index)), getLayerBlock()[:2048], 0o644))
	}
	return err
}

func (l *layerRun) recordFsyncs(directory, series string) error {
	file, err := os.Create(filepath.Join(directory, "synced"))
	if err != nil {
		return err
	}
	for count := 0; count < l.SampleCount && err == nil; count++ {
		start := time.Now()
		_, writeErr := file.Write(getLayerBlock()[:4096])
		err = errors.Join(writeErr, file.Sync())
		l.Record(series, start, err)
	}
	return errors.Join(err, file.Close())
}
