package recipes_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/nuvola-labs/tine/internal/dev/devcluster"
)

// projectScript commits a C program that prints the sum of eight modules and of a header's constant.
const projectScript = `
	git init -q -b main origin; cd origin; printf '*.o\n*.d\nsum\n' > .gitignore
	printf 'sum: $(patsubst %%.c,%%.o,$(wildcard *.c))\n\t@cc -o $@ $^\n' > Makefile
	printf '%%.o: %%.c\n\t@echo $<; cc -MMD -c $<\n' >> Makefile
	printf 'test: sum\n\t@./sum\n-include *.d\n' >> Makefile
	for index in {1..8}; do echo "int get$index(void) { return 1; }" > m$index.c; done
	echo '#define OFFSET 0' > offset.h
	{ printf '#include <stdio.h>\n#include "offset.h"\n'; printf 'int get%d(void);\n' {1..8}
		echo "int main(void) { printf(\"%d\\n\", OFFSET $(printf '+ get%d() ' {1..8})); }"; } > main.c
	git add .; git commit -qm First; cd ..
`

func TestFollowerBuilderAndPullRequestJobs(t *testing.T) {
	t.Parallel()
	f := newFixture(t, devcluster.Options{ServerCount: 1, HostCount: 2})
	require.Equal(t, `trunk: 18
on the head: m2.c 118
on an old commit: m3.c 1008
inner commit: main.c 10018
overtaken commit: main.c 10018
after the merge: 10118
compiled by the builder: m1.c m2.c m3.c m4.c m5.c m6.c m7.c m8.c main.c m1.c m2.c main.c`, f.runScript(projectScript+`
		tine delete main >&2
		commit() { sed -i "$1" origin/$2; git -C origin commit -qam "Edit $2"; git -C origin rev-parse HEAD; }
		propose() { git -C origin switch -q --detach $2; commit "$3" $4; git -C origin update-ref refs/pull/$1/head HEAD
			git -C origin switch -q main; }
		is_built() { tine log built --json | jq -e ".checkpoints[0].message == \"build of $1\"" >&2; }
		run_job() { echo $1: $(TINE_SOCKET=`+f.ListNodes(devcluster.RoleHost)[1].Socket+` \
			$ROOT/examples/pull-request-job.sh $2 make test); }

		tine follow origin main --also 'refs/pull/*/head' --interval 50ms --mirror mirror >&2 & follower=$!
		$ROOT/examples/builder.sh $PWD/builder make > builder.log & builder=$!
		trap 'kill $follower $builder' EXIT
		first=$(git -C origin rev-parse HEAD); wait_until is_built $first
		second=$(commit 's/1;/11;/' m1.c); wait_until is_built $second
		run_job trunk $second
		proposal=$(propose 1 $second 's/1;/101;/' m2.c); run_job 'on the head' $proposal
		run_job 'on an old commit' $(propose 2 $first 's/1;/1001;/' m3.c)

		kill -STOP $follower
		inner=$(commit 's/0/10000/' offset.h); git -C origin merge -q --no-edit $proposal
		kill -CONT $follower
		run_job 'inner commit' $inner
		merged=$(git -C origin rev-parse HEAD); wait_until is_built $merged
		run_job 'overtaken commit' $inner
		run_job 'after the merge' $merged
		echo compiled by the builder: $(grep '\.c$' builder.log)`))
	require.Equal(t, "built", f.listWorkspaces("--local"))
}
