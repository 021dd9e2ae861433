#!/usr/bin/env bash
# Runs one measurement of docs/performance.md on a new local cluster, and removes the cluster. It needs root.
# Usage: bench-control.sh SCENARIO [flags of tine bench]. TINE names the binary, bin/tine by default.
# For large and rejoin, CHECKPOINTS sets the size of the catalog, and TABLES names a directory that keeps its rows between runs.
set -euo pipefail
cd "$(dirname "$0")/.."
tine=$(realpath "${TINE:-bin/tine}")
scenarios="steady, design, saturation, backlog, outage, lapsed, large, rejoin, gc or collect"
scenario=${1:?name a scenario: $scenarios}
shift
directory=$(mktemp -d)
cluster=$directory/cluster
dev="$tine dev --dir $cluster"
kill_servers="for index in 0 1 2; do $dev kill server\$index; done"
trap '$dev down >/dev/null; rm -rf "$directory"' EXIT

start_cluster() { $dev up --hosts 1 "$@" >/dev/null 2>&1; }

start_large_cluster() {
  start_cluster
  $dev down >/dev/null
  local states=("$cluster"/nodes/server*/data/state-*)
  go test ./internal/server/catalog -run '^$' -bench Fill -benchtime 1x -timeout 0 -tables "${TABLES:-}" \
    -checkpoints "${CHECKPOINTS:-20000000}" -states "$(IFS=,; echo "${states[*]}")" | grep '^Benchmark'
  du -sh "${states[0]}" | cut -f 1
  start_cluster
}

list_metrics_urls() { $dev status | awk '/^server/ {printf "%s ", $3}'; }

# The generator holds the heaps of 1,000 hosts, so its garbage collections are longer than any real host's.
run_benchmark() { GOGC=400 "$tine" bench "$@" --dir "$cluster" --work-dir "$directory" --files 1000 --keep; }

case $scenario in
steady)
  start_cluster
  run_benchmark fleet "$@"
  ;;
design)
  # The short periods let departed hosts expire within the run.
  start_cluster --grace 10s --server-arg=--host-retention=10s
  run_benchmark fleet --upload --churn 200 --duration 60s "$@"
  ;;
saturation)
  start_cluster
  run_benchmark fleet --rate 2500,10000,15000,20000,60000 --duration 8s --allow-errors "$@"
  ;;
backlog)
  start_cluster
  run_benchmark fleet --backlog 20000 --backlog-at 2s --duration 10s "$@"
  ;;
outage)
  start_cluster --grace 5s
  run_benchmark fleet --duration 22s --allow-errors --fault "2s=$kill_servers" --fault "12s=$dev up" "$@"
  ;;
lapsed)
  start_cluster --grace 5s
  # The generator, which is the parent of a fault's shell, is paused until its hosts have lapsed. Then the outage begins.
  run_benchmark fleet --duration 24s --allow-errors --fault "2s=kill -STOP \$PPID; sleep 9
    for url in $(list_metrics_urls); do curl -s \$url; done | grep '^tine_server_lapses_total' >$directory/lapses
    $kill_servers; kill -CONT \$PPID" --fault "13s=$dev up" "$@"
  awk '{count += $2} END {print "lapsed hosts:", count}' "$directory/lapses"
  ;;
large)
  start_large_cluster
  run_benchmark fleet "$@"
  ;;
rejoin)
  start_large_cluster
  # `dev up` returns when every server has caught up. The first fault is a crash, and the second the loss of a disk.
  follower="\$($dev status | awk '/^server/ {print \$1, \$3}' | while read -r name url; do
    curl -s \$url | grep -q '^tine_consensus_is_leader 0' && echo \$name; done | head -n 1)"
  run_benchmark fleet --duration 50s \
    --fault "10s=name=$follower; $dev kill \$name; $dev up" \
    --fault "15s=name=$follower; $dev kill \$name; rm -r $cluster/nodes/\$name/data; $dev up --timeout 10m" "$@"
  ;;
gc)
  start_cluster --collection-interval 1h
  run_benchmark gc "$@"
  ;;
collect)
  start_cluster --hosts 3 --collection-interval 1h
  run_benchmark checkpoint --mounts 200 --rate 250 --collect --keep-last 3 "$@"
  ;;
*)
  echo "unknown scenario $scenario: expected $scenarios" >&2
  exit 2
  ;;
esac
