#!/usr/bin/env bash
# Checks the working tree against the release at REVISION.
# It needs root and the history, so CI has test/fixture instead.
#  - live.sh upgrades a running cluster of that release by the steps in CHANGELOG.md.
#  - That release's recipe tests run its examples and its Go client against the working tree's daemons.
# Usage: test/upgrade/run.sh [REVISION]
set -euo pipefail
cd "$(dirname "$0")/../.."
revision=${1:-fc2a9c3}
export PATH=$PWD/.tools/bin:$PATH:/usr/sbin:/sbin TINE_BPF_DEADLINE=false CGO_ENABLED=0

directory=$(mktemp -d)
trap 'rm -rf "$directory"' EXIT
chmod 755 "$directory"
mkdir "$directory"/{source,old,new}
git clone -q --no-checkout . "$directory/source" # A recipe's test uses the history.
git -C "$directory/source" checkout -q --detach "$(git rev-parse "$revision")"
go -C "$directory/source" build -tags failpoint -trimpath -buildvcs=false -o "$directory/old" ./cmd/tine
go build -o "$directory/new" ./cmd/tine

# The shell is the namespace's init process, as in scripts/run-tests.sh.
run_isolated() { unshare --mount --propagation private --pid --kill-child --mount-proc bash -c '"$@"; exit' init "$@"; }

for signal in TERM KILL; do
  echo "== Upgrade, with SIG$signal for the old daemons"
  run_isolated test/upgrade/live.sh "$directory/old/tine" "$directory/new/tine" "$signal"
done

# The old tests are compiled with today's cluster library, and find the old examples from their working directory.
echo "== Recipes of $revision"
jq -n --arg package "$PWD/test/upgrade/recipes" \
  '{Replace: ([$ARGS.positional[] | {key: "\($package)/\(split("/")[-1])", value: .}] | from_entries)}' \
  --args "$directory"/source/test/recipes/*_test.go >"$directory/overlay.json"
go test -c -vet=off -overlay "$directory/overlay.json" -o "$directory/recipes.test" ./test/upgrade/recipes
# The changelog's step for a metric that is gone. The old alert rules must still work.
cp deploy/monitoring/dashboard.json "$directory/source/deploy/monitoring"
cd "$directory/source/test/recipes"
TINE_TEST_BINARY=$directory/new/tine run_isolated "$directory/recipes.test" -test.v -test.parallel 4
