package e2e

import (
	"fmt"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/nuvola-labs/tine/internal/dev/devcluster"
)

const (
	// makeProject builds $OUT/program, which prints the values of a.c, of b.c, and of a header generated from VALUE.
	makeProject = `printf '%s\n' '$(OUT)/program: $(OUT)/a.o $(OUT)/b.o $(OUT)/main.o; gcc -o $@ $^' \
			'$(OUT)/%.o: %.c; mkdir -p $(OUT); gcc -c -o $@ $<' '$(OUT)/main.o: value.h' \
			'value.h: VALUE; echo "#define VALUE $$(cat VALUE)" > $@' > Makefile
		echo 'int a = 1;' > a.c; echo 'int b = 1;' > b.c; echo 1 > VALUE
		printf '%s\n' '#include <stdio.h>' '#include "value.h"' 'extern int a, b;' \
			'int main(void) { printf("%d %d %d\n", a, b, VALUE); }' > main.c
		`
	// buildFunctions has edit, which waits until its write is newer than the last build for a coarse clock too.
	buildFunctions = `edit() { touch "$SCRATCH/now"
			until echo "$2" > "$1" && [ "$1" -nt "$SCRATCH/now" ]; do :; done; }
		build() { make -s OUT="$OUT"; "$OUT/program"; }
		`
	// In the control, a rollback copies the saved tree back and deletes every output, so the next build is a clean one.
	controlFunctions = `save() { rm -rf "$SCRATCH/saved"; cp -a . "$SCRATCH/saved"; }
		roll_back() { find . -mindepth 1 -delete; cp -a "$SCRATCH/saved/." .; rm -rf "$OUT" value.h __pycache__; }
		`
	mountFunctions = `save() { saved=$(tine checkpoint --json | jq -r .digest); }
		roll_back() {
			test "$(tine restore "$saved" --json | jq -r .digest)" = "$saved"
			test "$(tine status --json | jq '.changes | length')" = 0
		}
		`
	remountFunction = `remount() { local path=$PWD name=$(tine status --json | jq -r .workspace)
			cd /; tine unmount "$name" --discard-excluded; tine mount "$name" "$path"; cd "$path"; } >/dev/null 2>&1
		`
)

// buildCase runs setup before the import, and script in a mount and in a plain directory.
type buildCase struct {
	output, setup, script, expected string
	forkArguments                   []string
}

func listBuildCases() map[string]buildCase {
	const abandonEdit = `build; save; edit a.c 'int a = 2;'; build; roll_back; build`
	const staleOutput = `build; edit a.c 'int a = 2;'; save; build; roll_back; build`
	const staleProgram = `build; edit a.c 'int a = 2;'; make -s OUT=build build/a.o; edit marker 1
		mkdir logs; (cd logs; seq 600 | xargs touch); `
	const symlinkProject = `echo '$(OUT): a.h; cp $< $@' > Makefile; ln -s release current; ln -s current/a.h a.h
		for name in release debug; do mkdir $name; echo $name > $name/a.h; done; touch -d yesterday */a.h`
	const abandonSymlink = "make -s OUT=$OUT; cat $OUT; roll_back; make -s OUT=$OUT; cat $OUT"
	excludeBuild := []string{"--exclude", "build/"}
	return map[string]buildCase{
		"excluded outputs": {"build", makeProject, abandonEdit, "1 1 1\n2 1 1\n1 1 1\n", excludeBuild},
		"outside outputs":  {"$SCRATCH/build", makeProject, abandonEdit, "1 1 1\n2 1 1\n1 1 1\n", nil},
		"outside outputs of an edit that was undone": {
			"$SCRATCH/build",
			makeProject,
			`build; save; edit a.c 'int a = 2;'; build; edit a.c 'int a = 1;'; roll_back; build`,
			"1 1 1\n2 1 1\n1 1 1\n",
			nil,
		},
		"outside outputs of a deleted directory": {"$SCRATCH/build", "mkdir sub; cd sub; " + makeProject,
			`(cd sub; build); save; edit sub/a.c 'int a = 2;'; (cd sub; build); rm -r sub; roll_back; (cd sub; build)`,
			"1 1 1\n2 1 1\n1 1 1\n", nil},
		"outside outputs of a large directory that was renamed": {
			"$SCRATCH/build",
			"mkdir -p sub/data; cd sub; (cd data; seq 2100 | xargs touch); " + makeProject,
			`save; mv sub kept; mkdir sub; cp kept/*.c kept/Makefile kept/VALUE sub; edit sub/a.c 'int a = 2;'
			(cd sub; build); rm -r sub; roll_back; (cd sub; build)`,
			"2 1 1\n1 1 1\n",
			nil,
		},
		"stale outputs": {"build", makeProject, staleOutput, "1 1 1\n2 1 1\n2 1 1\n", nil},
		"stale outputs of a file that is edited again": {
			"build",
			makeProject,
			`build; edit a.c 'int a = 2;'; save; edit a.c 'int a = 3;'; build; roll_back; build`,
			"1 1 1\n3 1 1\n2 1 1\n",
			nil,
		},
		"stale outputs in the base": {"build", makeProject + `build; edit a.c 'int a = 2;'`,
			"save; build; roll_back; build", "2 1 1\n2 1 1\n", nil},
		"stale generated source": {"build", makeProject,
			"build; edit VALUE 2; save; build; roll_back; build", "1 1 1\n1 1 2\n1 1 2\n", excludeBuild},
		"stale program": {
			"build",
			makeProject,
			`build; edit a.c 'int a = 2;'; make -s OUT=build build/a.o; save; build; roll_back; build`,
			"1 1 1\n2 1 1\n2 1 1\n",
			nil,
		},
		"stale program and many newer files": {"build", makeProject,
			staleProgram + "save; build; roll_back; build", "1 1 1\n2 1 1\n2 1 1\n", nil},
		"stale program and many newer files in the base": {"build", makeProject + staleProgram,
			"save; build; roll_back; build", "2 1 1\n2 1 1\n", nil},
		"stale program beside its project": {"$PWD/out", "mkdir src; cd src; " + makeProject,
			`(cd src; build; edit a.c 'int a = 2;'; make -s OUT="$OUT" "$OUT/a.o")
			save; (cd src; build); roll_back; (cd src; build)`, "1 1 1\n2 1 1\n2 1 1\n", nil},
		"stale outputs that were deleted": {"build", makeProject + `build; edit a.c 'int a = 2;'`,
			"save; rm -r build; roll_back; build", "2 1 1\n", nil},
		"stale output of a sibling directory": {"app/out",
			`mkdir app lib; echo 'out: ../lib/a.h; cp $< $@' > app/Makefile; echo 1 > lib/a.h; make -sC app`,
			"edit lib/a.h 2; save; make -sC app; roll_back; make -sC app; cat app/out", "2\n", nil},
		"stale output of a generator": {"a.h", `echo 'a.h: a.py; cp $< $@' > Makefile; echo 1 > a.py; make -s`,
			"edit a.py 2; save; make -s; roll_back; make -s; cat a.h", "2\n", nil},
		"outside output of a symlink": {"$SCRATCH/out", symlinkProject,
			"save; edit debug/a.h debug; ln -sf debug/a.h a.h; " + abandonSymlink, "debug\nrelease\n", nil},
		"outside output of a symlinked directory": {"$SCRATCH/out", symlinkProject,
			"save; ln -sfn debug current; " + abandonSymlink, "debug\nrelease\n", nil},
		"bytecode of the same second": {"build", "echo 'print(1)' > module.py; touch -d yesterday module.py",
			`run() { env -u PYTHONDONTWRITEBYTECODE python3 -c 'import module'; }
			save; second=$(date +%s); until [ $(date +%s) != $second ]; do sleep 0.01; done
			edit module.py 'print(2)'; run; roll_back; run`,
			"2\n1\n", []string{"--exclude", "__pycache__/"}},
	}
}

func (h host) runBuildScript(directory, output, script string) string {
	h.Helper()
	return h.runScript(
		directory,
		fmt.Sprintf("SCRATCH=%s; OUT=%s\n%s%s", h.newDirectory(), output, buildFunctions, script),
	)
}

func TestNoBuildIsStaleAfterARestore(t *testing.T) {
	t.Parallel()
	first := startHost(t, devcluster.Options{ServerCount: 1})
	for name, test := range listBuildCases() {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			h := first.withTest(t)
			control := h.newDirectory()
			h.runBuildScript(control, test.output, test.setup)
			workspace := strings.ReplaceAll(name, " ", "-")
			h.runTine("import", control, workspace)
			path := h.runTine(append([]string{"fork", workspace}, test.forkArguments...)...).Path
			require.Equal(t, test.expected, h.runBuildScript(control, test.output, controlFunctions+test.script))
			require.Equal(t, test.expected, h.runBuildScript(path, test.output, mountFunctions+test.script))
			path = h.runTine(append([]string{"fork", workspace}, test.forkArguments...)...).Path
			script := mountFunctions + remountFunction +
				strings.ReplaceAll(test.script, "roll_back", "roll_back; remount")
			require.Equal(t, test.expected, h.runBuildScript(path, test.output, script))
		})
	}

	t.Run("fresh outputs stay fresh", func(t *testing.T) {
		t.Parallel()
		h := first.withTest(t)
		h.importScript("fresh", makeProject)
		h.runBuildScript(h.runTine("fork", "fresh", "--name", "built").Path, "build", mountFunctions+`build; save
			edit a.c 'int a = 2;'; build; roll_back; make -q OUT=build
			edit b.c 'int b = 2;'; roll_back; make -q OUT=build
			rm -r build; roll_back; make -q OUT=build
			edit b.c 'int b = 3;'; test "$(build)" = '1 3 1'; save`)
		h.runScript(h.runTine("fork", "built").Path, "make -q OUT=build")
	})

	t.Run("only what a restored source affects is rebuilt", func(t *testing.T) {
		t.Parallel()
		h := first.withTest(t)
		// The sources share an mtime, as in a git import. A newer one could be the generator of a.c.
		h.importScript("minimal",
			makeProject+"make -s value.h; touch -d yesterday VALUE value.h; touch -r a.c b.c main.c")
		path := h.runTine("fork", "minimal", "--exclude", "build/").Path
		output := h.runBuildScript(path, "build", mountFunctions+`build; save; edit a.c 'int a = 2;'; build; roll_back
			make OUT=build | grep -o -- '-o [^ ]*'`)
		require.Equal(t, "1 1 1\n2 1 1\n-o build/a.o\n-o build/program\n", output)
	})
}
