package validate

import (
	"maps"
	"regexp"
	"slices"

	"github.com/nuvola-labs/tine/client"
	"github.com/nuvola-labs/tine/test/fault/history"
)

var restoreTemporaryPattern = regexp.MustCompile(`^\.tine-restore-[0-9a-f]{32}/`)

// failedRestore is a restore that may have begun to write, and what its mount held before.
type failedRestore struct {
	claim
	head history.Checkpoint
}

// applyReplays accounts for a mount call that repeats its workspace's restores to set mtimes. That changes no content,
// but an old disk may date from the middle of it, and so hold the temporary files of a restore.
func (m *mountModel) applyReplays() {
	m.hasSentRestore = m.hasReplays()
}

func (m *mountModel) hasReplays() bool {
	return m.opening.Kind == history.Mount && len(m.retentions[m.opening.Workspace].restores) > 0
}

func deleteRestoreFiles(files history.Files) {
	maps.DeleteFunc(files, func(path, _ string) bool { return restoreTemporaryPattern.MatchString(path) })
}

// mayHaveWritten reports whether the failed restore o can have left its mount changed. Any other is rolled back.
func (m *mountModel) mayHaveWritten(o *history.Operation) bool {
	// A repetition gets this code if a restore of the catalog has lost the result of its first try.
	isLost := o.HasFailedWith(client.FailedPrecondition) && !m.isBeforeBackup(o)
	return o.Result == nil || isLost || o.HasFailedWith(client.Fenced) || o.HasFailedWith(client.Internal)
}

// applyFailedRestore forgets the contents if the restore may have begun to write.
func (m *mountModel) applyFailedRestore(o *history.Operation) {
	if !m.mayHaveWritten(o) {
		return
	}
	if m.files != nil && m.headRef != "" && m.isBeforeBackup(o) {
		m.failedRestore = &failedRestore{claim: claim{files: m.files, source: o}, head: m.head}
	}
	m.files = nil
	m.savedFiles = nil
	m.equalRefs = nil
	m.hasPartialRestore = true
	m.mayHaveRestoreFiles = m.mayHaveRestoreFiles || o.HasFailedWith(client.Fenced)
}

// getSavedFiles returns what the checkpoint of o must hold. The temporary files of an interrupted restore stay in a
// fenced mount, whose layer is read-only, and a rescue leaves them out. In any other case they are an error.
func (m *mountModel) getSavedFiles(o *history.Operation) history.Files {
	files := m.hideConcurrentWrites(m.files, o)
	if o.Kind == history.Rescue && m.mayHaveRestoreFiles {
		deleteRestoreFiles(files)
	}
	return files
}

// checkPartialRestores requires that a restore which changed its mount and then failed had saved the earlier contents.
// Those are the head of that time, or the checkpoint after it.
func (c *checker) checkPartialRestores() {
	for _, restore := range c.partialRestores {
		isExcluded := func(sequence uint64) bool {
			claims := c.claims[history.FormatRef(restore.head.Workspace, sequence)]
			return slices.ContainsFunc(claims, func(other claim) bool {
				return findDifference(selectSavedFiles(restore.files), other.files) != ""
			})
		}
		next := restore.head.Sequence + 1
		finalHead := history.Checkpoint{}
		hasFinalHead := false
		if log := c.finalLogs[restore.head.Workspace]; log != nil {
			finalHead, hasFinalHead = log.GetCheckpoint()
		}
		if isExcluded(restore.head.Sequence) && (isExcluded(next) || hasFinalHead && finalHead.Sequence < next) {
			c.fail(LocalChanges, "%v changed its mount, but no checkpoint has the earlier contents", restore.source)
		}
	}
}
