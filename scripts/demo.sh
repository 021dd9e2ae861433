#!/usr/bin/env bash
# Shows the main job on a temporary local cluster, with the wall time of each command.
# Usage: [FILE_COUNT=50000] scripts/demo.sh TINE_BINARY
set -euo pipefail

if ((EUID != 0)); then
  echo "The demo mounts filesystems, so it needs root: sudo env PATH=\"\$PATH\" make demo" >&2
  exit 1
fi
binary=$(realpath "$1")
file_count=${FILE_COUNT:-50000}
# Layers need a disk, and /tmp is often in memory.
directory=$(mktemp -d "${TMPDIR:-/var/tmp}/tine-demo.XXXXXX")

tine() { "$binary" "$@"; }

clean_up() {
  cd /
  if [[ -e $directory/cluster/dev-cluster.json ]]; then
    tine dev down --dir "$directory/cluster" >/dev/null
  fi
  rm -rf --one-file-system "$directory"
}
trap clean_up EXIT

print_heading() { printf '\n# %s\n' "$1"; }

# run_timed prints a command line, runs it, and prints its wall time.
run_timed() {
  printf '$ %s\n' "$1"
  local start=${EPOCHREALTIME//[.,]/}
  eval "$1"
  printf '  [%d ms]\n' $(((${EPOCHREALTIME//[.,]/} - start) / 1000))
}

cd "$directory"
export TINE_SOCKET=$directory/cluster/nodes/host0/tine.sock

print_heading "Start three servers and two hosts on the embedded store."
run_timed "tine dev up --dir cluster"

print_heading "Generate a repository and import it."
run_timed "tine bench generate repository --files $file_count"
run_timed "tine import repository main"
(cd repository && find . -type f) | sort | sed -n 1,1000p >working-set
edited_path=$(sed -n '1s,^\./,,p' working-set)

print_heading "A job forks it on a host with an empty cache, and reads up to 1,000 files."
export TINE_SOCKET=$directory/cluster/nodes/host1/tine.sock
run_timed "tine fork main job --name job"
run_timed "(cd job && xargs -d '\n' cat <../working-set | wc -c)"

print_heading "It edits two files and saves them."
run_timed "echo edited >>job/${edited_path@Q} && echo notes >job/NOTES"
run_timed "tine status job"
run_timed "tine checkpoint job -m 'First edit'"

print_heading "Its host is lost, with its disk. The job resumes on the other host."
run_timed "tine dev kill host1 --dir cluster --unmount >/dev/null && rm -r cluster/nodes/host1/data"
export TINE_SOCKET=$directory/cluster/nodes/host0/tine.sock
run_timed "tine mount job resumed --force"
run_timed "tine log job"
run_timed "tine diff main job"

print_heading "Every file equals the original with the same two edits."
echo edited >>"repository/$edited_path"
echo notes >repository/NOTES
run_timed "diff -r --no-dereference repository resumed && echo identical"
run_timed "tine unmount resumed"

print_heading "Done. To keep a cluster running: $1 dev up"
