package devclustertest

import (
	"bytes"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"runtime/debug"
	"slices"
)

const (
	raceReportHeader    = "WARNING: DATA RACE"
	maxRaceReportLength = 8 << 10
)

// HasRaceDetector reports whether this process was built with -race. BuildPrograms then builds with it too.
func HasRaceDetector() bool {
	info, isKnown := debug.ReadBuildInfo()
	return isKnown && slices.Contains(info.Settings, debug.BuildSetting{Key: "-race", Value: "true"})
}

// BuildPrograms builds packages into directory with the failpoint tag, statically linked as in a release.
func BuildPrograms(directory string, packages ...string) error {
	flags := []string{"-tags", "failpoint"}
	cgo := "CGO_ENABLED=0"
	if HasRaceDetector() {
		// The detector needs cgo. The tags, as in scripts/race-settings.sh, select the code of a build without it.
		flags = []string{
			"-race", "-tags", "failpoint,netgo,osusergo,pebblegozstd",
			"-ldflags=-linkmode=external -extldflags=-static",
		}
		cgo = "CGO_ENABLED=1"
		// By default every process sleeps for a second before it exits.
		if err := os.Setenv("GORACE", "atexit_sleep_ms=0"); err != nil {
			return err
		}
	}
	build := exec.Command(
		"go", slices.Concat([]string{"build", "-buildvcs=false", "-o", directory}, flags, packages)...,
	)
	build.Env = append(os.Environ(), cgo)
	if output, err := build.CombinedOutput(); err != nil {
		return fmt.Errorf("build %v, which needs the checkout as the working directory: %w: %s", packages, err, output)
	}
	return nil
}

// FindRaces returns the first report of the race detector in each of logPaths as an error.
// A daemon continues after a report, and is often killed, so its exit status does not show one.
func FindRaces(logPaths ...string) (races error) {
	for _, path := range logPaths {
		log, err := os.ReadFile(path)
		if _, report, isFound := bytes.Cut(log, []byte(raceReportHeader)); isFound {
			report, _, _ = bytes.Cut(report, []byte("=================="))
			err = fmt.Errorf("data race in %s:%s", path, report[:min(len(report), maxRaceReportLength)])
		}
		races = errors.Join(races, err)
	}
	return races
}
