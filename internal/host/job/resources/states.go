package resources

import (
	"bytes"
	"context"
	"crypto/rand"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"log/slog"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"sync"
	"time"

	"golang.org/x/sys/unix"

	"github.com/nuvola-labs/tine/internal/linux/caller"
	"github.com/nuvola-labs/tine/internal/linux/fd"
)

const (
	// pruneInterval is about how long a killed runner goes unnoticed.
	pruneInterval   = 10 * time.Second
	releasedPrefix  = "released-"
	descriptionName = "job.jsonl"
	// maxLoggedPathCount bounds the names from one private directory in one log entry.
	maxLoggedPathCount = 100
)

// stateStore has a directory for each runner, with the upper directories of its Overlays under their indexes.
type stateStore struct {
	directory string
	logger    *slog.Logger
	released  chan struct{}
	// creation is read-locked while a directory has no description yet.
	creation sync.RWMutex
	// retained saves measuring a directory twice. Only Run uses it.
	retained map[string]retainedJob
}

type description struct {
	Runner  caller.Process
	MountID string
	Views   []view
}

// view identifies an Overlay.
type view struct {
	Path   string
	Device uint64
}

func (s *stateStore) getPath(runner caller.Process) string {
	return filepath.Join(s.directory, fmt.Sprintf("%s-%d-%d", runner.BootID, runner.ID, runner.StartTicks))
}

// create returns a detached mount of runner's new directory.
func (s *stateStore) create(runner caller.Process) (int, error) {
	s.creation.RLock()
	defer s.creation.RUnlock()
	path := s.getPath(runner)
	if err := errors.Join(os.MkdirAll(path, 0o700), s.describe(description{Runner: runner})); err != nil {
		return 0, err
	}
	return fd.CloneMount(unix.AT_FDCWD, path, 0, unix.MS_PRIVATE)
}

// describe appends to the file, whose last complete line counts. So it never lacks the runner, and needs no rename.
func (s *stateStore) describe(saved description) error {
	path := filepath.Join(s.getPath(saved.Runner), descriptionName)
	file, err := os.OpenFile(path, os.O_WRONLY|os.O_CREATE|os.O_APPEND, 0o600)
	if err != nil {
		return err
	}
	return errors.Join(json.NewEncoder(file).Encode(saved), file.Close())
}

// readDescription returns the zero value if a crash has left the directory at path without one.
func readDescription(path string) (saved description, err error) {
	text, err := os.ReadFile(filepath.Join(path, descriptionName))
	if errors.Is(err, fs.ErrNotExist) {
		return description{}, nil
	}
	for line := range bytes.Lines(text) {
		_ = json.Unmarshal(line, &saved) // An incomplete line changes nothing.
	}
	return saved, err
}

// copyUpper returns a detached mount of the upper directory of runner's expected view. It fails if runner has no such
// view, or if that is in memory.
func (s *stateStore) copyUpper(runner caller.Process, expected view) (int, error) {
	path := s.getPath(runner)
	saved, err := readDescription(path)
	index := slices.Index(saved.Views, expected)
	if index < 0 {
		return 0, errors.Join(err, fs.ErrNotExist)
	}
	return fd.CloneMount(unix.AT_FDCWD, filepath.Join(path, strconv.Itoa(index)), 0, unix.MS_PRIVATE)
}

// release has runner's directory deleted or retained, if there is one.
func (s *stateStore) release(runner caller.Process, retainsFiles bool) (err error) {
	if retainsFiles {
		err = s.retain(s.getPath(runner))
	} else {
		err = os.Rename(s.getPath(runner), filepath.Join(s.directory, releasedPrefix+rand.Text()))
	}
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	}
	select {
	case s.released <- struct{}{}:
	default:
	}
	return err
}

// Run deletes the changes of released Overlays, and retains those whose runner has exited, until ctx ends.
func (s *Server) Run(ctx context.Context) {
	ticker := time.NewTicker(pruneInterval)
	defer ticker.Stop()
	for checksRunners := true; ; {
		s.states.prune(checksRunners)
		select {
		case <-ctx.Done():
			return
		case <-ticker.C:
			checksRunners = true
		case <-s.states.released:
			checksRunners = false
		}
	}
}

func (s *stateStore) prune(checksRunners bool) {
	s.creation.Lock()
	names, _ := fd.ReadNamesAt(unix.AT_FDCWD, s.directory) // The first job creates it.
	s.creation.Unlock()
	var retainedNames []string
	for _, name := range names {
		path := filepath.Join(s.directory, name)
		switch {
		case strings.HasPrefix(name, releasedPrefix):
			s.deleteDirectory(path)
		case strings.HasPrefix(name, retainedPrefix):
			retainedNames = append(retainedNames, name)
		case checksRunners:
			s.releaseOrphan(path)
		}
	}
	s.expire(retainedNames)
}

func (s *stateStore) deleteDirectory(path string) {
	if err := os.RemoveAll(path); err != nil {
		s.logger.Warn("cannot delete the private files of an ended job", "path", path, "error", err)
	}
}

// releaseOrphan retains and logs the files in the directory at path, if its runner has exited without naming them.
func (s *stateStore) releaseOrphan(path string) {
	saved, err := readDescription(path)
	if err != nil || !saved.Runner.HasExited() { // The zero value is of another boot.
		return
	}
	hasFiles := false
	for index, view := range saved.Views {
		names, _ := fd.ReadNamesAt(unix.AT_FDCWD, filepath.Join(path, strconv.Itoa(index))) // It may be in memory.
		if len(names) > 0 {
			hasFiles = true
			s.logger.Warn("retaining the private files of a job whose runner was killed", "mount_id", saved.MountID,
				"directory", view.Path, "count", len(names), "names", names[:min(len(names), maxLoggedPathCount)])
		}
	}
	if !hasFiles {
		s.deleteDirectory(path)
	} else if err := s.retain(path); err != nil {
		s.logger.Warn("cannot retain the private files of an ended job", "path", path, "error", err)
	}
}
