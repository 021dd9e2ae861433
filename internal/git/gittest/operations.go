package gittest

import (
	"fmt"
	"math/rand/v2"
	"os"
	"slices"
	"strconv"
	"testing"
)

// SourceScript commits 42 files in 14 directories to a new repository, with the conversions that many have.
const SourceScript = `
	for directory in a a/a a/b a/a/a b b/a b/b c c/a c/a/b d d/1 d/2; do
		mkdir $directory; for name in x y z; do echo $directory/$name >$directory/$name; done
	done
	echo '*.o' >.gitignore; echo generated >b/.gitignore; printf '* text=auto\nb/** eol=crlf\n' >.gitattributes
	git init -q -b main; git add -A 2>/dev/null; git commit -q -m first`

// operations are scripts over a path $p and the directories $d and $e. Any of them may fail, in both worktrees alike.
var operations = []string{
	`echo $n >>$p`, `echo $n >$p`, `echo $n >$p`, `rm -f $p`, `chmod +x $p`, `rm -rf $p; ln -s target$n $p`,
	`mkdir -p $d/a; echo $n >$d/a/new`,
	// Stock git compares ctimes in whole seconds, so it can miss this edit on any filesystem until the second has
	// changed.
	`test -f $p -a ! -L $p && cp -p $p ../saved &&
		until touch ../clock; [ $(stat -c %Z ../clock) != $(stat -c %Z $p) ]; do /bin/sleep 0.05; done &&
		tr a-y b-z <../saved >$p && touch -r ../saved $p`,
	`rm -rf $d`, `mv -T $d $e`, `mv -T $d $e`, `mv -T $d swap && mv -T $e $d; mv -T swap $e`, `rm -rf $d; echo $n >$d`,
	`echo new >$d/.gitignore`, `rm -f $d/.gitignore`, `echo $n >$p; git add $p; rm $p`,
	`echo $n >$d/new; git status; rm $d/new`,
	`git add $p`, `git add -A`, `git rm -q --cached $p`, `git commit -q -m $n`, `git commit -q -a -m $n`,
	`git commit -q -m $n $p`,
	`git stash -q`, `git stash -q -u`, `git stash pop -q`, `git reset -q`, `git reset -q --hard`,
	`git reset -q --hard HEAD~`,
	`git checkout -q -- $d`, `git checkout -q -B other`, `git checkout -q main`,
	`git rebase -q main || git rebase --abort`,
	`git clean -q -fd`, `git mv $d $e`, `git diff HEAD`,
	`git -c core.fsmonitor=false status`, `git -c core.fsmonitor=false add $d`,
	`git -c core.fsmonitor=false commit -q -a -m $n`,
}

// Observation prints the state of a repository. It leaves out `git diff`, which would refresh the index before the next
// operation could find it stale.
const Observation = `git --no-optional-locks status --porcelain --branch; git ls-files --stage; git log --format=%H
	git stash list`

// GenerateOperation returns a quiet script that changes a checkout of SourceScript's repository, and succeeds.
// It draws from extra too, whose scripts may use the same variables as operations.
func GenerateOperation(random *rand.Rand, step int, extra ...string) string {
	directories := []string{"a", "a/a", "a/b", "b", "b/a", "c", "c/a", "e", "e/a"}
	names := []string{"x", "y", "new", "new.o"}
	pick := func(choices []string) string { return choices[random.IntN(len(choices))] }
	return fmt.Sprintf("n=%d p=%s/%s d=%s e=%s; { %s; } >/dev/null 2>&1 || true",
		step, pick(directories), pick(names), pick(directories), pick(directories),
		pick(slices.Concat(operations, extra)))
}

// RunWithEachSeed runs test in parallel subtests for two seeds, or as many as TINE_TEST_SEED_COUNT says.
func RunWithEachSeed(t *testing.T, test func(t *testing.T, random *rand.Rand)) {
	seedCount, err := strconv.Atoi(os.Getenv("TINE_TEST_SEED_COUNT"))
	if err != nil {
		seedCount = 2
	}
	for seed := range seedCount {
		t.Run(strconv.Itoa(seed), func(t *testing.T) {
			t.Parallel()
			test(t, rand.New(rand.NewPCG(uint64(seed), 0)))
		})
	}
}
