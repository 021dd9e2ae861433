package e2e

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/nuvola-labs/tine/internal/dev/devcluster"
)

func TestUnsavedOwnersAndAttributesAreReported(t *testing.T) {
	t.Parallel()
	h := startHost(t, devcluster.Options{ServerCount: 1})
	require.Equal(t, `import:
import: owners ./top/file extended ./empty
import: owners ./top/file extended ./top/file
checkpoint:
status: owners ./top
checkpoint: owners ./top extended ./top/file
checkpoint:
unmount: extended ./top
import: FIFOs ./fifo
checkpoint: FIFOs ./top/fifo
checkpoint:
owners ./empty`, h.runScript(h.newDirectory(), `
		summarize() { sed -nE 's/^(tine: warning: )?([A-Za-z]+) [^"]*"([^"]*)".*/\2 \3/p'; }
		print_warnings() { echo $1: $(tine "$@" --json | jq -r '.warnings[]' | summarize); }
		mkdir -p source/top; echo data > source/top/file; touch source/empty; ln source/top/file source/link
		print_warnings import source main
		rm source/link; chown 4242 source/top/file; setfattr -n user.key source/empty
		print_warnings import source second
		setfattr -x user.key source/empty; setfattr -n user.key source/top/file
		print_warnings import source third

		cd "$(tine fork main --name job --exclude cache --json | jq -r .path)"
		echo edit >> link; mv top moved; mv moved top; rm link; touch cache; chown 4242 cache
		print_warnings checkpoint
		chgrp 4242 top; print_warnings status
		setfattr -n user.key top/file; print_warnings checkpoint
		chgrp 0 top; setfattr -x user.key top/file; print_warnings checkpoint
		setfattr -n user.key top; cd "$OLDPWD"; print_warnings unmount job --discard-excluded

		mkdir special; mkfifo special/fifo; print_warnings import special fourth
		tine fork main job --name fifo --exclude cache >/dev/null; mkfifo job/cache job/top/fifo
		print_warnings checkpoint fifo
		rm job/top/fifo job/empty; print_warnings checkpoint fifo
		tine run main -- chown 4242 empty 2>&1 | summarize | tr -d '\n'`))
}

func TestExtendedAttributeIsUnsavedAndOwnerIsNot(t *testing.T) {
	t.Parallel()
	h := startHost(t, devcluster.Options{ServerCount: 1})
	h.importScript("main", "echo data > result")
	h.runScript("", "tine run main -- chown "+jobOwner+" result")
	path := h.runTine("fork", "main", "--name", "job").Path
	h.runScript(path, "setfattr -n user.note -v value result; tine checkpoint")
	require.Equal(t, []change{{"result", "modified"}}, h.runTine("status", "job").ExcludedChanges)
	h.requireError("unsaved_changes", `"result"`, "unmount", "job")
	h.requireError("unsaved_changes", `"result"`, "unmount", "job", "--checkpoint")
	require.Equal(t, "value", h.runScript(path, "getfattr --only-values -n user.note result"))
	h.runTine("unmount", "job", "--discard-excluded")
}
