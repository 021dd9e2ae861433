#!/usr/bin/env bash
# Usage: run-phases.sh PHASE...
# Runs each phase, also after a failure. A phase is a target of make, or several that run concurrently, joined by "+".
# It then prints the first lines of each failed test, each target's time and result, and how many of the machine's
# processors were busy on average.
set -euo pipefail
cd "$(dirname "$0")/.."

log_directory=$(mktemp -d)
trap 'rm -rf "$log_directory"' EXIT

read_busy_ticks() { awk '$1 == "cpu" { printf "%.0f", $2 + $3 + $4 + $7 + $8 }' /proc/stat; }

run_target() {
  local start=$SECONDS start_ticks result=passed duration
  start_ticks=$(read_busy_ticks)
  echo "=== $1"
  make --no-print-directory "$1" 2>&1 | tee "$log_directory/$1.log" || result=FAILED
  duration=$((SECONDS - start))
  printf '%-18s %5d s %4d busy  %s\n' "$1" "$duration" \
    $((($(read_busy_ticks) - start_ticks) / $(getconf CLK_TCK) / (duration > 0 ? duration : 1))) "$result" \
    >>"$log_directory/summary"
  [[ $result == passed ]]
}

status=0
for phase in "$@"; do
  IFS=+ read -ra targets <<<"$phase"
  declare -A process_ids=()
  for target in "${targets[@]:1}"; do
    run_target "$target" >"$log_directory/$target" 2>&1 &
    process_ids[$target]=$!
  done
  run_target "${targets[0]}" || status=1
  for target in "${targets[@]:1}"; do
    wait "${process_ids[$target]}" || status=1
    cat "$log_directory/$target"
  done
done
grep --no-filename --text --after-context=10 '^=== FAIL' "$log_directory"/*.log || true
cat "$log_directory/summary"
printf '%-18s %5d s\n' total "$SECONDS"
exit "$status"
