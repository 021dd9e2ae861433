package git_test

import (
	"testing"

	"github.com/nuvola-labs/tine/internal/dev/devcluster"
)

func TestForkSeesEditsAfterGitRanWithManyVolumes(t *testing.T) {
	t.Parallel()
	runWithCluster(t, func(f fixture) {
		f.run(`tine fork main job --name job; cd job; git status -s
			unshare --mount sh -ec 'for index in $(seq 40); do volume=d3/packages/$index/node_modules
				mkdir -p $volume; mount -t tmpfs tmpfs $volume; done; git status -s; git status -s'
			echo saved >>d1/f1; tine checkpoint; tine fork job ../next; cd ../next; echo unsaved >>d2/f1
			expect "$(printf ' M d1/f1\n M d2/f1')" "$(git status -s)"`)
	})
}

func TestAdvanceHidesNoExcludedEdit(t *testing.T) {
	t.Parallel()
	runWithCluster(t, func(f fixture) {
		// git reads a file that is as new as its index in any case, so the edit gets an earlier mtime.
		f.runCommits(`tine fork main job --name job --exclude d1/
			echo edit >>job/d1/f1; touch -d '1 hour ago' job/d1/f1
			push 'echo upstream >>d2/f1'; tine advance job main
			expect ' M d1/f1' "$(git -C job status -s)"`)
	})
}

func TestAdvanceHidesNoConcurrentEdit(t *testing.T) {
	t.Parallel()
	runWithCluster(t, func(f fixture) {
		f.runCommits("step=" + f.cluster.ListNodes(devcluster.RoleHost)[0].Directory + `/restore-after-intent
			tine fork main job --name job; wait_until "test $(stat -c %Y job/d1/f1) -lt \$((\$(date +%s) - 1))"
			push 'echo upstream >>d9/f1'; touch $step.pause
			tine advance job main & wait_until "test -e $step.reached"
			(cd job; echo edit >>d1/f1; touch -r d1/f2 d1/f1; cp -p d2/f2 d2/f1; mv d3 swap; mv d4 d3; mv swap d4)
			rm $step.pause; wait $!; tine fork job next
			for directory in job next; do
				expect 22 "$(git -C $directory -c core.fsmonitor=false status -s | grep -c '^ M')"; done`)
	})
}
