package supervisor

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"

	"golang.org/x/sys/unix"
)

// executable keeps a worker's binary open. A package manager that replaces the file then changes neither what a crash
// restarts nor what a failed upgrade falls back to.
type executable struct {
	file *os.File
	info os.FileInfo
}

func openExecutable(path string) (*executable, error) {
	if !filepath.IsAbs(path) {
		return nil, fmt.Errorf("executable path %q is not absolute", path)
	}
	file, err := os.OpenFile(path, unix.O_PATH, 0)
	if err != nil {
		return nil, err
	}
	info, err := file.Stat()
	if err == nil && (!info.Mode().IsRegular() || info.Mode()&0o111 == 0) {
		err = fmt.Errorf("%q has mode %v, expected an executable regular file", path, info.Mode())
	}
	if err != nil {
		return nil, errors.Join(err, file.Close())
	}
	return &executable{file: file, info: info}, nil
}

// resolvePath returns a path that executes the open file. It prefers the original path, which names the process in ps.
func (e *executable) resolvePath() string {
	if info, err := os.Stat(e.file.Name()); err == nil && os.SameFile(info, e.info) {
		return e.file.Name()
	}
	return fmt.Sprintf("/proc/%d/fd/%d", os.Getpid(), e.file.Fd())
}

// close accepts a nil receiver.
func (e *executable) close() {
	if e != nil {
		_ = e.file.Close() // An O_PATH descriptor has nothing to flush.
	}
}
