package recipes_test

import "testing"

// Each of the three jobs changes its own directory: the private one, one below that, and one on a tmpfs.
// The second conflicts as a whole.
func TestWriteBackDoesNotRestoreWhatTheHostHasRemoved(t *testing.T) {
	t.Parallel()
	const conflicts = "appended directory link opened rotated"
	const entries = "hard kept moved moved.1 new rotated.1"
	const expected = conflicts + "\n" + entries
	const expectedBelow = "deep\nkept moved rotated.1 source"
	newStandInFixture(t).runAsEachUser(expected+"\n"+expectedBelow+"\n"+expected,
		`mkdir memory; mount -t tmpfs -o mode=1777 test memory`, `
		for path in tmp tmp/deep memory; do
			export TMPDIR=$PWD/${path%/*}; root=$PWD/$path; mkdir -p $root
			(cd $root; mkdir directory; touch appended opened rotated kept moved source directory/old; ln -s kept link)
			rm -f changed continue
			tine run main --rm --at checkout --result-file result -- bash -ec 'cd $0
				: <>opened; echo job | tee -a appended rotated directory/new >new; touch -h link
				mv moved moved.1; touch moved; mv source new; ln kept hard
				touch $SCRATCH/changed; until [ -e $SCRATCH/continue ] || ((SECONDS > 120)); do sleep 0.05; done
			' $root &
			wait_until test -e changed
			(cd $root; rm -r appended opened link directory; mv rotated rotated.1)
			touch continue; wait $!
			kept=$(echo $root/{appended,rotated,opened,link,directory}.tine-*)
			[ $path != tmp/deep ] || kept=$(echo $root.tine-*/{appended,rotated,opened,link,directory})
			read -r appended rotated opened link directory <<<$kept
			for file in $appended $rotated $directory/new; do test $(cat $file) = job; done
			test -f $opened; test $(readlink $link) = kept
			jq -r '.conflict_paths[]' result | sed "s|$TMPDIR/||; s/[.]tine-.*//" | xargs
			ls $root | grep -v '[.]tine-' | xargs
		done`)
}

func TestWriteBackLeavesAFileThatTheHostHasOpenForWriting(t *testing.T) {
	t.Parallel()
	newStandInFixture(t).runAsEachUser("host\nhost\njob\ntmp/journal", "", `
		{ echo host; echo host >&3; exec sleep 600; } >tmp/database 3>tmp/journal & wait_until test -s tmp/journal
		tine run main --rm --at checkout --result-file result -- bash -ec 'cd $TMPDIR; echo job >database; rm journal'
		cat tmp/{database,journal} $(jq -r '.conflict_paths[]' result)
		jq -r '.discarded_paths[]' result | sed "s|$PWD/||"`)
}
