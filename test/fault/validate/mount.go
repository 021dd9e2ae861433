package validate

import (
	"maps"
	"strings"

	"github.com/nuvola-labs/tine/client"
	"github.com/nuvola-labs/tine/test/fault/history"
)

// mountModel follows the contents of one mount through the operations of its agent. It uses no clock.
type mountModel struct {
	*checker
	opening *history.Operation
	// files is nil while nothing is known.
	files history.Files
	// excludedFiles are what the next scan must show at the excluded paths although files is nil. Nil means unknown.
	excludedFiles history.Files
	// overlap is the last edit that ran beside a checkpoint.
	overlap overlap
	// equalRefs are checkpoints that the next scan must equal.
	equalRefs []string
	// unsyncedPaths may hold anything after a power loss, and unsavedPaths after a return on an old disk.
	unsyncedPaths, unsavedPaths map[string]bool
	// hasPartialRestore is true if unknown paths are unsynced and unsaved too.
	hasPartialRestore bool
	// headRef is empty if a call may have moved the head without saying so.
	headRef string
	// head is valid while headRef is set.
	head history.Checkpoint
	// failedRestore is set until the next scan.
	failedRestore  *failedRestore
	hasSentRestore bool
	// mayHaveRestoreFiles is true if a restore was fenced midway, or an old disk may date from the middle of one.
	mayHaveRestoreFiles bool
	// mayResumeReplay is true from a return on an old disk, which may date from the mount call's replay, until the next
	// acknowledged checkpoint, which waits for that replay.
	mayResumeReplay bool
	// mayReportUncleanStop is true from a power loss until a call has been rejected for it.
	mayReportUncleanStop bool
	// startIndex is the last start of the recorder that has been applied.
	startIndex int
	// mayBeGone is true after a discard that was not rejected, or after the host lost its disk.
	mayBeGone bool
	// savedFiles is set after a return on an old disk. A mount that then lacks them must be fenced.
	savedFiles      history.Files
	isBehindItsHead bool
	// isFenced is true once a status or a checkpoint has said so, until the host loses its disk.
	isFenced bool
}

// checkMounts replays every mount. published holds the checkpoints that calls published, acknowledged or not.
func (c *checker) checkMounts(published map[string]history.Checkpoint) {
	mounts := map[string]*mountModel{}
	for _, o := range c.operations {
		checkpoint, hasCheckpoint := o.GetCheckpoint()
		if (o.Kind == history.Fork || o.Kind == history.Mount) && hasCheckpoint {
			m := &mountModel{
				checker:       c,
				opening:       o,
				head:          checkpoint,
				headRef:       checkpoint.GetRef(),
				equalRefs:     []string{checkpoint.GetRef()},
				startIndex:    o.Result.Time.StartIndex,
				unsyncedPaths: map[string]bool{},
				unsavedPaths:  map[string]bool{},
				excludedFiles: history.Files{},
			}
			m.applyReplays()
			mounts[o.MountID] = m
			if o.Kind == history.Fork && checkpoint.Sequence == 0 {
				m.equalRefs = append(m.equalRefs, o.Ref)
			}
		} else if m := mounts[o.MountID]; m != nil {
			m.applyStarts(o.Time.StartIndex)
			m.hasSentRestore = m.hasSentRestore || o.Kind == history.Restore
			if o.Kind == history.Restore {
				m.excludedFiles = selectFiles(m.files, isExcludedPath)
			}
			if o.Result != nil {
				m.applyStarts(o.Result.Time.StartIndex)
			}
			if own, isPublished := published[o.ID]; isPublished && o.Kind != history.Restore {
				m.addClaim(own.GetRef(), m.getSavedFiles(o), o)
			}
			m.apply(o)
		}
	}
}

// applyStarts accounts for the power losses and disk replacements up to a start of the recorder.
func (m *mountModel) applyStarts(startIndex int) {
	for ; m.startIndex < startIndex; m.startIndex++ {
		m.mayReportUncleanStop = true
		forgetPaths(m.files, m.unsyncedPaths)
		if m.hasPartialRestore {
			m.files = nil
		}
		forgetPaths(m.excludedFiles, m.unsyncedPaths)
		if m.failedRestore != nil {
			forgetPaths(m.failedRestore.files, m.unsyncedPaths)
		}
		if m.starts[m.opening.Shard][m.startIndex+1].Disk == "" {
			continue
		}
		forgetPaths(m.files, m.unsavedPaths)
		if m.files != nil {
			m.savedFiles = m.files
		}
		m.files = nil
		m.equalRefs = nil
		m.headRef = ""
		m.mayBeGone = true
		m.isFenced = false
		m.failedRestore = nil
		m.mayHaveRestoreFiles = m.hasSentRestore
		m.mayResumeReplay = m.hasReplays()
		m.excludedFiles = nil
	}
}

func forgetPaths(files history.Files, paths map[string]bool) {
	for path := range paths {
		if files != nil {
			files[path] = anyContent
		}
	}
}

// isLostUnmount reports whether o has removed its mount, and its repetition has found its checkpoint lost.
func (m *mountModel) isLostUnmount(o *history.Operation) bool {
	return o.Kind == history.Unmount && o.HasFailedWith(client.NotFound) && !m.isBeforeBackup(o) &&
		strings.Contains(o.Result.Message, "has unmounted")
}

// isUncleanStopReport reports whether o was rejected because a power loss had left a file with unwritten blocks.
// Only the first reply names the file.
func isUncleanStopReport(o *history.Operation) bool {
	if !o.HasFailedWith(client.Corrupt) || !strings.Contains(o.Result.Message, "stopped uncleanly") {
		return false
	}
	return o.Result.WasUnknown || strings.Contains(o.Result.Message, "never written")
}

func (m *mountModel) apply(o *history.Operation) {
	m.mayBeGone = m.mayBeGone || o.Kind == history.Discard && !m.isRejected(o) || m.isLostUnmount(o)
	if o.Kind == history.Status && o.HasFailedWith(client.NotFound) && !m.mayBeGone {
		m.fail(LocalChanges, "the mount of %v vanished before %v: %s", m.opening, o, o.Result.Message)
	}
	// The target of a restore may have been collected after the backup to which the catalog returned.
	mayLackTarget := o.Kind == history.Restore && !m.isBeforeBackup(o) && m.mayLackPacks()
	if m.mayReportUncleanStop && isUncleanStopReport(o) {
		m.mayReportUncleanStop = false
	} else if o.HasFailedWith(client.Corrupt) && !mayLackTarget {
		m.fail(LocalChanges, "%v found its layer or its snapshot corrupt: %s", o, o.Result.Message)
	}
	if m.isBehindItsHead && o.IsAcknowledged() && (o.Kind == history.Save || o.Kind == history.Restore) {
		m.fail(LocalChanges, "%v succeeded on an old disk that lacks an acknowledged checkpoint", o)
	}
	if m.isFenced && o.Kind == history.Edit && o.IsAcknowledged() && o.Files.HasContent() {
		m.fail(GraceDeadline, "%v succeeded in a mount that had been reported as fenced", o)
	}
	m.isFenced = m.isFenced || o.Kind == history.Save && o.HasFailedWith(client.Fenced) ||
		o.Kind == history.Status && o.IsAcknowledged() && o.Result.State == "fenced"
	switch o.Kind {
	case history.Edit:
		m.applyEdit(o)
	case history.Scan:
		if o.IsAcknowledged() {
			m.applyScan(o)
		}
	case history.Save, history.Restore:
		m.applySave(o)
	case history.Unmount:
		m.applyUnmount(o)
	}
}

func (m *mountModel) applyEdit(o *history.Operation) {
	m.equalRefs = nil
	m.excludedFiles = nil
	earlierFiles := maps.Clone(m.files)
	m.overlap = overlap{edit: o, earlierFiles: earlierFiles}
	for path, content := range o.Files {
		if source, isMoved := strings.CutPrefix(content, history.MovedPrefix); isMoved {
			content = earlierFiles[source]
		}
		m.unsavedPaths[path] = true
		m.unsyncedPaths[path] = true
		if o.IsAcknowledged() && o.IsSynced {
			delete(m.unsyncedPaths, path)
		}
		switch {
		case m.files == nil:
		case !o.IsAcknowledged():
			m.files[path] = anyContent
		case content == "":
			delete(m.files, path)
		default:
			m.files[path] = content
		}
	}
}

func (m *mountModel) applyScan(o *history.Operation) {
	scanned := getFiles(o)
	if m.mayResumeReplay {
		deleteRestoreFiles(scanned)
	}
	m.checkExcludedFilesSurvived(o)
	if difference := findDifference(m.files, scanned); m.files != nil && difference != "" {
		m.fail(LocalChanges, "%v: %s", o, difference)
	}
	if m.failedRestore != nil && findDifference(m.failedRestore.files, scanned) != "" {
		m.partialRestores = append(m.partialRestores, m.failedRestore)
	}
	m.failedRestore = nil
	if m.savedFiles != nil {
		m.isBehindItsHead = findDifference(m.savedFiles, scanned) != ""
		m.savedFiles = nil
	}
	for _, ref := range m.equalRefs {
		m.addClaim(ref, scanned, o)
	}
	m.files = scanned
	m.equalRefs = nil
}

func (m *mountModel) applySave(o *history.Operation) {
	checkpoint, isSaved := o.GetCheckpoint()
	if !isSaved {
		if o.Kind == history.Restore {
			m.applyFailedRestore(o)
		}
		if !m.isRejected(o) || o.Kind == history.Restore {
			m.headRef = ""
		}
		return
	}
	m.head = checkpoint
	m.headRef = checkpoint.GetRef()
	if m.hasLostDisk(o.Shard, o.Time, o.Result.Time) {
		// The reply may be that of a try on the lost disk.
		m.headRef = ""
		m.savedFiles = nil
		return
	}
	m.mayResumeReplay = false
	m.equalRefs = []string{m.headRef}
	if o.Kind == history.Save {
		m.addClaim(m.headRef, m.getSavedFiles(o), o)
	} else {
		if o.HasPublished() {
			m.addClaim(history.FormatRef(o.Workspace, checkpoint.Sequence-1), m.files, o)
		}
		if len(o.Paths) > 0 {
			m.applyPathRestore(o)
		} else {
			m.equalRefs = append(m.equalRefs, o.Ref)
		}
		m.files = nil
	}
	// A checkpoint with no changes syncs nothing, so a write that was undone may come back.
	if o.HasPublished() {
		isSaved := func(path string, _ bool) bool { return !isNeverSaved(path) }
		maps.DeleteFunc(m.unsyncedPaths, isSaved)
		maps.DeleteFunc(m.unsavedPaths, isSaved)
		m.hasPartialRestore = false
	}
	m.keepConcurrentWritesUnsaved(o)
}

// applyUnmount requires an unmounted mount's contents to be its last checkpoint.
func (m *mountModel) applyUnmount(o *history.Operation) {
	if o.IsAcknowledged() && !o.IsSaving {
		m.checkNoExcludedFileIsDropped(o)
	}
	if checkpoint, exists := o.GetCheckpoint(); exists {
		m.addClaim(checkpoint.GetRef(), m.files, o)
	} else if o.IsAcknowledged() {
		m.addClaim(m.headRef, m.files, o)
	} else if o.IsSaving {
		m.headRef = ""
	}
}
