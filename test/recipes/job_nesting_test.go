package recipes_test

import (
	"testing"

	"github.com/stretchr/testify/require"
)

// A job of a checkpoint that `run` saved has its fork at a path in the daemon's mount directory.
func TestMountsOfAJobDoNotLeadToItsOwnFork(t *testing.T) {
	f, _ := newSharedFixture(t)
	defer f.runScript(removeSharedScript)
	mountDirectory := f.runScript(`path=$(tine fork main --name first --json | jq -r .path); tine unmount first >&2
		directory=$(dirname $path); mount --bind $directory $directory; mount --make-shared $directory
		echo $directory`)
	defer f.runScript("umount --lazy " + mountDirectory)

	require.Equal(t, "saved", f.runScript(`tine run main --name build -- sh -c 'echo saved >output'
		tine run build --rm -- sh -ec 'echo edited >output
			cat $(tine mount build@1 --read-only --json | jq -r .path)/output; tine unmount build >&2'`))

	f.runScript(`tine run build --name outer -- sh -ec 'tine delete build
		tine run main --name build -- sh -c "echo inner >output"'`)
	require.Equal(t, "inner", f.readSavedFile("build", "output"))
	require.Equal(t, "saved", f.readSavedFile("outer", "output"))

	require.Equal(t, "original", f.runScript(`cd shared
		setpriv --reuid 4242 --regid 4242 --clear-groups tine run build --rm -- tine run main --rm -- cat src/file`))

	require.Contains(t, f.runScript(`tine run main --rm --at `+mountDirectory+` -- sh -c '! tine fork main 2>&1'`),
		"which covers the mount directory")
}
