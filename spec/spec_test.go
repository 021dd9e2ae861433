package spec

import (
	"flag"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"testing"
)

var isLong = flag.Bool("long", false, "also check larger bounds, which takes minutes and several GB")

var (
	// A mutant is a macro that a model tests and that is not one of its bounds.
	macroPattern = regexp.MustCompile(`(?m)^#ifn?def (\w+)$`)
	boundPattern = regexp.MustCompile(`_COUNT$|^UNREACHABLE$`)
	statePattern = regexp.MustCompile(`\S+ states, stored`)

	fiveReplicasInPart = []string{"REPLICA_COUNT=5", "CAMPAIGN_COUNT=2", "UNREACHABLE=1"}
	// The default bounds of stage.pml have one server, which never fails.
	stagingDiskLosses = []string{
		"SERVER_COUNT=3", "CHECKPOINT_COUNT=1", "DISK_LOSS_COUNT=2", "REMOVAL_COUNT=1", "RECOVERY_COUNT=0",
	}
	stagingRecoveries       = []string{"CHECKPOINT_COUNT=1", "FLUSH_COUNT=2", "RECOVERY_COUNT=2"}
	stagingLossWithRecovery = []string{"SERVER_COUNT=2", "CHECKPOINT_COUNT=1", "DISK_LOSS_COUNT=1"}
	// The default bounds of inherit.pml have no mount.
	inheritingMount = []string{"WORKSPACE_COUNT=2", "MOUNT_COUNT=1"}
	// The default bounds of bundle.pml have one writer and no restore.
	bundleWriters = []string{"WRITER_COUNT=2", "PACK_COUNT=1"}
	bundleRestore = []string{"RESTORE_COUNT=1", "NUMBER_COUNT=2"}

	// mutantBounds lists the mutants that the default bounds are too small to expose.
	mutantBounds = map[string][]string{
		"SKIP_FENCE":                  fiveReplicasInPart,
		"FENCE_ONE_TERM":              fiveReplicasInPart,
		"PUBLISH_WITH_MINORITY":       stagingDiskLosses,
		"SKIP_INCARNATION_CHECK":      stagingDiskLosses,
		"KEEP_INCARNATION_ON_DISK":    stagingDiskLosses,
		"SKIP_REPAIR":                 stagingDiskLosses,
		"REPAIR_FROM_OLD_VIEW":        stagingDiskLosses,
		"COUNT_RETIRED_SERVER":        stagingDiskLosses,
		"REMOVE_BEFORE_REPAIR":        stagingDiskLosses,
		"DELETE_SURPLUS_KEYS":         stagingRecoveries,
		"SEARCH_ACROSS_INCARNATIONS":  stagingLossWithRecovery,
		"MOUNT_BEFORE_COPY":           inheritingMount,
		"EVICT_COPY":                  inheritingMount,
		"DELETE_COPY_OF_LOST_PACK":    inheritingMount,
		"RECORD_LOWER_NUMBER":         bundleWriters,
		"REUSE_NUMBERS_AFTER_RESTORE": bundleRestore,
		"COMPACT_WITHOUT_DEFERRED":    bundleRestore,
		"COLLECT_BEFORE_AUDIT":        bundleRestore,
		"SKIP_DELETION_RECORD":        bundleRestore,
		"ADOPT_FOUND_OBJECT":          bundleRestore,
		"AUDIT_NAMED_OBJECTS_ONLY":    bundleRestore,
	}
	models = []string{
		"backup.pml", "lease.pml", "publish.pml", "clone.pml", "mount.pml", "collect.pml", "rejoin.pml", "stage.pml",
		"inherit.pml", "backup_log.pml",
	}
)

// runVerifier searches the model's state space under the given macros, and returns the verifier's report.
func runVerifier(t *testing.T, model, optimization string, macros []string) string {
	t.Helper()
	path, err := filepath.Abs(model)
	if err != nil {
		t.Fatal(err)
	}
	generate := []string{"spin", "-a"}
	for _, macro := range macros {
		generate = append(generate, "-D"+macro)
	}
	directory := t.TempDir()
	var output []byte
	for _, arguments := range [][]string{
		append(generate, path),
		{"gcc", optimization, "-w", "-DSAFETY", "-DNOREDUCE", "-DMEMLIM=16000", "-o", "pan", "pan.c"},
		// -E accepts a state in which every process has run out of its bounds.
		{"./pan", "-E", "-n", "-w22", "-m100000"},
	} {
		command := exec.CommandContext(t.Context(), arguments[0], arguments[1:]...)
		command.Dir = directory
		output, err = command.CombinedOutput()
		if err != nil {
			t.Fatalf(
				"%s: %v (the models need the packages spin and gcc)\n%s", strings.Join(arguments, " "), err, output,
			)
		}
	}
	return string(output)
}

func TestModelsHold(t *testing.T) {
	t.Parallel()
	checks := [][]string{
		{"lease.pml"}, {"publish.pml"}, {"clone.pml"}, {"collect.pml"}, {"backup.pml"}, {"rejoin.pml"},
		{"clone.pml", "MEMORY_CLONE_COUNT=0"},
		{"mount.pml"}, {"mount.pml", "ACTIVATION_COUNT=1"},
		{"rejoin.pml", "REPLICA_COUNT=5", "CAMPAIGN_COUNT=1"},
		append([]string{"rejoin.pml"}, fiveReplicasInPart...),
		{"stage.pml"},
		append([]string{"stage.pml"}, stagingDiskLosses...),
		append([]string{"stage.pml"}, stagingRecoveries...),
		append([]string{"stage.pml"}, stagingLossWithRecovery...),
		{"inherit.pml"}, {"backup_log.pml"},
		append([]string{"inherit.pml"}, inheritingMount...),
		{"bundle.pml"},
		append([]string{"bundle.pml"}, bundleWriters...),
		append([]string{"bundle.pml", "PACK_COUNT=1"}, bundleRestore...),
		append([]string{"bundle.pml", "DOUBT_COUNT=0"}, bundleRestore...),
	}
	if *isLong {
		checks = append(checks,
			[]string{"publish.pml", "PUBLISH_COUNT=3", "FAULT_COUNT=3"},
			[]string{"clone.pml", "RECONCILE_COUNT=4", "RESTART_COUNT=2"},
			[]string{"rejoin.pml", "CAMPAIGN_COUNT=4"},
			[]string{"rejoin.pml", "REPLICA_COUNT=5", "CAMPAIGN_COUNT=2"},
			[]string{"bundle.pml", "WRITER_COUNT=2"},
			append([]string{"bundle.pml"}, bundleRestore...),
			[]string{"stage.pml", "RECOVERY_COUNT=2"},
			[]string{"stage.pml", "SERVER_COUNT=3", "DISK_LOSS_COUNT=2", "RECOVERY_COUNT=0"},
			[]string{"stage.pml", "FLUSH_COUNT=2", "RECOVERY_COUNT=0"},
			[]string{"stage.pml", "SERVER_COUNT=3", "CHECKPOINT_COUNT=1", "DISK_LOSS_COUNT=1", "REMOVAL_COUNT=1"},
			[]string{"stage.pml", "SERVER_COUNT=5", "CHECKPOINT_COUNT=1", "DISK_LOSS_COUNT=2", "RECOVERY_COUNT=0"})
	}
	for _, check := range checks {
		t.Run(strings.Join(check, ","), func(t *testing.T) {
			t.Parallel()
			report := runVerifier(t, check[0], "-O1", check[1:])
			if !strings.Contains(report, "errors: 0") || strings.Contains(report, "Search not completed") ||
				strings.Contains(report, "too small") {
				t.Fatalf("the search found an error or was incomplete:\n%s", report)
			}
			t.Log(statePattern.FindString(report))
		})
	}
}

func TestMutantsFail(t *testing.T) {
	t.Parallel()
	for _, model := range models {
		source, err := os.ReadFile(model)
		if err != nil {
			t.Fatal(err)
		}
		var mutants []string
		for _, match := range macroPattern.FindAllStringSubmatch(string(source), -1) {
			if !boundPattern.MatchString(match[1]) && !slices.Contains(mutants, match[1]) {
				mutants = append(mutants, match[1])
			}
		}
		if len(mutants) == 0 {
			t.Fatalf("%s has no mutant", model)
		}
		for _, mutant := range mutants {
			t.Run(model+","+mutant, func(t *testing.T) {
				t.Parallel()
				// These searches end early, so compiling dominates.
				report := runVerifier(t, model, "-O0", append([]string{mutant}, mutantBounds[mutant]...))
				if !strings.Contains(report, "assertion violated") {
					t.Fatalf("the mutant violates no assertion:\n%s", report)
				}
			})
		}
	}
}
