#!/usr/bin/env bash
# Usage: machine.sh KIT MACHINE_INDEX STATE_DIRECTORY RESULTS_DIRECTORY STEP [ARGUMENT...]
# Runs one machine's part of a step of a fleet run. Every machine starts a step at about the same time, and after all
# have ended the previous one. The importer starts each benchmark by setting a label, so there is no other coordinator.
# docs/design/benchmarks.md lists the steps and the variables.
set -euo pipefail
script=$(realpath "$0") kit=$(realpath "$1") machine_index=$2 state=$3 results=$4 step=$5
shift 5
daemon_count=${DAEMON_COUNT:-3} file_count=${FILE_COUNT:-2000000} lead_seconds=${LEAD_SECONDS:-12}
time_limit=${STEP_TIME_LIMIT:-150}
read -r role address < <(sed -n "$((machine_index + 1))p" "$kit/machines")
shard_count=$(($(grep -c '^host ' "$kit/machines") * daemon_count))
first_shard=$(($(head -n "$machine_index" "$kit/machines" | awk '$1 == "host"' | wc -l) * daemon_count))
[[ $role == host ]] || daemon_count=1
mapfile -t daemon_indexes < <(seq 0 $((daemon_count - 1)))
cluster=$state/cluster
tine=$cluster/tine
export AWS_EC2_METADATA_DISABLED=true TINE_BPF_DEADLINE=false TINE_SOCKET=$cluster/0/tine.sock
ulimit -n "$(ulimit -Hn)"
mkdir -p "$state" "$results"
# shellcheck source=/dev/null
source "${script%/*}/store.sh"

# Usage: wait_until SECONDS COMMAND...
wait_until() {
  local deadline=$((SECONDS + $1))
  until "${@:2}" >/dev/null 2>&1; do
    ((SECONDS < deadline)) || { echo "timeout after $1 s: ${*:2}" >&2 && return 1; }
    sleep 0.1
  done
}

# Usage: install_config NODE_NAME DIRECTORY
install_config() {
  mkdir -p "$2/etc"
  tar -C "$2/etc" --strip-components 2 -xzf "$cluster/nodes.tgz" "./$1"
}

# Usage: start_process DIRECTORY COMMAND...
start_process() {
  "${@:2}" >>"$1/log" 2>&1 &
  echo $! >"$1/pid"
}

has_ended() { [[ ! -e /proc/$1/exe ]]; }

stop_process() {
  [[ -f $1/pid ]] || return 0
  local process_id
  process_id=$(<"$1/pid")
  kill "$process_id" 2>/dev/null || true
  wait_until 20 has_ended "$process_id" || kill -KILL "$process_id"
  rm "$1/pid"
}

start_daemon() {
  local directory=$cluster/$1 port=$((7410 + 10 * $1))
  start_process "$directory" "$tine" host --config "$directory/etc/host.toml" --data-dir "$directory/data" \
    --runtime-dir "$directory/run" --mount-dir "$directory/mounts" --socket "$directory/tine.sock" \
    --listen ":$port" --advertise "$address:$port" --metrics-listen "127.0.0.1:$((port + 1))" \
    --max-layer-headroom 512MiB --cache-size "${CACHE_SIZE:-6GiB}"
  wait_until 60 "$tine" host status --socket "$directory/tine.sock"
}

start_server() {
  start_process "$cluster/0" "$tine" server --config "$cluster/0/etc/server.toml" --data-dir "$cluster/0/data"
}

generate_tree() {
  [[ ! -d $state/tree/main ]] || return 0
  mkdir -p "$state/tree"
  mount -t tmpfs -o size=22g,nr_inodes=4m tmpfs "$state/tree"
  "$kit/tine" bench generate "$state/tree/main" --files "$file_count" >/dev/null
  [[ ! -f $kit/real.tar.zst ]] || tar -C "$state/tree/main" --zstd -xf "$kit/real.tar.zst"
}

start_cluster() {
  mkdir -p "$cluster/0" "$cluster/monitor"
  cp "$kit/builds/$1/"{tine,nodes.tgz} "$cluster"
  "$kit/tine" bench monitor >>"$results/machine.jsonl" 2>"$cluster/monitor/log" &
  echo $! >"$cluster/monitor/pid"
  echo "$role" >"$results/role"
  case $role in
  store)
    start_store
    # shellcheck disable=SC2154 # store.sh sets it.
    [[ $address != "${store_addresses[0]}" ]] || create_bucket
    ;;
  server)
    install_config "server$machine_index" "$cluster/0"
    "$tine" cluster bootstrap --config "$cluster/0/etc/server.toml" --data-dir "$cluster/0/data" >/dev/null
    start_server
    ;;
  *)
    for index in "${daemon_indexes[@]}"; do
      install_config "host$machine_index-$index" "$cluster/$index"
      start_daemon "$index"
    done
    [[ $role == host ]] || generate_tree
    ;;
  esac
}

unmount_below() {
  findmnt --raw --noheadings --output TARGET | awk -v path="$1/" 'index($0, path) == 1' | sort -r |
    xargs --no-run-if-empty umount --lazy || true
}

stop_cluster() {
  local directory process_ids=()
  for directory in "$cluster"/*/; do
    stop_process "$directory" &
    process_ids+=($!)
  done
  wait "${process_ids[@]}"
  cat "$cluster"/*/log | grep -av 'level=INFO' | tail -n 100 | cut -c 1-400 >>"$results/warnings.log" || true
  unmount_below "$cluster"
  rm -rf "$cluster"
}

set_start_label() { "$tine" set main --label "$1=$(date -d "$2 seconds" +%s.%3N)" >/dev/null; }

wipes_hosts() { [[ " $* " =~ \ --state\ (wiped|known)\  ]]; }

# Usage: run_shards NAME SCENARIO [FLAG...]
run_shards() {
  local index process_id process_ids=() status=0
  for index in "${daemon_indexes[@]}"; do
    local control="${script@Q} ${kit@Q} $machine_index ${state@Q} ${results@Q}" host_flags=()
    ! wipes_hosts "$@" ||
      host_flags=(--wipe-host "$control wipe-daemon $index" --start-host "$control start-daemon $index")
    [[ $2 != read-back && " $* " != *" --keep "* ]] || host_flags+=(--ledger "$cluster/$index/ledger")
    (env --chdir "$kit" timeout --kill-after 20 "$time_limit" "$kit/tine" bench "$2" --socket "$cluster/$index/tine.sock" \
      --host-config "$cluster/$index/etc/host.toml" --work-dir "$cluster" --ref main --files "$file_count" \
      --start-label "$1" --shard "$((first_shard + index))/$shard_count" --samples "$results/$1.$index.samples" \
      --allow-errors "${host_flags[@]}" "${@:3}" >"$cluster/$index/bench.log" 2>&1 ||
      { tail -n 1 "$cluster/$index/bench.log" | tee -a "$results/$1.failures" && false; }) &
    process_ids+=($!)
  done
  for process_id in "${process_ids[@]}"; do wait "$process_id" || status=1; done
  return "$status"
}

# Usage: run_benchmark NAME SCENARIO [FLAG...]. The first benchmark of a cluster starts 1.5 s after the import.
run_benchmark() {
  case $role in
  host) run_shards "$@" ;;
  importer)
    local delay=$lead_seconds
    if [[ ! -e $cluster/imported ]]; then
      local start=$EPOCHREALTIME
      "$tine" import "$state/tree/main" main --timeout 5m >/dev/null
      awk -v start="$start" -v end="$EPOCHREALTIME" 'BEGIN { printf "import: %.1f s\n", end - start }' |
        tee "$results/$1.import"
      touch "$cluster/imported"
      delay=1.5
    fi
    [[ -f $cluster/0/pid ]] || start_daemon 0
    if wipes_hosts "$@"; then
      # A build from before the hot sets has none to delete.
      [[ " $* " != *" --state wiped "* ]] || "$tine" warm main --forget >/dev/null 2>&1 || true
      set_start_label "$1" "$lead_seconds"
      wipe_daemon 0
    else
      set_start_label "$1" "$delay"
    fi
    ;;
  esac
}

wipe_daemon() {
  stop_process "$cluster/$1"
  rm -rf "$cluster/$1/data/cache"
}

save_metrics() {
  local index ports=()
  [[ $role != store ]] || return 0
  for index in "${daemon_indexes[@]}"; do ports+=($((7411 + 10 * index))); done
  [[ $role != server ]] || ports=(7401)
  for port in "${ports[@]}"; do curl --silent "127.0.0.1:$port/metrics" || true; done |
    grep -E '^(tine|process)_' | grep -v _bucket | gzip >"$results/$1.metrics.gz" || true
}

is_fault_target() {
  if [[ $1 == leader ]]; then
    [[ $(curl --silent 127.0.0.1:7401/metrics) == *$'\ntine_consensus_is_leader 1\n'* ]]
  else
    [[ $machine_index =~ ^($1)$ ]]
  fi
}

# A host's worker is a child of the process that this script started.
signal_node() {
  local index process_id
  for index in "${daemon_indexes[@]}"; do
    process_id=$(<"$cluster/$index/pid")
    pkill "-$1" --parent "$process_id" || true
    kill "-$1" "$process_id"
  done
}

start_node() {
  local index
  case $role in
  store) start_store ;;
  server) start_server ;;
  *) for index in "${daemon_indexes[@]}"; do start_daemon "$index"; done ;;
  esac
}

# destroy_host kills a host's daemons, and deletes all that they stored. Its ledgers stay.
destroy_host() {
  local index
  [[ $role == host || $role == importer ]] && [[ -f $cluster/0/pid ]] || return 0
  signal_node KILL
  for index in "${daemon_indexes[@]}"; do
    stop_process "$cluster/$index"
    unmount_below "$cluster/$index"
    rm -rf "${cluster:?}/$index/"{data,run,mounts}
  done
}

# Usage: inject_fault DELAY_SECONDS TARGET kill|pause|destroy DURATION_SECONDS
inject_fault() {
  sleep "$1"
  is_fault_target "$2" || return 0
  echo "$EPOCHREALTIME $3 for $4 s"
  case $3 in
  kill) signal_node KILL && sleep "$4" && start_node ;;
  pause) signal_node STOP && sleep "$4" && signal_node CONT ;;
  destroy) destroy_host ;;
  *) echo "unknown fault $3: expected kill, pause or destroy" ;;
  esac
}

case $step in
start) start_cluster "$@" ;;
bench) run_benchmark "$@" ;;
fault) inject_fault "$@" >>"$results/faults.log" 2>&1 & ;;
metrics) save_metrics "$@" ;;
destroy-hosts) destroy_host ;;
start-hosts) [[ $role != host && $role != importer ]] || start_node ;;
stop) stop_cluster ;;
start-daemon) start_daemon "$@" ;;
wipe-daemon) wipe_daemon "$@" ;;
*) echo "unknown step $step: expected start, bench, fault, metrics, destroy-hosts, start-hosts or stop" >&2 && exit 2 ;;
esac
