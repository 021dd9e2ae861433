package git_test

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestAdvanceAppliesAGlobalConversionOrIsRejected(t *testing.T) {
	t.Parallel()
	newImportedFixture(t).runCommits(`
		tine fork main job --name job; push 'echo edit >>d1/f1; echo "f1 filter=large" >d1/.gitattributes'
		tine fork job@0 --advance main --no-mount # No caller with other settings may share this result.
		expect_rejection() (
			export HOME=$(mktemp -d -p $PWD); unset GIT_CONFIG_GLOBAL XDG_CONFIG_HOME; eval "$2"
			expect_error failed_precondition "$1" advance job main --force
			if [ -z "${3:-}" ]; then expect_error failed_precondition "$1" fork job@0 --advance main --no-mount; fi
		)
		expect_rejection core.autocrlf=true 'git config --global core.autocrlf true'
		expect_rejection core.eol=crlf 'export GIT_CONFIG_COUNT=1 GIT_CONFIG_KEY_0=core.eol GIT_CONFIG_VALUE_0=crlf'
		expect_rejection 'filter "large"' 'git config --global filter.large.smudge rev'
		expect_rejection 'global attribute' 'mkdir -p ~/.config/git; echo "f1 eol=crlf" >~/.config/git/attributes'
		expect_rejection 'global attribute' 'echo "f1 ident" >~/own; git config --global core.attributesFile "~/own"'
		expect_rejection core.symlinks=false 'git config -f ~/own core.symlinks false
			git config --global "includeIf.gitdir:job/.path" ~/own' only_in_the_mount
		expect_rejection 'git config' 'echo "[broken" >~/.gitconfig'
		(mkdir bin; printf '#!/bin/sh\necho "fatal: Input/output error" >&2; exit 128' >bin/git; chmod +x bin/git
			PATH=$PWD/bin:$PATH; expect_error unavailable 'git config' advance job main)
		expect 0 "$(tine log job --json | jq '.checkpoints[0].sequence')"

		export GIT_CONFIG_GLOBAL=$PWD/global.config; echo '* text=auto diff=other' >attributes
		git config --global core.autocrlf true; git config --global core.attributesFile $PWD/attributes
		git -C job config core.autocrlf input
		tine fork $(tine checkpoint job --quiet) fork --advance main; tine advance job main
		cmp author/d1/f1 job/d1/f1; cmp author/d1/f1 fork/d1/f1`)
}

func TestAdvanceReadsIncludedAndUntrackedSettings(t *testing.T) {
	t.Parallel()
	newImportedFixture(t).runCommits(`
		tine fork main job --name job; push 'echo edit >>d1/f1'
		git config -f job/team.config core.autocrlf true; git -C job config --add include.path ../team.config
		expect_error failed_precondition autocrlf fork $(tine checkpoint job --quiet) --advance main --no-mount
		mv job/team.config .; git -C job config --add include.path $PWD/team.config
		expect_error failed_precondition autocrlf advance job main; rm team.config

		echo 'f1 working-tree-encoding=ISO-8859-1' >job/d1/.gitattributes
		expect_error failed_precondition 'untracked .gitattributes' advance job main --force
		echo 'f1 eol=crlf' >job/d1/.gitattributes
		expect_error failed_precondition 'untracked .gitattributes' advance job main
		tine advance job main --force; cmp author/d1/f1 job/d1/f1; git -C job diff --quiet`)
}

func TestAdvanceIgnoresANestedRepositoryAndHarmlessAttributes(t *testing.T) {
	t.Parallel()
	newImportedFixture(t).runCommits(`
		tine fork main job --name job; push 'echo edit >>d1/f1'
		git init -q job/nested; git -C job/nested config core.autocrlf true
		export GIT_CONFIG_GLOBAL=$PWD/global.config; git config --global core.attributesFile $PWD/attributes
		seq -f '*.%g diff=other' 1000 >attributes; git config --global core.sparseCheckout true
		(cd job/nested; tine advance main); cmp author/d1/f1 job/d1/f1`)
}

func TestForcedAdvanceConvertsAFileAfterTheJobHasDeletedItsAttributes(t *testing.T) {
	t.Parallel()
	const failure = "the file keeps the line ending of the old commit"
	content := newImportedFixture(t).runCommits(`
		{ push 'printf "d1/f1 eol=crlf\n*.bin binary\n" >.gitattributes'; tine fork main job --name job
			push 'echo "*.bin binary" >.gitattributes'
			rm job/.gitattributes; tine advance job main --force; } >&2
		cat -v job/d1/f1`)
	require.Equal(t, "1.1", content, failure)
}

func TestAdvanceConvertsAFileAfterTheJobHasCopiedTheTargetsAttributes(t *testing.T) {
	t.Parallel()
	newImportedFixture(t).runCommits(`
		push 'echo "d1/f1 eol=crlf" >.gitattributes'; tine fork main job --name job
		push 'echo "d2/f1 eol=crlf" >.gitattributes'
		cp author/.gitattributes job; tine advance job main
		expect '1.1 2.1^M' "$(cat -v job/d1/f1 job/d2/f1 | xargs)"`)
}
