package validate

import (
	"fmt"
	"maps"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/nuvola-labs/tine/client"
	"github.com/nuvola-labs/tine/test/fault/history"
)

// script is a valid history by operation id. Shard 0 forks, edits, saves and loses power; shard 1 takes the workspace
// over. Each shard is a machine of its own, and operation n runs from second 10n to 10n+1 on both clocks.
type script map[string]*history.Operation

func newHeadLog(sequence, epoch uint64, message string) []history.Checkpoint {
	return []history.Checkpoint{
		{Workspace: "job", Sequence: sequence, Epoch: epoch, Digest: fmt.Sprint("digest", sequence), Message: message},
	}
}

func newScript() (script, []*history.Operation) {
	first := newHeadLog(0, 1, "")
	second := newHeadLog(1, 1, "save")
	type result = history.Result
	operations := []*history.Operation{
		{ID: "start0", Kind: history.Start, Agent: -1},
		{ID: "start1", Kind: history.Start, Agent: -1, Shard: 1},
		{ID: "fork", Kind: history.Fork, MountID: "fork", Result: &result{Checkpoints: first, State: "writable"}},
		{ID: "scan", Kind: history.Scan, MountID: "fork", Result: &result{Files: history.Files{"a": "old"}}},
		{ID: "edit", Kind: history.Edit, MountID: "fork", Files: history.Files{"a": "new"}, Result: &result{}},
		{ID: "save", Kind: history.Save, MountID: "fork", Result: &result{Checkpoints: second}},
		{ID: "log", Kind: history.Log, Shard: 1, Result: &result{Checkpoints: second}},
		{
			ID:       "synced",
			Kind:     history.Edit,
			MountID:  "fork",
			Files:    history.Files{"b": "synced"},
			IsSynced: true,
			Result:   &result{},
		},
		{ID: "unsynced", Kind: history.Edit, MountID: "fork", Files: history.Files{"c": "unsynced"}, Result: &result{}},
		{ID: "restart", Kind: history.Start, Agent: -1},
		{
			ID:      "rescan",
			Kind:    history.Scan,
			MountID: "fork",
			Result:  &result{Files: history.Files{"a": "new", "b": "synced", "c": "torn"}},
		},
		{
			ID:       "takeover",
			Kind:     history.Mount,
			MountID:  "takeover",
			Shard:    1,
			IsForced: true,
			Result:   &result{Checkpoints: newHeadLog(1, 2, "save"), State: "writable"},
		},
		{ID: "late", Kind: history.Save, MountID: "fork", Result: &result{Code: client.Fenced}},
		{
			ID:     "isolation",
			Kind:   history.Fault,
			Shard:  -1,
			Fault:  &history.FaultDetails{IsolatedShards: []int{0}, Grace: 5 * time.Second},
			Result: &result{},
		},
		{ID: "probe", Kind: history.Probe, Agent: -1, Result: &result{Code: history.FileError, IsPastDeadline: true}},
		{ID: "cold", Kind: history.ColdRead, Agent: -1, Result: &result{}},
		{ID: "finish0", Kind: history.Finish},
		{ID: "finish1", Kind: history.Finish, Shard: 1},
		{ID: "verify", Kind: history.Verify, Shard: readBackShard, Result: &result{}},
		{
			ID:     "final",
			Kind:   history.FinalLog,
			Shard:  readBackShard,
			Result: &result{Checkpoints: slices.Concat(second, first)},
		},
		{
			ID:     "read0",
			Kind:   history.ReadBack,
			Shard:  readBackShard,
			Ref:    "job@0",
			Result: &result{Files: history.Files{"a": "old"}},
		},
		{
			ID:     "read1",
			Kind:   history.ReadBack,
			Shard:  readBackShard,
			Ref:    "job@1",
			Result: &result{Files: history.Files{"a": "new"}},
		},
		{ID: "complete", Kind: history.Finish, Shard: readBackShard},
		{ID: "leftovers", Kind: history.Leftovers, Shard: -3, Result: &result{}},
	}
	byID := script{}
	startIndex := 0
	for index, o := range operations {
		byID[o.ID] = o
		o.Workspace = "job"
		if o.ID == "restart" {
			startIndex++
		}
		o.Time = history.Instant{
			Boot:      fmt.Sprint("boot", max(o.Shard, 0)),
			SinceBoot: time.Duration(index) * 10 * time.Second,
		}
		o.WallClock = int64(o.Time.SinceBoot)
		if o.Shard == 0 {
			o.Time.StartIndex = startIndex
		}
		if o.Result != nil {
			o.Result.Time = o.Time
			o.Result.Time.SinceBoot += time.Second
		}
	}
	byID["isolation"].Result.Time.SinceBoot += time.Minute
	return byID, operations
}

func (s script) fail(id string, code client.Code) {
	s[id].Result = &history.Result{Time: s[id].Result.Time, Code: code}
}

func (s script) readStaleHead() { s["log"].Result.Checkpoints = newHeadLog(0, 1, "") }

func (s script) trimFirstCheckpoint() {
	s["read0"].Kind = history.ColdRead
	s["fork"].KeepLast = 1
	s["final"].Result.Checkpoints = s["final"].Result.Checkpoints[:1]
}

func (s script) isolateDuring(id string) {
	s["isolation"].Time.SinceBoot = s[id].Time.SinceBoot - time.Second
	s["isolation"].Result.Time.SinceBoot = s[id].Result.Time.SinceBoot + time.Second
}

// writeLateAfterStop lets the probe succeed, gap after the end of a stop of its daemon within the isolation.
func (s script) writeLateAfterStop(gap time.Duration) {
	s.fail("probe", "")
	stop := s["cold"]
	stop.Kind = history.Fault
	stop.Shard = -1
	stop.Time = s["isolation"].Time
	stop.Fault = &history.FaultDetails{StoppedShards: []int{0}}
	stop.Result.Time.SinceBoot = s["probe"].Time.SinceBoot - gap
}

func (s script) writeWhileFenced() {
	s["isolation"].Fault.IsolatedShards = nil
	s["cold"].Kind = history.Edit
	s["cold"].MountID = "fork"
	s["cold"].Files = history.Files{"d": "late"}
}

// rejectFork leaves only the takeover, at head 0.
func (s script) rejectFork() {
	s.fail("fork", client.LeaseHeld)
	for _, id := range []string{"save", "log", "late", "read1"} {
		s[id].Kind = history.ColdRead
		s[id].Result = &history.Result{}
	}
	s["takeover"].Result.Checkpoints = newHeadLog(0, 2, "")
	s["final"].Result.Checkpoints = newHeadLog(0, 1, "")
}

// restoreFirstCheckpoint replaces the edit and its checkpoint by a restore,
// which leaves content in the mount and in the store.
func (s script) restoreFirstCheckpoint(content string) {
	s["save"].Kind = history.Restore
	s["save"].Ref = "job@0"
	s["edit"].Files = nil
	s["synced"].Kind = history.Scan
	s["synced"].Result.Files = history.Files{"a": content}
	s["rescan"].Result.Files = history.Files{"a": content}
	s["read1"].Result.Files = history.Files{"a": content}
}

// rescueWith saves the fenced mount as a new workspace, whose file b has content.
func (s script) rescueWith(content string) {
	rescue := s["probe"]
	readBack := s["leftovers"]
	rescue.Kind = history.Rescue
	rescue.MountID = "fork"
	rescue.Workspace = "rescued"
	rescue.Result = &history.Result{
		Time: rescue.Result.Time,
		Checkpoints: []history.Checkpoint{
			{Workspace: "rescued", Sequence: 1, Epoch: 1, Digest: "rescued", Message: rescue.ID},
		},
	}
	readBack.Kind = history.ReadBack
	readBack.Ref = "rescued@1"
	readBack.Result.Files = history.Files{"a": "new", "b": content, "c": "torn"}
	s["isolation"].Fault.IsolatedShards = nil
}

const swapName = ".tine-restore-0123456789abcdef0123456789abcdef/0"

// rescueAfterRestore fences a restore that has left a temporary file.
// The mount is clean before that, or has unsaved changes.
func (s script) rescueAfterRestore(isClean bool) {
	s.rescueWith("")
	if isClean {
		s["synced"].Files = nil
		s["unsynced"].Files = nil
		s["rescan"].Result.Files = history.Files{"a": "new"}
	}
	s["late"].Kind = history.Restore
	s["leftovers"].Result.Files = history.Files{"a": "old"}
	s["isolation"].Kind = history.Scan
	s["isolation"].Shard = 0
	s["isolation"].MountID = "fork"
	s["isolation"].Fault = nil
	s["isolation"].Result.Files = history.Files{"a": "old", swapName: "new"}
}

type scriptTest struct {
	change   func(s script)
	expected []Rule
}

func TestCheck(t *testing.T) {
	runScripts(t, map[string]scriptTest{
		"valid": {func(script) {}, nil},
		"unknown outcome was applied": {func(s script) {
			s["save"].Result = nil
			s["rescan"].Result.Files["a"] = "torn"
		}, nil},
		"unknown outcome was lost": {func(s script) { s["late"].Result = nil }, nil},
		"stale head":               {script.readStaleHead, []Rule{Linearizable}},
		"stale head and a clock step": {func(s script) {
			s.readStaleHead()
			s["restart"].WallClock += int64(time.Hour)
		}, []Rule{Linearizable}},
		"old head within the tolerance": {func(s script) {
			s.readStaleHead()
			s["start1"].WallClock -= int64(8500 * time.Millisecond)
		}, nil},
		"stale epoch confirms": {func(s script) {
			s["late"].Result.Code = ""
			s["late"].Result.Checkpoints = newHeadLog(1, 1, "save")
		}, []Rule{Content, Linearizable}},
		"unavailable was applied": {
			func(s script) { s.fail("save", client.Unavailable) }, []Rule{Linearizable, RejectedCall},
		},
		"two digests": {
			func(s script) { s["final"].Result.Checkpoints[0].Digest = "other" }, []Rule{SingleHistory},
		},
		"wrong read-back":             {func(s script) { s["read1"].Result.Files["a"] = "old" }, []Rule{Content}},
		"extra file in the read-back": {func(s script) { s["read1"].Result.Files["b"] = "synced" }, []Rule{Content}},
		"wrong cold read": {
			func(s script) { s["cold"].Result.WrongPaths = []string{"a"} }, []Rule{Content},
		},
		"failed cold read in a long outage of the store": {func(s script) {
			s.fail("cold", history.FileError)
			s["isolation"].Fault.CutsOffStore = true
		}, nil},
		"failed cold read in a short outage of the store": {func(s script) {
			s.fail("cold", history.FileError)
			s["isolation"].Fault.CutsOffStore = true
			s["isolation"].Time.SinceBoot = s["cold"].Time.SinceBoot - time.Second
		}, []Rule{ServedReads}},
		"failed cold read":           {func(s script) { s.fail("cold", history.FileError) }, []Rule{ServedReads}},
		"unreadable checkpoint":      {func(s script) { s.fail("read0", client.Corrupt) }, []Rule{Durable}},
		"missing checkpoint":         {func(s script) { s["read0"].Kind = history.ColdRead }, []Rule{Durable}},
		"trimmed checkpoint":         {script.trimFirstCheckpoint, nil},
		"checkpoint was not trimmed": {func(s script) { s["fork"].KeepLast = 1 }, []Rule{Collected}},
		"pack that stays staged": {func(s script) {
			s["leftovers"].Kind = history.Flush
			s.fail("leftovers", client.Internal)
		}, []Rule{Durable}},
		"leaked pack": {func(s script) { s.fail("leftovers", client.Internal) }, []Rule{Collected}},
		"incomplete read-back": {func(s script) {
			s["read0"].Kind = history.ColdRead
			s["complete"].Kind = history.Probe
		}, []Rule{NotChecked}},
		"gap in a log": {
			func(s script) { s["log"].Result.Checkpoints = slices.Repeat(s["log"].Result.Checkpoints, 2) },
			[]Rule{SingleHistory},
		},
		"two mounts in one epoch": {
			func(s script) { s["takeover"].Result.Checkpoints[0].Epoch = 1 }, []Rule{Progress, SingleHistory},
		},
		"checkpoint in an outage": {func(s script) { s.isolateDuring("save") }, []Rule{Outage}},
		"write in a fenced mount": {script.writeWhileFenced, []Rule{GraceDeadline}},
		"rejected fork after a takeover": {func(s script) {
			s.rejectFork()
			s["takeover"].Time = s["start1"].Time
		}, nil},
		"rejected fork with no takeover": {script.rejectFork, []Rule{Progress}},
		"rejected fork on an empty disk": {func(s script) {
			s.rejectFork()
			s["fork"].Result.Time.StartIndex = 1
			s["restart"].Disk = history.EmptyDisk
		}, nil},
		"restore":                       {func(s script) { s.restoreFirstCheckpoint("old") }, nil},
		"restore to other contents":     {func(s script) { s.restoreFirstCheckpoint("new") }, []Rule{Content}},
		"rescue":                        {func(s script) { s.rescueWith("synced") }, nil},
		"rescue loses a change":         {func(s script) { s.rescueWith("") }, []Rule{Content}},
		"rescue after a fenced restore": {func(s script) { s.rescueAfterRestore(true) }, nil},
		"failed restore saved nothing":  {func(s script) { s.rescueAfterRestore(false) }, []Rule{LocalChanges}},
		"temporary file with no restore": {func(s script) {
			s.rescueWith("synced")
			s["rescan"].Result.Files[swapName] = "old"
		}, []Rule{Content, LocalChanges}},
		"unmount drops unsaved changes": {func(s script) {
			s["late"].Kind = history.Unmount
			s["late"].Result.Code = ""
		}, []Rule{Content}},
		"lost workspace":            {func(s script) { s.fail("final", client.NotFound) }, []Rule{Linearizable}},
		"lost synced write":         {func(s script) { delete(s["rescan"].Result.Files, "b") }, []Rule{LocalChanges}},
		"layer older than its head": {func(s script) { s["rescan"].Result.Files["a"] = "old" }, []Rule{LocalChanges}},
		"old disk is fenced": {func(s script) {
			s["rescan"].Result.Files["a"] = "old"
			s["restart"].Disk = history.OldDisk
		}, nil},
		"stopped layer": {func(s script) { s.fail("late", client.Corrupt) }, []Rule{LocalChanges}},
		"vanished mount": {func(s script) {
			s["rescan"].Kind = history.Status
			s.fail("rescan", client.NotFound)
		}, []Rule{LocalChanges}},
		"write past the host deadline": {func(s script) {
			s["probe"].Result.Code = ""
			s["isolation"].Fault.IsolatedShards = nil
		}, []Rule{GraceDeadline}},
		"late write in a stop": {func(s script) { s.writeLateAfterStop(0) }, []Rule{GraceDeadline}},
		"late write after a stop": {
			func(s script) { s.writeLateAfterStop(time.Second) }, []Rule{GraceDeadline},
		},
		"write late in an isolation": {func(s script) { s.fail("probe", "") }, []Rule{GraceDeadline}},
		"fenced with no takeover":    {func(s script) { s.fail("takeover", client.LeaseHeld) }, []Rule{Progress}},
		"unfinished agent":           {func(s script) { s["finish1"].Kind = history.Status }, []Rule{Progress}},
	})
}

func runScripts(t *testing.T, tests map[string]scriptTest) {
	for name, test := range tests {
		t.Run(name, func(t *testing.T) {
			byID, operations := newScript()
			test.change(byID)
			report := Check(operations, Config{ClockTolerance: time.Second})
			broken := map[Rule]bool{}
			for _, violation := range report.Violations {
				broken[violation.Rule] = true
			}
			require.Equal(t, test.expected, slices.Sorted(maps.Keys(broken)), report.Violations)
		})
	}
}

func TestTimeoutIsNotAPass(t *testing.T) {
	_, operations := newScript()
	report := Check(operations, Config{SearchTimeout: -time.Second})
	require.True(t, report.HasViolation(NotChecked))
	require.False(t, report.HasViolation(Linearizable))
	require.ErrorContains(t, report.GetError(), "\nNOT CHECKED: ")
}

func TestCheckWithoutComparableClocks(t *testing.T) {
	byID, operations := newScript()
	byID["start1"].WallClock -= int64(time.Hour)
	require.True(t, Check(operations, Config{ClockTolerance: time.Second}).HasViolation(Linearizable))
	require.Empty(t, Check(operations, Config{ClockTolerance: -1}).Violations)

	// The takeover saw head 1, so no order lets the old holder publish head 2.
	byID["late"].Result.Code = ""
	byID["late"].Result.Checkpoints = newHeadLog(2, 1, "late")
	byID["final"].Result.Checkpoints = newHeadLog(2, 1, "late")
	require.True(t, Check(operations, Config{ClockTolerance: -1}).HasViolation(Linearizable))
}
