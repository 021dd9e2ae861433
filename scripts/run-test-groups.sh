#!/usr/bin/env bash
# Usage: run-test-groups.sh [GO_TEST_FLAG...] -- PACKAGE...
# Runs the packages' tests in concurrent groups, and prints each group's output when all have ended.
#
# The fault suite has real deadlines, so it gets some of the processors to itself. With fewer than 16 it runs after the
# others instead. Several processes divide the layer package, none of whose tests can run in parallel, and the
# end-to-end tests, whose serial ones would delay all others.
set -euo pipefail
cd "$(dirname "$0")/.."
layer_shard_count=4
end_to_end_shard_count=3
# This is the fault suite's part of the CPU time, so that it ends at about the same time as the others.
reserved_percent=32

flags=()
while [[ $1 != -- ]]; do
  [[ $1 != -race ]] || reserved_percent=44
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

processors=()
IFS=, read -ra ranges < <(awk '$1 == "Cpus_allowed_list:" { print $2 }' /proc/self/status)
for range in "${ranges[@]}"; do
  mapfile -t -O "${#processors[@]}" processors < <(seq "${range%-*}" "${range#*-}")
done
reserved_count=0
if [[ -n $fault_package ]] && ((${#processors[@]} >= 16 && ${#other_packages[@]} > 0)); then
  reserved_count=$((${#processors[@]} * reserved_percent / 100))
fi
reserved_processors=$(IFS=, && echo "${processors[*]:0:reserved_count}")
shared_processors=$(IFS=, && echo "${processors[*]:reserved_count}")

log_directory=$(mktemp -d)
trap 'rm -rf "$log_directory"' EXIT
status=0
process_ids=()

# start_group NAME PROCESSORS GO_TEST_ARGUMENT...
start_group() {
  taskset --cpu-list "$2" scripts/run-tests.sh "${flags[@]}" "${@:3}" >"$log_directory/$1" 2>&1 &
  process_ids+=($!)
}

# start_shards PACKAGE SHARD_COUNT divides the tests of PACKAGE, and the shared processors, among SHARD_COUNT groups.
start_shards() {
  local files names shard pattern parallel_count=$(((${#processors[@]} - reserved_count + $2 - 1) / $2))
  files=$(go list -tags failpoint -f \
    '{{range .TestGoFiles}}{{$.Dir}}/{{println .}}{{end}}{{range .XTestGoFiles}}{{$.Dir}}/{{println .}}{{end}}' "$1")
  names=$(xargs -d '\n' grep -hoP '^func \K(Test|Fuzz|Example)\w*' <<<"$files")
  for shard in $(seq "$2"); do
    pattern=$(sed -n "$shard~$2p" <<<"$names" | paste -sd '|')
    start_group "${1##*/}-$shard" "$shared_processors" -parallel "$parallel_count" -run "^($pattern)\$" "$1"
  done
}

wait_for_groups() {
  for process_id in "${process_ids[@]}"; do
    wait "$process_id" || status=1
  done
  process_ids=()
}

((${#other_packages[@]} == 0)) || start_group packages "$shared_processors" "${other_packages[@]}"
((reserved_count == 0)) || start_group fault-suite "$reserved_processors" "$fault_package"
[[ -z $end_to_end_package ]] || start_shards "$end_to_end_package" "$end_to_end_shard_count"
[[ -z $layer_package ]] || start_shards "$layer_package" "$layer_shard_count"
wait_for_groups
if [[ -n $fault_package ]] && ((reserved_count == 0)); then
  start_group fault-suite "$shared_processors" "$fault_package"
  wait_for_groups
fi

for log in "$log_directory"/*; do
  echo "--- ${log##*/}"
  cat "$log"
done
exit "$status"
