#!/usr/bin/env bash
# Usage: run.sh KIT SERIES_FILE OUTPUT_DIRECTORY [--namespaces]
# Runs each line of SERIES_FILE as a step of machine.sh on every machine of KIT/machines, and collects the results.
# Machines are reached with ssh as root, and need this checkout and KIT at the same paths. With --namespaces they are
# network namespaces on this machine, whose addresses must be in one /24.
set -euo pipefail
if [[ ${4:-} == --namespaces ]]; then
  exec unshare --net --mount --propagation private --pid --fork --kill-child --mount-proc "$0" "${@:1:3}" --inside
fi
machine_script=$(realpath "$(dirname "$0")/machine.sh")
kit=$(realpath "$1") series_file=$2 output_directory=$(realpath --canonicalize-missing "$3") mode=${4:-ssh}
state=${STATE_DIRECTORY:-/var/lib/tine-fleet}
mapfile -t addresses < <(awk '{ print $2 }' "$kit/machines")
variables=()
for name in DAEMON_COUNT FILE_COUNT LEAD_SECONDS STEP_TIME_LIMIT CACHE_SIZE; do
  [[ ! -v $name ]] || variables+=("$name=${!name}")
done

create_namespaces() {
  mount -t tmpfs tmpfs /run
  ip link add bridge up type bridge
  for index in "${!addresses[@]}"; do
    ip netns add "machine$index"
    ip link add "port$index" up master bridge type veth peer name link netns "machine$index"
    ip -n "machine$index" address add "${addresses[index]}/24" dev link
    ip -n "machine$index" link set dev link up
    ip -n "machine$index" link set dev lo up
    mkdir -p "$state/$index" "$state/view"
    # Each machine has a mount namespace, in which its directory is at the same path as the others'.
    # shellcheck disable=SC2016 # The inner shell expands its arguments.
    nsenter --net="/run/netns/machine$index" unshare --mount --propagation private \
      sh -c 'mount --bind "$1" "$2" && exec sleep infinity' sh "$state/$index" "$state/view" &
    namespace_process_ids+=($!)
    until [[ $(<"/proc/$!/comm") == sleep ]]; do sleep 0.01; done
  done
  state=$state/view
}

# Usage: run_on_machine INDEX COMMAND...
run_on_machine() {
  if [[ $mode == ssh ]]; then
    ssh -n "root@${addresses[$1]}" "$(printf '%q ' "${@:2}")"
  else
    nsenter --target "${namespace_process_ids[$1]}" --net --mount "${@:2}" </dev/null
  fi
}

namespace_process_ids=()
[[ $mode == ssh ]] || create_namespaces
status=0
while read -ra words; do
  [[ ${words[0]:-#} != \#* ]] || continue
  echo "${words[*]}"
  process_ids=()
  for index in "${!addresses[@]}"; do
    run_on_machine "$index" env "${variables[@]}" "$machine_script" "$kit" "$index" "$state" "$state/results" "${words[@]}" &
    process_ids+=($!)
  done
  for process_id in "${process_ids[@]}"; do wait "$process_id" || status=1; done
done <"$series_file"

for index in "${!addresses[@]}"; do
  mkdir -p "$output_directory/machine$index"
  run_on_machine "$index" tar -C "$state/results" -c . | tar -C "$output_directory/machine$index" -x
done
exit "$status"
