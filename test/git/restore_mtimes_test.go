package git_test

import "testing"

func TestOnlyTrackedFilesAreRestoredBeyondTheLimitOfCopies(t *testing.T) {
	t.Parallel()
	newImportedFixture(t).runCommits(`
		tine fork main built --name built; echo stale >built/output.bin; tine checkpoint built
		push 'head -c 20M /dev/zero >large'; tine advance built main
		tine fork built job --name job --max-bytes 16MiB
		echo edit >job/d1/f1; tine restore job job@0; expect 1.1 "$(cat job/d1/f1)"
		echo rebuilt >job/output.bin; expect_error limit_exceeded output.bin restore job job@0
		expect rebuilt "$(cat job/output.bin)"; tine restore job job@0 --mtimes=stored
		test job/large -nt job/output.bin; expect '?? output.bin' "$(git -C job status -s)"`)
}

func TestRestoreFindsTheNewerFilesOfALargeImport(t *testing.T) {
	t.Parallel()
	runWithCluster(t, func(f fixture) {
		// The first listing ends within "many", so only the search by the directories' mtimes reaches "tree".
		f.run(`
			push() { git -C author add -A; git -C author commit -q -m next; git -C author push -q; }
			mkdir -p author/many author/tree/old author/tree/a/b author/tree/edited
			seq -f author/many/%g 5100 | xargs touch; echo 1 >author/tree/old/file; echo 1 >author/tree/edited/old; push
			echo 2 >author/d1/f1; push; echo 3 >author/tree/a/b/newer; push; echo 4 >author/d2/f1; push
			tine fork main job --name job; cd job; echo 5 >tree/edited/own; tine checkpoint
			original=$(stat -c %y tree/old/file tree/edited/old)
			echo edit >d1/f1; tine restore @1
			test tree/a/b/newer -nt d1/f1; test d2/f1 -nt tree/a/b/newer; test tree/edited/own -nt d2/f1
			expect "$original" "$(stat -c %y tree/old/file tree/edited/old)"`)
	})
}
