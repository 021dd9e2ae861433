package gitmount

import (
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"
	"sync"
	"time"

	"golang.org/x/sys/unix"

	"github.com/nuvola-labs/tine/internal/git/gitconfig"
)

// configPath holds defaults, but git has no scope below the system's: an included file overrides the system's and the
// user's files, and whatever precedes its include. So before git reads configPath, the daemon turns each line that
// would override a setting of the job into a comment, and turns it back once that setting is gone. A line starts with
// one of these bytes, so each write is atomic and keeps the inode that the Interceptor watches.
const (
	enabledPrefix  = '\t'
	disabledPrefix = '#'

	maxDefaultsSize = 4096
	// defaultsTimeout bounds the wait for the daemon's own open of configPath. That is an event too, and the
	// Interceptor reads none while it waits for its handlers.
	defaultsTimeout = 5 * time.Second
)

// runningSettings has the settings that precede configPath for each git that may still read it. Gits with different
// environments share that file, so a default returns only once no running git has another value.
type runningSettings struct {
	// mutex is held from the read of configPath to the end of its edit.
	mutex     sync.Mutex
	byProcess map[int][]jobSetting
}

// add returns the settings of all running gits, with those of processID. It needs mutex.
func (r *runningSettings) add(processID int, settings []jobSetting) []jobSetting {
	if r.byProcess == nil {
		r.byProcess = map[int][]jobSetting{}
	}
	maps.DeleteFunc(r.byProcess, func(id int, _ []jobSetting) bool { return unix.Kill(id, 0) != nil })
	r.byProcess[processID] = settings
	return slices.Concat(slices.Collect(maps.Values(r.byProcess))...)
}

// adaptDefaults edits configPath, which the git processID with config is opening as descriptor.
func (a *attachment) adaptDefaults(processID int, config *jobConfig, descriptor int) error {
	a.settings.mutex.Lock()
	defer a.settings.mutex.Unlock()
	var status unix.Stat_t
	content := make([]byte, maxDefaultsSize)
	length, err := unix.Pread(descriptor, content, 0)
	if err := errors.Join(err, unix.Fstat(descriptor, &status)); err != nil {
		return err
	}
	running := a.settings.add(processID, config.settings[:config.overriddenCount])
	prefixes := planDefaults(string(content[:length]), running)
	if len(prefixes) == 0 || !mayEdit(config.uid, &status) {
		return nil
	}
	result := make(chan error, 1)
	a.tasks.Go(func() { result <- a.writePrefixes(prefixes) })
	select {
	case err := <-result:
		return err
	case <-time.After(defaultsTimeout):
		return fmt.Errorf("%s was not written within %s", configPath, defaultsTimeout)
	}
}

// mayEdit reports whether a process of callerUID could write the file itself.
func mayEdit(callerUID uint32, file *unix.Stat_t) bool {
	return callerUID == 0 || callerUID == file.Uid
}

// planDefaults returns the bytes to write into content, by offset, so that it changes the value of none of earlier.
func planDefaults(content string, earlier []jobSetting) map[int64]byte {
	prefixes := map[int64]byte{}
	var section string
	var offset int64
	for line := range strings.Lines(content) {
		lineOffset := offset
		offset += int64(len(line))
		if line[0] == '[' {
			section = line
		}
		variables := gitconfig.Parse(section + line[1:])
		isDefault := (line[0] == enabledPrefix || line[0] == disabledPrefix) && strings.Contains(line, " = ")
		if !isDefault || len(variables) != 1 {
			continue
		}
		variable := variables[0]
		if variable.Value == WorktreeConfigFileName {
			variable = gitconfig.Parse(WorktreeConfig)[0]
		}
		isOverriding := slices.ContainsFunc(earlier, func(setting jobSetting) bool {
			return setting.Key == variable.Key && setting.Value != variable.Value
		})
		if isOverriding && line[0] == enabledPrefix {
			prefixes[lineOffset] = disabledPrefix
		} else if !isOverriding && line[0] == disabledPrefix {
			prefixes[lineOffset] = enabledPrefix
		}
	}
	return prefixes
}

func (a *attachment) writePrefixes(prefixes map[int64]byte) error {
	file, err := openBeneath(a.root, configPath, unix.O_WRONLY)
	if err != nil {
		return err
	}
	for offset, prefix := range prefixes {
		_, writeErr := file.WriteAt([]byte{prefix}, offset)
		err = errors.Join(err, writeErr)
	}
	return errors.Join(err, file.Close())
}
