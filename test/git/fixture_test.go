// Package git_test uses stock git in forks on a real cluster, through the command line.
package git_test

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/nuvola-labs/tine/internal/dev/devcluster"
	"github.com/nuvola-labs/tine/internal/dev/devcluster/devclustertest"
	"github.com/nuvola-labs/tine/internal/git/gittest"
)

func TestMain(m *testing.M) { devclustertest.RunTests(m) }

// functions precede every script.
const functions = `
	on_host1() { TINE_SOCKET=$SOCKET1 "$@"; }
	expect() { [ "$1" = "$2" ] || { printf 'expected:\n%s\nactual:\n%s\n' "$1" "$2" >&2; exit 1; }; }
	# as_user runs a command as the user that --owner 4242:4242 names.
	as_user() { setpriv --reuid 4242 --regid 4242 --clear-groups "$@"; }
	# count_opened prints how many of setupScript's files a command opens.
	count_opened() { strace -f -e trace=open,openat "$@" 2>&1 >/dev/null | grep -c '"d[0-9]*/f[0-9]*"' || true; }
	# count_examined prints how many files and directories a git status in directory $1 examines.
	count_examined() {
		GIT_TRACE2_PERF=1 git -C "$1" status 2>&1 | grep -oE '(sum_lstat|opendir):[0-9]+' | { sum=none
			while IFS=: read -r _ count; do sum=$((${sum#none} + count)); done; echo $sum; }
	}
`

// setupScript imports a bare repository of 200 files in 21 directories, and lets its hook import every push.
const setupScript = `
	umask 022; git init -q --bare -b main origin.git; git clone -q origin.git author 2>/dev/null; cd author
	git checkout -q -b main
	for directory in $(seq 20); do mkdir d$directory
		for file in $(seq 10); do echo $directory.$file >d$directory/f$file; done; done
	echo '*.o' >.gitignore; git add -A; git commit -q -m first
	cat >../origin.git/hooks/post-receive <<-'HOOK'
		#!/bin/sh
		while read -r _ commit ref; do
			if [ "$ref" = refs/heads/main ]; then tine import --git . --rev "$commit" main; fi
		done
	HOOK
	chmod +x ../origin.git/hooks/post-receive; git push -q origin main
`

type fixture struct {
	*testing.T
	cluster *devclustertest.Cluster
	shell   gittest.Shell
}

func newFixture(t *testing.T, shell gittest.Shell) fixture {
	cluster := devclustertest.Start(t, devcluster.Options{
		HostArguments: []string{"--operator-group", "4242"},
		CustomizeNode: func(node *devcluster.Node) {
			node.Environment = append(node.Environment, "TINE_FAILPOINT_DIR="+node.Directory)
		},
	})
	hosts := cluster.ListNodes(devcluster.RoleHost)
	root, err := filepath.Abs("../..")
	require.NoError(t, err)
	shell.Environment = []string{
		"TINE_SOCKET=" + hosts[0].Socket, "SOCKET1=" + hosts[1].Socket, "CLUSTER=" + cluster.Directory(),
		"ROOT=" + root,
	}
	return fixture{t, cluster, shell}
}

func runWithCluster(t *testing.T, test func(f fixture)) {
	gittest.RunWithEachGit(t, func(t *testing.T, shell gittest.Shell) {
		f := newFixture(t, shell)
		f.run(setupScript)
		test(f)
	})
}

// requireAsInClone runs script in a new clone of origin.git and in a new fork of main, and expects one output of both.
func (f fixture) requireAsInClone(expected, script string) {
	f.Helper()
	for _, create := range []string{"git clone -q origin.git", "tine fork main"} {
		require.Equal(f, expected,
			f.run("directory=$(mktemp -d -p .)/checkout; "+create+" $directory >&2; cd $directory\n"+script), create)
	}
}

func (f fixture) run(script string) string {
	f.Helper()
	return f.shell.Run(
		f, f.cluster.ScratchDirectory, "PATH="+filepath.Dir(devclustertest.GetBinary())+":$PATH"+functions+script,
	)
}

// containerScript runs the file $2 as user 4242 in new mount, PID and network namespaces. Besides the system's
// programs, its root has only the mount $1, at /workspace. There is no tine binary and no daemon socket.
const containerScript = `
	root=$(mktemp -d -p .); mount -t tmpfs -o mode=755 tmpfs $root; cp "$2" $root/job
	mkdir $root/workspace $root/proc $root/old
	git_prefix=$(dirname "$(dirname "$(readlink -f "$(command -v git)")")")
	for directory in /bin /sbin /lib /lib64 /usr /etc /dev "$git_prefix"; do
		if [ -d "$directory" ]; then mkdir -p "$root$directory"; mount --rbind "$directory" "$root$directory"; fi
	done
	mount --bind "$1" $root/workspace; mount -t proc proc $root/proc; cd $root; pivot_root . old; umount -l /old
	cd /workspace
	exec setpriv --reuid 4242 --regid 4242 --clear-groups sh -e /job
`

func (f fixture) runInContainer(mountPath, script string) {
	f.Helper()
	for name, content := range map[string]string{"container": containerScript, "job": functions + script} {
		require.NoError(f, os.WriteFile(filepath.Join(f.cluster.ScratchDirectory, name), []byte(content), 0o644))
	}
	f.run("umask 022; unshare --mount --pid --net --fork sh -e container " + mountPath + " job")
}
