package e2e

import (
	"fmt"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/nuvola-labs/tine/internal/dev/devcluster"
)

// toolCase runs setup before the import, and then each step. expected is the output of all steps on ext4.
// $OUT is a directory outside the tree.
type toolCase struct {
	setup    string
	steps    []string
	expected string
}

func listToolCases() map[string]toolCase {
	const build = `for directory in build "$OUT"; do ninja -C $directory >/dev/null; $directory/program; done; `
	const install = `pnpm install --dir app --offline --silent --store-dir "$PWD/store"; `
	const runDependency = `node -p 'require("./app/node_modules/dependency")'; `
	return map[string]toolCase{
		"cmake-and-ninja": {
			setup: `printf '%s\n' 'cmake_minimum_required(VERSION 3.10)' 'project(p C)' \
					'add_executable(program main.c)' > CMakeLists.txt
				echo '#define VALUE 1' > value.h
				printf '%s\n' '#include <stdio.h>' '#include "value.h"' \
					'int main(void) { printf("%d\n", VALUE); }' > main.c
				cmake -G Ninja -B build; cmake -G Ninja -B "$OUT"`,
			steps: []string{
				build, `edit value.h '#define VALUE 2'`, build + `edit value.h '#define VALUE 3'`, build,
			},
			expected: "1\n1\n2\n2\n3\n3\n",
		},
		"pnpm": {
			setup: `mkdir app dependency; echo 'module.exports = "old"' > dependency/index.js
				echo '{"name": "dependency", "version": "1.0.0"}' > dependency/package.json
				echo '{"dependencies": {"dependency": "file:../dependency"}}' > app/package.json`,
			steps: []string{
				install + runDependency,
				`echo 'module.exports = "new"' > dependency/index.js; ` + runDependency,
				runDependency + "rm -r app/node_modules",
			},
			expected: "old\nnew\nnew\n",
		},
		"tar-and-rsync": {
			setup: `mkdir tree; for name in a b c; do echo $name > tree/$name; ln tree/$name tree/$name.link; done`,
			steps: []string{
				`mkdir unpacked; tar -c tree | tar -x -C unpacked; rsync -aH tree/ copy/; echo more >> tree/a`,
				`echo x >> unpacked/tree/b; echo y >> copy/c; cat tree/a.link unpacked/tree/*.link copy/*.link | xargs`,
			},
			expected: "a more a b x c a b c y\n",
		},
	}
}

func TestRealToolsAgreeWithExt4(t *testing.T) {
	t.Parallel()
	first := startHost(t, devcluster.Options{ServerCount: 1})
	// Each transition runs before a step, in the tree. following is that step and the next.
	transitions := map[string]string{
		"ext4": "",
		"fork": `name=$(tine status --json | jq -r .workspace); path=$PWD; cd /
			tine unmount "$name" --checkpoint; tine fork "$name" "$path"`,
		"restore":         "save; following; roll_back",
		"restore-remount": "save; following; roll_back; remount",
	}
	for name, test := range listToolCases() {
		for transitionName, transition := range transitions {
			t.Run(name+"/"+transitionName, func(t *testing.T) {
				t.Parallel()
				h := first.withTest(t)
				path := h.newDirectory()
				prefix := fmt.Sprintf("SCRATCH=%s; OUT=$SCRATCH/out; export HOME=$SCRATCH\n", h.newDirectory()) +
					buildFunctions + mountFunctions + remountFunction
				h.runScript(path, prefix+test.setup)
				if transition != "" {
					h.runTine("import", path, name+"-"+transitionName)
					h.runScript(path, "find . -mindepth 1 -delete")
					h.runTine("fork", name+"-"+transitionName, path)
				}
				var output strings.Builder
				for index, step := range test.steps {
					following := strings.Join(test.steps[index:min(index+2, len(test.steps))], "\n")
					h.runScript(path, prefix+"following() { "+following+"\n}\n"+transition)
					output.WriteString(h.runScript(path, prefix+step))
				}
				require.Equal(t, test.expected, output.String())
			})
		}
	}
}
