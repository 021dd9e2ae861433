package git_test

import "testing"

// importOldLayoutScript imports the workspace "old", whose .git has the configuration and the hook of release 0.3.0.
const importOldLayoutScript = `
	tine export main exported; cp $ROOT/test/git/testdata/fsmonitor-0.3.0 exported/.git/tine-fsmonitor
	sed -i '1,2d; s/^\[remote /[include]\n\tpath = tine-config\n&/' exported/.git/config
	sed -i '/^\[includeIf/,$d' exported/.git/tine-config; tine import exported old
`

func TestSettingOfTheJobOverridesEachDefault(t *testing.T) {
	t.Parallel()
	runWithCluster(t, func(f fixture) {
		f.run(importOldLayoutScript + `
			export GIT_CONFIG_GLOBAL=$PWD/global GIT_CONFIG_SYSTEM=$PWD/system; unset GIT_CONFIG_NOSYSTEM
			tine fork main new; tine fork old old
			for directory in new old; do cd $directory
				defaults=$(git config --list); count=0
				for scope in --local --global --system; do
					for setting in core.fsmonitor=false core.fsmonitorHookVersion=1 core.untrackedCache=false \
						index.threads=1 index.recordEndOfIndexEntries=false index.recordOffsetTable=false \
						gc.auto=100 maintenance.auto=true; do
						git config $scope ${setting%=*} ${setting#*=}
						expect ${setting#*=} "$(git config ${setting%=*})"
						git status; count=$((count + 1)); echo $count >>d1/f1; touch d2/new
						expect 'M d1/f1 ?? d2/new' "$(git status -s | xargs)"
						git config $scope --unset ${setting%=*}; git checkout -q d1; rm d2/new
						expect '' "$(git status -s)"
					done
				done
				expect "$defaults" "$(git config --list)"; git status; git status; expect 0 $(count_examined .); cd ..
			done`)
	})
}

func TestSettingOfTheJobWinsBesideAGitWithoutIt(t *testing.T) {
	t.Parallel()
	runWithCluster(t, func(f fixture) {
		f.run(`tine fork main job --name job; git config -f global gc.auto 77; cd job
			timeout 60 sh -c 'until test $(GIT_CONFIG_GLOBAL=$PWD/../global git config gc.auto) = 77; do :; done'
			while test ! -e ../done; do git config gc.auto >/dev/null || true; done &
			values=$(for _ in $(seq 150); do GIT_CONFIG_GLOBAL=$PWD/../global git config gc.auto; done | sort -u)
			touch ../done; wait
			expect 77 "$values"; expect 0 $(git config gc.auto)`)
	})
}

func TestIncludeOfTheJobKeepsTheDefaults(t *testing.T) {
	t.Parallel()
	runWithCluster(t, func(f fixture) {
		f.run(`tine fork main job --name job; cd job
			git config -f ../team gc.auto 7; git config include.path ../../team
			expect 7 $(git config gc.auto); expect 0 $(count_examined .)
			tine checkpoint; git config -f ../global maintenance.auto false
			GIT_CONFIG_GLOBAL=$PWD/../global git log; cd ..; tine unmount job`)
	})
}
