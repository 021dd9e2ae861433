package cli

import (
	"fmt"
	"maps"
	"slices"
	"strings"

	"github.com/nuvola-labs/tine/api/tinev1"
	"github.com/nuvola-labs/tine/internal/cli/output"
)

func formatRef(checkpoint *tinev1.Checkpoint) string {
	return fmt.Sprintf("%s@%d", checkpoint.GetWorkspace(), checkpoint.GetSequence())
}

func formatLabels(labels map[string]string) string {
	var pairs []string
	for _, key := range slices.Sorted(maps.Keys(labels)) {
		pairs = append(pairs, key+"="+labels[key])
	}
	return strings.Join(pairs, ",")
}

// savedCheckpoint is a response to a call that uploads.
type savedCheckpoint interface {
	GetCheckpoint() *tinev1.Checkpoint
	GetUploadedBytes() uint64
}

func (a *application) printSavedCheckpoint(response savedCheckpoint) error {
	return a.printResult(response, func() {
		checkpoint := response.GetCheckpoint()
		a.printLine(
			"Saved %s (%s uploaded)\n%s",
			formatRef(checkpoint), output.FormatBytes(response.GetUploadedBytes()), checkpoint.GetDigest(),
		)
	})
}

func (a *application) printMount(response interface{ GetMount() *tinev1.Mount }) error {
	mount := response.GetMount()
	return a.printResult(response, func() {
		if mount.GetPath() == "" {
			a.printLine("Created %s", formatRef(mount.GetCheckpoint()))
		} else {
			location := "at " + output.Quote(mount.GetPath())
			if mount.GetHost() != "" {
				location = "on " + mount.GetHost() + " " + location
			}
			a.printLine("Mounted %s %s (%s)", formatRef(mount.GetCheckpoint()), location, mount.GetState())
		}
	})
}

// printChanges counts the changes below .git instead of listing them, since one commit makes about ten.
func (a *application) printChanges(changes []*tinev1.Change, isTruncated bool) {
	gitChangeCount := 0
	for _, change := range changes {
		path := change.GetPath()
		if strings.HasPrefix(path, ".git/") {
			gitChangeCount++
			continue
		}
		name := quoteName(path, change.GetPathBytes())
		a.printLine("%-8s  %s%s", change.GetKind(), name, formatStat(change.GetStat()))
	}
	if gitChangeCount > 0 {
		a.printLine("modified  .git (changed paths: %d; --json lists them)", gitChangeCount)
	}
	if isTruncated {
		a.printNotice("This list of changes is incomplete.")
	}
}

// formatCorruption returns the mark that follows the sequence of a corrupt checkpoint in a table.
func formatCorruption(checkpoint *tinev1.Checkpoint) string {
	if checkpoint.GetCorrupt() {
		return " (corrupt)"
	}
	return ""
}
