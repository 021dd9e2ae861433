package validate

import (
	"testing"

	"github.com/nuvola-labs/tine/client"
	"github.com/nuvola-labs/tine/test/fault/history"
)

// corruptHeadOfBackup makes the head unreadable, in a workspace whose retention can free packs.
func (s script) corruptHeadOfBackup(isNewestBackup bool) {
	s.restoreCatalog("synced", "synced")
	s["isolation"].Fault.IsNewestBackup = isNewestBackup
	s["fork"].KeepLast = 2
	s.fail("read1", client.Corrupt)
}

// startAfterCatalogRestore moves the whole script after a restore, and the sequences above the lost ones.
func (s script) startAfterCatalogRestore() {
	s["isolation"].Fault = &history.FaultDetails{RestoresCatalog: true}
	s["isolation"].Time = s["start0"].Time
	s["isolation"].Result.Time = s["start1"].Time
	for _, o := range s {
		if o.Result == nil {
			continue
		}
		var checkpoints []history.Checkpoint
		for _, checkpoint := range o.Result.Checkpoints {
			checkpoint.Sequence += history.MinRestoredSequence
			checkpoints = append(checkpoints, checkpoint)
		}
		o.Result.Checkpoints = checkpoints
	}
	s["read0"].Ref = history.FormatRef("job", history.MinRestoredSequence)
	s["read1"].Ref = history.FormatRef("job", history.MinRestoredSequence+1)
}

// vanishAfterDiscard lets a status miss the mount after a discard that ended with code.
func (s script) vanishAfterDiscard(code client.Code) {
	s["unsynced"].Kind = history.Discard
	s.fail("unsynced", code)
	s["rescan"].Kind = history.Status
	s.fail("rescan", client.NotFound)
}

// changeInFailedRestore lets a restore that failed with code change a file.
func (s script) changeInFailedRestore(code client.Code) {
	s["synced"].Files = nil
	s["unsynced"].Kind = history.Restore
	s.fail("unsynced", code)
	s["rescan"].Result.Files = history.Files{"a": "old"}
}

// reportUncleanStop lets the checkpoints with ids fail with the report of an unclean stop.
func (s script) reportUncleanStop(ids ...string) {
	for _, id := range ids {
		s[id].Kind = history.Save
		s.fail(id, client.Corrupt)
		s[id].Result.Message = `the host stopped uncleanly, and file "c" has blocks that were never written`
	}
}

// fenceSaveDuringRestore rejects a checkpoint that a log has shown, and the mount's later edits.
func (s script) fenceSaveDuringRestore(message string) {
	s.restoreCatalog("save", "log")
	s["isolation"].Result.KillTime = s["save"].Time.SinceBoot + 1
	s.fail("save", client.Fenced)
	s["save"].Result.Message = message
	s.fail("synced", history.FileError)
	s.fail("unsynced", history.FileError)
}

func TestExemptionsCoverOnlyTheirCases(t *testing.T) {
	runScripts(t, map[string]scriptTest{
		"corrupt head of an older backup":   {func(s script) { s.corruptHeadOfBackup(false) }, nil},
		"corrupt head of the newest backup": {func(s script) { s.corruptHeadOfBackup(true) }, []Rule{Durable}},
		"corrupt workspace of the newest backup": {func(s script) {
			s.deleteAsCorrupt(1)
			s["isolation"].Fault.IsNewestBackup = true
		}, []Rule{RestoredCatalog}},
		"mount from after the backup is not fenced": {func(s script) {
			s.restoreCatalog("fork", "scan")
		}, []Rule{RestoredCatalog}},
		"fenced checkpoint is lost in a restore": {func(s script) {
			s.fenceSaveDuringRestore("no record of this mount")
			s.loseLastCheckpoint()
		}, nil},
		"checkpoint is fenced before the servers are killed": {func(s script) {
			s.fenceSaveDuringRestore("no record of this mount")
			s["isolation"].Result.KillTime = s["log"].Time.SinceBoot
			s.loseLastCheckpoint()
		}, []Rule{RejectedCall}},
		"fenced checkpoint outlasts a restore": {
			func(s script) { s.fenceSaveDuringRestore("no record of this mount") }, []Rule{RejectedCall},
		},
		"checkpoint that a takeover has fenced is lost in a restore": {func(s script) {
			s.fenceSaveDuringRestore("another host took the workspace")
			s.loseLastCheckpoint()
		}, []Rule{RejectedCall}},
		"workspace from after a restore": {script.startAfterCatalogRestore, nil},
		"stale head after a restore": {func(s script) {
			s.readStaleHead()
			s.startAfterCatalogRestore()
		}, []Rule{Linearizable}},
		"discard removes its mount": {func(s script) { s.vanishAfterDiscard("") }, nil},
		"rejected discard removes its mount": {
			func(s script) { s.vanishAfterDiscard(client.Unavailable) }, []Rule{LocalChanges},
		},
		"unclean stop after a power loss": {func(s script) { s.reportUncleanStop("rescan") }, nil},
		"unclean stop with no power loss": {func(s script) { s.reportUncleanStop("unsynced") }, []Rule{LocalChanges}},
		"unclean stop is reported twice": {
			func(s script) { s.reportUncleanStop("rescan", "late") }, []Rule{LocalChanges},
		},
		"fenced restore is not rolled back": {func(s script) { s.changeInFailedRestore(client.Fenced) }, nil},
		"busy restore is not rolled back": {
			func(s script) { s.changeInFailedRestore(client.Busy) }, []Rule{LocalChanges},
		},
	})
}
