#!/usr/bin/env bash
# Upgrades a running cluster with unsaved changes and a staged pack by the steps in CHANGELOG.md, and checks that
# nothing is lost.
# run.sh calls it in private mount and PID namespaces. OLD_BINARY needs the failpoint tag. SIGNAL stops the old daemons.
# With FIRST_BINARY, that earlier release writes the cluster, and every node is then upgraded to OLD_BINARY first.
# Usage: live.sh OLD_BINARY NEW_BINARY SIGNAL [FIRST_BINARY]
# shellcheck disable=SC2016 # The scripts in single quotes expand their own variables.
set -Eeuo pipefail
old_binary=$1
new_binary=$2
signal=$3
first_binary=${4:-$old_binary}
export LC_ALL=C GIT_CONFIG_GLOBAL=/dev/null
export GIT_{AUTHOR,COMMITTER}_NAME=Test GIT_{AUTHOR,COMMITTER}_EMAIL=test@example.com

# A sparse disk holds the hosts' preallocated headroom at no cost.
disk=$(mktemp)
truncate -s 64G "$disk"
mkfs.ext4 -q -m 0 -E lazy_itable_init=1,lazy_journal_init=1 "$disk"
mount -o loop,noinit_itable "$disk" /mnt
rm "$disk"
cd /mnt
mkdir -p bin logs expected jobs failpoints cluster/store
mount -t tmpfs tmpfs cluster/store # A remount makes it reject writes.
export PATH=/mnt/bin:$PATH TINE_FAILPOINT_DIR=/mnt/failpoints
exec 3>&1 >logs/commands
trap 'echo "line $LINENO failed: $BASH_COMMAND" >&2; tail -n 15 /mnt/logs/* >&2' ERR
trap 'tine dev down --dir /mnt/cluster' EXIT

declare -A process_ids
servers=(server0 server1 server2)
hosts=(host0 host1 host2)
# Each is HOST/NAME, and is mounted at jobs/NAME.
mounts=(host0/plain host0/limited host0/owned host0/restored host0/git host0/fenced host1/other)

report_step() { echo "$*" >&3; }
install_binary() { cp "$1" bin/next && mv bin/next bin/tine; }
get_socket() { echo "/mnt/cluster/nodes/$1/tine.sock"; }
call_host() { TINE_SOCKET=$(get_socket "$1") tine "${@:2}"; }
has_state() { [[ $(call_host "$1" status "/mnt/jobs/$2" --json | jq -r .state) == "$3" ]]; }
is_connected() { call_host "$1" host status --json | jq -e .connected; }
has_cluster_status() { tine cluster status --dir cluster --json | jq -e "$1"; }

wait_until() {
  local deadline=$((SECONDS + 120))
  until "$@"; do
    ((SECONDS < deadline))
    sleep 0.1
  done
}

start_node() {
  local role=${1%[0-9]}
  setsid /mnt/bin/tine "$role" --config "/mnt/cluster/nodes/$1/$role.toml" >>"logs/$1" 2>&1 &
  process_ids[$1]=$!
}

# As the systemd unit does, this signals the supervisor, and then kills what remains of its session.
stop_node() {
  local id=${process_ids[$1]}
  kill "-$signal" "$id"
  wait "$id" 2>/dev/null || true
  wait_until kill_session "$id"
}

# kill_session ID succeeds if the session was empty.
kill_session() {
  local ids
  ids=$(ps -o pid= -s "$1") || return 0
  xargs kill -KILL <<<"$ids" 2>/dev/null
  return 1
}

# upgrade_servers BINARY
upgrade_servers() {
  local server
  for server in "${servers[@]}"; do stop_node "$server"; done
  install_binary "$1"
  for server in "${servers[@]}"; do start_node "$server"; done
}

# The embedded store has no staging by default.
enable_staging() {
  sed -i -e '1i staging_size = "64MiB"' -e '/^staging_size/d' cluster/nodes/server*/server.toml
}

# describe_files DIRECTORY lists every name, type, mode, mtime, target and digest.
describe_files() (
  cd "$1"
  find . -name .git -prune -o -name '*.tmp' -o ! -type d -printf '%p %y %m %T@ %l\n' -o -printf '%p %m\n' | sort
  find . -name .git -prune -o -type f ! -name '*.tmp' -print0 | sort -z | xargs -0 sha256sum
)

# describe_mount HOST NAME adds what only the mount has: its head, its list of changes and its excluded files.
describe_mount() {
  call_host "$1" status "/mnt/jobs/$2" --json |
    jq -c '{state, sequence, digest, changes: [.changes[] | select(.path | startswith(".git") | not)]}'
  describe_files "jobs/$2"
  find "jobs/$2" -name '*.tmp' -exec sha256sum {} +
}

check_mounts() {
  local mount
  for mount in "${mounts[@]}"; do
    wait_until has_state "${mount%/*}" "${mount#*/}" "$(head -1 "expected/${mount#*/}" | jq -r .state)"
    describe_mount "${mount%/*}" "${mount#*/}" | diff "expected/${mount#*/}" - >&2
  done
}

# run_job HOST ARGUMENT... uses the command line of the release that HOST runs.
run_job() { TINE_SOCKET=$(get_socket "$1") "/proc/${process_ids[$1]}/exe" run "${@:2}"; }

# check_exchange WRITER READER saves a new workspace on one host, and reads it on the other.
check_exchange() {
  local name=exchange-$((++exchange_count))
  run_job "$1" main --name "$name" -- sh -c 'echo "$0" > new' "$name" 2>&1
  [[ $(run_job "$2" "$name" --rm -- cat new) == "$name" ]]
}

edit_files() (
  cd "jobs/$1"
  echo "$2" >>edited
  rm -rf "directory$2" "replaced$2"
  mv "moved$2" "renamed$2"
  mkdir "replaced$2"
  head -c 3M /dev/urandom >"replaced$2/random"
  ln -s edited "link$2"
  chmod 700 "mode$2"
  echo excluded >"output$2.tmp"
)

report_step "Write a cluster with the old release"
install_binary "$first_binary"
tine dev up --dir cluster --servers 3 --hosts 3 2>&1
tine dev down --dir cluster
if [[ $first_binary == "$old_binary" ]]; then enable_staging; fi
for node in "${servers[@]}" "${hosts[@]}"; do start_node "$node"; done
for host in "${hosts[@]}"; do wait_until is_connected "$host"; done
exchange_count=0

mkdir -p source/{directory,moved,replaced}{1,2}/inner
for path in source/{edited,mode{1,2},{directory,moved,replaced}{1,2}/inner/file}; do seq 20000 >"$path"; done
call_host host0 import source main
git -C source init -q -b main
git -C source add .
git -C source commit -qm First
call_host host0 import --git source trunk

fork_job() { call_host "$1" fork "$2" "jobs/$3" --name "$3" --exclude '*.tmp' "${@:4}"; }
mkdir control
fork_job host0 main plain
fork_job host0 main limited --max-bytes 64MiB
fork_job host0 main owned --owner 4242:4242 --control-socket control/tine.sock
fork_job host0 main restored --keep-last 2
fork_job host0 trunk git
fork_job host0 main fenced
fork_job host1 main other
for mount in "${mounts[@]}"; do
  edit_files "${mount#*/}" 1
  call_host "${mount%/*}" checkpoint "${mount#*/}" --request-id "first-${mount#*/}"
done
call_host host0 restore restored restored@0
git -C jobs/git commit -qam Unsaved
for mount in "${mounts[@]}"; do edit_files "${mount#*/}" 2; done
call_host host1 mount fenced jobs/taken --force
wait_until has_state host0 fenced fenced
call_host host0 mount main@1 jobs/reader --read-only
describe_files jobs/reader >expected/reader
git -C jobs/git status --porcelain >expected/git-status
for mount in "${mounts[@]}"; do describe_mount "${mount%/*}" "${mount#*/}" >"expected/${mount#*/}"; done

has_store_marker() { has_cluster_status '.store_marker != "" and .store_error == ""'; }
if [[ $first_binary != "$old_binary" ]]; then
  report_step "Upgrade every node to the previous release"
  enable_staging
  upgrade_servers "$old_binary"
  wait_until has_store_marker
  for host in "${hosts[@]}"; do
    stop_node "$host"
    start_node "$host"
    wait_until is_connected "$host"
  done
  check_mounts
fi

# This job appends through one descriptor with no sync until a write fails, and records each accepted line.
fork_job host0 main busy
(
  trap - ERR
  cd jobs/busy
  exec 4>log
  for ((line = 1; ; line++)); do
    [[ ! -e /mnt/stop ]] && echo "$line" >&4 || exit 0
    echo "$line" >>/mnt/expected/log
    sleep 0.01
  done
) 2>>logs/writer &
writer_id=$!

report_step "Stage a checkpoint, and lose its host"
fork_job host2 main staged
wait_until mount -o remount,ro cluster/store
seq 1000 >jobs/staged/new
describe_files jobs/staged >expected/staged
call_host host2 unmount staged --checkpoint --json | jq -e .staged
lost_host_id=$(call_host host2 host status --json | jq -r .host_id)
stop_node host2

report_step "Upgrade the servers"
upgrade_servers "$new_binary"
wait_until has_cluster_status '.staging.pack_count > 0'
mount -o remount,rw cluster/store
wait_until has_cluster_status '.staging.pack_count == 0'
wait_until has_store_marker
for host in host0 host1; do wait_until is_connected "$host"; done
check_mounts
check_exchange host0 host1

report_step "Kill an old worker while the new binary is installed"
ps -o pid= --ppid "${process_ids[host0]}" | xargs kill -KILL
wait_until is_connected host0
check_mounts

report_step "Replace only a worker"
call_host host1 host upgrade --binary /mnt/bin/tine
check_mounts
kill -0 "$writer_id"

# The old daemon stops in the middle of this restore.
fork_job host0 main interrupted
edit_files interrupted 1
describe_files jobs/interrupted >expected/overwritten
touch failpoints/restore-after-swap.pause
call_host host0 restore interrupted main --timeout 5m 2>&1 &
restore_id=$!
wait_until test -e failpoints/restore-after-swap.reached

for host in host0 host1; do
  report_step "Upgrade $host"
  stop_node "$host"
  rm -f failpoints/*
  start_node "$host"
  wait_until is_connected "$host"
  # A mount returns once no process uses its previous overlay.
  touch stop
  check_mounts
  check_exchange host0 host1
  check_exchange host1 host0
done

report_step "Remove the lost host"
wait_until tine cluster remove-host --dir cluster "$lost_host_id"

report_step "Check the interrupted restore"
wait "$restore_id"
# The file that was being replaced may hold a job's write, so it stays, and is saved.
diff -r --no-dereference --exclude '*.tmp' --exclude .git --exclude '.tine-swap-*' source jobs/interrupted >&2
call_host host1 fork interrupted@2 jobs/resumed
diff -r --no-dereference --exclude '*.tmp' jobs/interrupted jobs/resumed >&2
call_host host1 fork interrupted@1 jobs/overwritten
describe_files jobs/overwritten | diff expected/overwritten - >&2

report_step "Save everything, and read it on the other host"
wait "$writer_id"
wait_until has_state host0 busy writable
cmp expected/log jobs/busy/log
describe_files jobs/reader | diff expected/reader - >&2
git -C jobs/git status --porcelain | diff expected/git-status - >&2
[[ $(call_host host0 checkpoint plain --request-id first-plain --json | jq -r .sequence) == 1 ]]
check_mounts
setpriv --reuid 4242 --regid 4242 --clear-groups tine --socket control/tine.sock checkpoint
for mount in "${mounts[@]}" host0/busy; do
  host=${mount%/*}
  name=${mount#*/}
  describe_files "jobs/$name" >"expected/$name"
  if [[ $name == fenced ]]; then
    call_host "$host" rescue /mnt/jobs/fenced --name rescued
    mv expected/fenced expected/rescued
  else
    call_host "$host" unmount "$name" --checkpoint --discard-excluded
  fi
done
call_host host0 gc
call_host host1 verify --all
for name in plain limited owned restored git rescued other busy staged; do
  for host in host0 host1; do
    call_host "$host" fork "$name" jobs/copy --name "copy-$host-$name"
    # A restored file has a new mtime in its workspace's mounts, and the saved one in a fork.
    filter=''
    if [[ $name == restored ]]; then filter='s/ [0-9]+\.[0-9]+ / /'; fi
    describe_files jobs/copy | sed -E "$filter" | diff <(sed -E "$filter" "expected/$name") - >&2
    if [[ $name == git ]]; then [[ $(git -C jobs/copy fsck >&2 && git -C jobs/copy log -1 --format=%s) == Unsaved ]]; fi
    call_host "$host" discard /mnt/jobs/copy
  done
done
report_step "Nothing was lost; the writer had $(wc -l <expected/log) lines accepted"
