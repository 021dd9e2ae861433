#!/usr/bin/env bash
# Runs one measurement of docs/performance.md on a new local cluster, and removes the cluster. It needs root.
# Usage: bench-host.sh SCENARIO [flags of tine bench]. TINE names the binary, bin/tine by default.
# STORE_LATENCY replaces the scenario's delay for each store request.
set -euo pipefail
cd "$(dirname "$0")/.."
tine=$(realpath "${TINE:-bin/tine}")
scenarios="storm, interfaces, read, crawl, aged, checkpoint, stall, bulk, import, restore, git, layers, trunk, build"
scenarios+=" or mounts"
scenario=${1:?name a scenario: $scenarios}
shift
directory=$(mktemp -d)
cluster=$directory/cluster
dev="$tine dev --dir $cluster"
fork_count=200
trap '$dev down >/dev/null; rm -rf "$directory"' EXIT

# Usage: start_cluster HOST_COUNT STORE_LATENCY
start_cluster() { $dev up --hosts "$1" --store-latency "${STORE_LATENCY:-$2}" --json >/dev/null; }

run_benchmark() { "$tine" bench "$1" --dir "$cluster" --work-dir "$directory" "${@:2}"; }

# fork_with_cli and fork_with_http create the mount $1, and print the duration in microseconds.
fork_with_cli() {
  local start=${EPOCHREALTIME/[.,]/}
  "$tine" fork main "$directory/$1" --name "$1" >/dev/null
  echo $((${EPOCHREALTIME/[.,]/} - start))
}

fork_with_http() {
  curl --silent --show-error --fail --output /dev/null --write-out '%{time_total}\n' --unix-socket "$TINE_SOCKET" \
    http://tine/tine.v1.HostService/Fork \
    --json "{\"ref\": \"main\", \"name\": \"$1\", \"path\": \"$directory/$1\"}" |
    awk '{printf "%d\n", $1 * 1000000}'
}

# Usage: measure_forks INTERFACE. Each fork must show the content of $sample_file.
measure_forks() {
  local index
  for ((index = 0; index < fork_count; index++)); do
    "fork_with_$1" "$1-$index"
    cmp "$directory/tree/$sample_file" "$directory/$1-$index/$sample_file" >&2
    "$tine" unmount "$1-$index" >/dev/null
    sleep 0.05
  done | sort -n | awk -v name="$1.fork" '{durations[NR] = $1 / 1000}
    END {printf "%s  %d  p50 %.1f ms  p99 %.1f ms\n", name, NR, durations[NR / 2], durations[NR * 99 / 100]}'
}

case $scenario in
storm)
  start_cluster 10 25ms
  run_benchmark storm --jobs 1000 --duration 30s "$@"
  ;;
interfaces)
  start_cluster 2 0
  "$tine" bench generate "$directory/tree" --files 50000 >/dev/null
  sample_file=$(find "$directory/tree" -type f -size +0 -printf %P -quit)
  TINE_SOCKET=$($dev status --json | jq --raw-output '.nodes[] | select(.name == "host0") | .socket')
  export TINE_SOCKET
  "$tine" import "$directory/tree" main >/dev/null
  sync --file-system "$directory"
  run_benchmark fork --ref main --files 50000 --forks "$fork_count" "$@"
  measure_forks cli
  measure_forks http
  ;;
read | crawl)
  start_cluster 2 25ms
  run_benchmark "$scenario" "$@"
  ;;
aged)
  start_cluster 5 25ms
  run_benchmark aged --via checkpoint --clear-caches "for index in 0 1 2 3 4; do
    $dev kill host\$index; rm -r $cluster/nodes/host\$index/data/cache; done; $dev up" "$@"
  ;;
checkpoint)
  start_cluster 2 0
  run_benchmark checkpoint --mounts 200 --rate 250 "$@"
  ;;
stall | bulk | import | restore | git | layers | trunk | build | mounts)
  start_cluster 2 0
  run_benchmark "$scenario" "$@"
  ;;
*)
  echo "unknown scenario $scenario: expected $scenarios" >&2
  exit 2
  ;;
esac
