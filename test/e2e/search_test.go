package e2e

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/nuvola-labs/tine/internal/dev/devcluster"
)

const searchedTreeScript = `mkdir -p src/deep moved/below plain closed
	for number in {1..40}; do echo "filler $number" > plain/$number; done
	for path in src/a.go src/deep/b.go moved/below/c.go src/.hidden deleted; do echo needle > $path; done
	echo other | tee src/edited src/linked closed/file > src/unreadable
	ln src/linked plain/alias; chmod 200 src/unreadable`

// requireSameSearch compares `tine rg ARGUMENTS` with ripgrep, and checks the line that TINE_RG_DEBUG adds.
func (h host) requireSameSearch(directory, arguments, report string) {
	h.Helper()
	run := func(program string) string {
		return h.runScript(directory, fmt.Sprintf(
			"status=0; %s --sort path %s 2>&1 || status=$?; echo status $status", program, arguments))
	}
	require.Equal(h, "tine: "+report+"\n"+run("rg"), run("TINE_RG_DEBUG=1 tine rg"), arguments)
}

func formatPruning(fileCount, directoryCount int) string {
	return fmt.Sprintf("the index leaves %d files and %d whole directories", fileCount, directoryCount)
}

func TestIndexedSearchEqualsRipgrep(t *testing.T) {
	t.Parallel()
	h := startHost(t, devcluster.Options{ServerCount: 1})
	h.importScript("main", searchedTreeScript)
	socket := h.newDirectory() + "/socket"
	path := h.runTine("fork", "main", "--name", "job", "--owner", jobOwner, "--control-socket", socket,
		"--exclude", "excluded").Path
	job := h.asUser(jobUser).withSocket(socket)
	job.requireSameSearch(path, "needle", "searching everything: this host has no search index for the mount yet")
	require.Regexp(t, `main@1 +50 `, h.runScript("/", "tine index main"))

	job.requireSameSearch(path, "needle", formatPruning(6, 0))
	job.requireSameSearch(path+"/src", "-i NEEDLE deep $PWD/deep", formatPruning(1, 0))
	job.requireSameSearch(path, "--files -g '*.go'", formatPruning(4, 0))
	job.requireSameSearch(path+"/plain", "absent", formatPruning(0, 0))
	require.Contains(t, job.runScript(path, "TINE_RG_DEBUG=1 tine rg --json -q needle moved 2>&1"), "everything")
	job.requireSameSearch(path, "-v needle", "searching everything: flag -v is not supported")

	job.runScript(path, `echo needle > src/edited; rm deleted; mv moved src/renamed; chmod 0 closed
		mkdir excluded many; echo needle | tee excluded/file many/{1..300} > /dev/null`)
	job.requireSameSearch(path, "needle", formatPruning(8, 3))
	job.requireSameSearch(path+"/src/renamed/below", "needle",
		`searching everything: directory "src/renamed" has been moved, or is not readable`)
	job.runScript(path, "chmod 755 closed; echo needle >> src/linked")
	job.requireSameSearch(path, "needle plain", formatPruning(1, 0))
	job.runTine("restore", "@start")
	require.Equal(t, job.runScript(path, "rg --sort path needle 2>&1 || true"),
		job.runScript(path, "tine rg --sort path needle 2>&1 || true"))

	// A bind mount shows a part of the mount, and a submount is not in the index.
	linkDirectory := h.newDirectory()
	require.Equal(t, "tine: "+formatPruning(1, 0)+"\nb.go\n", h.runScript(linkDirectory, `ln -s $(command -v tine) rg
		mkdir bound; export PATH=$PWD:$PATH TINE_RG_DEBUG=1
		unshare --mount bash -ec 'mount --bind `+path+`/src/deep bound; cd bound; rg -l needle' 2>&1`))
	require.Equal(t, "plain/file\n", h.runScript(path, `unshare --mount bash -ec '
		mount -t tmpfs none plain; echo submount > plain/file; tine rg -l submount'`))
	require.Equal(t, "covered\n", h.runScript(h.newDirectory(), `echo needle > covered
		unshare --mount bash -ec 'mount --no-canonicalize --bind `+path+` $PWD; tine rg -l needle'`))

	other := h.runTine("fork", "main", "--name", "other", "--owner", jobOwner)
	job.requireSameSearch(other.Path, "needle",
		fmt.Sprintf(`searching everything: this socket reaches only workspace "job", not %q`, other.MountID))
	job.requireError("permission_denied", "", "index")
	require.NotContains(t, h.runScript("/", "tine index --delete; tine index"), "main@1")
}

func TestAgentSearchesThroughMCP(t *testing.T) {
	t.Parallel()
	h := startHost(t, devcluster.Options{ServerCount: 1})
	h.importScript("main", searchedTreeScript+
		"; chmod 644 src/unreadable; seq -f 'line %g' 900 > long; ln -s / outside")
	h.runTine("index", "main")
	socket := h.newDirectory() + "/socket"
	path := h.runTine("fork", "main", "--name", "job", "--owner", jobOwner, "--control-socket", socket).Path
	job := h.asUser(jobUser).withSocket(socket)
	job.runScript(path, "echo '-an unsaved NEEDLE' > src/edited")
	session := job.startMCP(t, "/", "--max-bytes", "1KiB")

	found := session.callTool("search", toolArguments{"pattern": `-an \w+ needle`, "ignore_case": true})
	require.JSONEq(t, `{"indexed": true, "truncated": false}`, found.blocks[0])
	require.Equal(t, "src/edited:1:-an unsaved NEEDLE\n", found.blocks[1])
	found = session.callTool("search", toolArguments{"globs": []string{"*.go"}, "paths": []string{"moved"}})
	require.Equal(t, "moved/below/c.go\n", found.blocks[1])
	require.Len(t, session.callTool("search", toolArguments{"pattern": "absent"}).blocks, 1)
	found = session.callTool("search", toolArguments{"pattern": "line"})
	require.JSONEq(t, `{"indexed": true, "truncated": true}`, found.blocks[0])
	require.LessOrEqual(t, len(found.blocks[0])+len(found.blocks[1]), 1024)
	job.runScript(path, "echo '[secret' > .target; ln -s .target .ignore")
	for _, paths := range [][]string{{}, {"src"}} {
		found = session.callTool("search", toolArguments{"pattern": "needle", "paths": paths})
		require.NotContains(t, found.blocks[0], "secret")
	}

	session.requireToolError("invalid_argument", "regex", "search", toolArguments{"pattern": "("})
	for _, outside := range []string{"..", "/etc", "outside/etc"} {
		session.requireToolError("invalid_argument", outside, "search", toolArguments{"paths": []string{outside}})
	}
	session.requireToolError("not_found", "absent", "search", toolArguments{"paths": []string{"absent"}})
}
