package recipes_test

import (
	"testing"

	"github.com/nuvola-labs/tine/internal/dev/knownbug"
)

func TestDaemonWithASocketInASharedDirectoryServesOnlyItsOwnTree(t *testing.T) {
	t.Parallel()
	if knownbug.ExpectFailure(t, "daemon-in-shared-path-serves-job", "the checkout got the output") {
		return
	}
	newStandInFixture(t).runAsEachUser("user\njob", "", buildFunction+`
		mkdir -p checkout/src home/work; export KIND=socket
		(cd checkout; TMPDIR=~/work build user; rm output)
		tine run main --rm --at checkout -- bash -c 'TMPDIR=~/work build job; true'
		test ! -e checkout/output || { echo "the checkout got" the output >&2; exit 1; }`)
}

func TestFileThatAJobMovesIntoAHiddenDirectoryStaysInItsHome(t *testing.T) {
	t.Parallel()
	if knownbug.ExpectFailure(t, "move-to-hidden-directory-is-discarded", "the home has no copy") {
		return
	}
	newStandInFixture(t).runAsEachUser("data", "", `mkdir home/{downloads,.local}; echo data >home/downloads/tool
		tine run main --rm --at checkout -- mv ~/downloads/tool ~/.local
		find home -name tool -exec cat {} + | grep data || { echo "the home has" no copy >&2; exit 1; }`)
}

func TestJobCanRemoveADirectoryOfItsHome(t *testing.T) {
	t.Parallel()
	if knownbug.ExpectFailure(t, "job-cannot-remove-home-directory", "Device or resource busy") {
		return
	}
	newStandInFixture(t).runAsEachUser("", "", `mkdir home/build
		tine run main --rm --at checkout -- rm -r ~/build; ls home`)
}
