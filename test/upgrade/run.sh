#!/usr/bin/env bash
# Checks the working tree against the release at REVISION.
# It needs root and the history, so CI has test/fixture instead.
#  - live.sh upgrades a running cluster of that release by the steps in CHANGELOG.md. Those take an earlier release
#    than the previous one through that.
#  - That release's recipe tests run its examples and its Go client against the working tree's daemons.
# Usage: test/upgrade/run.sh [REVISION]
set -euo pipefail
cd "$(dirname "$0")/../.."
previous_release=e982b66b
revision=${1:-$previous_release}
export PATH=$PWD/.tools/bin:$PATH:/usr/sbin:/sbin TINE_BPF_DEADLINE=false CGO_ENABLED=0

directory=$(mktemp -d)
trap 'rm -rf "$directory"' EXIT
chmod 755 "$directory"
mkdir "$directory"/{source,first,old,new}
git clone -q --no-checkout . "$directory/source" # A recipe's test uses the history.

# build_revision REVISION OUTPUT_DIRECTORY leaves REVISION checked out.
build_revision() {
  git -C "$directory/source" checkout -q --detach "$(git rev-parse "$1")"
  go -C "$directory/source" build -tags failpoint -trimpath -buildvcs=false -o "$2" ./cmd/tine
}

first_binary=''
if [[ $(git rev-parse "$revision") != $(git rev-parse "$previous_release") ]] &&
  git merge-base --is-ancestor "$revision" "$previous_release"; then
  build_revision "$previous_release" "$directory/old"
  build_revision "$revision" "$directory/first"
  first_binary=$directory/first/tine
else
  build_revision "$revision" "$directory/old"
fi
go build -tags failpoint -o "$directory/new" ./cmd/tine

# The shell is the namespace's init process, as in scripts/run-tests.sh.
run_isolated() { unshare --mount --propagation private --pid --kill-child --mount-proc bash -c '"$@"; exit' init "$@"; }

for signal in TERM KILL; do
  echo "== Upgrade, with SIG$signal for the old daemons"
  run_isolated test/upgrade/live.sh "$directory/old/tine" "$directory/new/tine" "$signal" "$first_binary"
done

# The old tests are compiled with today's cluster library, and find the old examples from their working directory.
echo "== Recipes of $revision"
sed -i -E 's,tine/internal/(devcluster|knownbug),tine/internal/dev/\1,' "$directory"/source/test/recipes/*_test.go
jq -n --arg package "$PWD/test/upgrade/recipes" \
  '{Replace: ([$ARGS.positional[] | {key: "\($package)/\(split("/")[-1])", value: .}] | from_entries)}' \
  --args "$directory"/source/test/recipes/*_test.go >"$directory/overlay.json"
go test -c -vet=off -overlay "$directory/overlay.json" -o "$directory/recipes.test" ./test/upgrade/recipes
# The changelog's step for a metric that is gone. The old alert rules must still work.
cp deploy/monitoring/dashboard.json "$directory/source/deploy/monitoring"
cd "$directory/source/test/recipes"
# These expect what the changelog ends: a survivor of a killed job, the kill of a discarded one, or a rejected run.
changed_tests=TestJobPathOfAKilledRunIsNotGenerated\|TestParentKeepsItsJobPath\|HiddenFromEveryProcess\|TestRunWithoutRoot
GOENV=off TINE_TEST_BINARY=$directory/new/tine run_isolated "$directory/recipes.test" -test.v -test.parallel 4 \
  -test.skip "$changed_tests"
