#!/usr/bin/env bash
# Usage: run-test-groups.sh [GO_TEST_FLAG...] -- PACKAGE...
# Runs the packages' tests in concurrent groups, and prints each group's output when all have ended.
#
# The fault suite has real deadlines, so it runs alone, after the others. Processors of its own are not enough, because
# other tests still hold the kernel's locks. Several processes divide the layer package, none of whose tests can run in
# parallel, and the end-to-end tests, whose serial ones would delay all others.
set -euo pipefail
cd "$(dirname "$0")/.."
layer_shard_count=4
end_to_end_shard_count=3
# Most tests keep several processors busy, so a group runs fewer tests at once than there are processors.
concurrency=$((($(nproc) + 1) / 2))

flags=()
while [[ $1 != -- ]]; do
  flags+=("$1")
  shift
done
shift
fault_package='' layer_package='' end_to_end_package='' other_packages=()
for package in "$@"; do
  case $package in
  */test/fault) fault_package=$package ;;
  */test/e2e) end_to_end_package=$package ;;
  */layer) layer_package=$package ;;
  *) other_packages+=("$package") ;;
  esac
done

log_directory=$(mktemp -d)
trap 'rm -rf "$log_directory"' EXIT
status=0
process_ids=()

# start_group NAME GO_TEST_ARGUMENT...
start_group() {
  scripts/run-tests.sh "${flags[@]}" "${@:2}" >"$log_directory/$1" 2>&1 &
  process_ids+=($!)
}

# start_shards PACKAGE SHARD_COUNT divides the tests of PACKAGE, and the concurrency, among SHARD_COUNT groups.
start_shards() {
  local files names shard pattern parallel_count=$(((concurrency + $2 - 1) / $2))
  files=$(go list -tags failpoint -f \
    '{{range .TestGoFiles}}{{$.Dir}}/{{println .}}{{end}}{{range .XTestGoFiles}}{{$.Dir}}/{{println .}}{{end}}' "$1")
  names=$(xargs -d '\n' grep -hoP '^func \K(Test|Fuzz|Example)\w*' <<<"$files")
  for shard in $(seq "$2"); do
    pattern=$(sed -n "$shard~$2p" <<<"$names" | paste -sd '|')
    start_group "${1##*/}-$shard" -parallel "$parallel_count" -run "^($pattern)\$" "$1"
  done
}

wait_for_groups() {
  for process_id in "${process_ids[@]}"; do
    wait "$process_id" || status=1
  done
  process_ids=()
}

((${#other_packages[@]} == 0)) || start_group packages -p "$concurrency" -parallel "$concurrency" "${other_packages[@]}"
[[ -z $end_to_end_package ]] || start_shards "$end_to_end_package" "$end_to_end_shard_count"
[[ -z $layer_package ]] || start_shards "$layer_package" "$layer_shard_count"
wait_for_groups
[[ -z $fault_package ]] || start_group fault-suite "$fault_package"
wait_for_groups

for log in "$log_directory"/*; do
  echo "--- ${log##*/}"
  cat "$log"
done
exit "$status"
