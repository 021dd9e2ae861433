#!/usr/bin/env bash
# The orchestrator of main.go with curl and jq. It runs the attempts one after another.
# Usage: orchestrator.sh /ABSOLUTE/REPOSITORY NAME COMMAND...
set -euo pipefail
export REPOSITORY=$1 NAME=$2

# call_host METHOD BODY prints the reply. BODY is a jq expression, so values from the environment are escaped.
call_host() {
  local reply
  reply=$(jq -n "$2" | curl --silent --show-error --fail-with-body --json @- \
    --unix-socket "${TINE_SOCKET:-/run/tine/tine.sock}" "http://tine/tine.v1.HostService/$1") || {
    echo "$1: $reply" >&2
    return 1
  }
  echo "$reply"
}

BASE=main@$(call_host Import '{name: "main", path: env.REPOSITORY, git: true}' | jq -r .checkpoint.sequence)
export BASE ATTEMPT FORK WINNER=''
smallest_count=0
for ATTEMPT in 1 2 3; do
  FORK=$NAME-$ATTEMPT status=0
  path=$(call_host Fork '{ref: env.BASE, name: env.FORK, workspace_options: {labels: {task: env.NAME}}}' | jq -r .mount.path)
  (cd "$path" && "${@:3}") >&2 || status=$?
  call_host Unmount '{mount: env.FORK, checkpoint: true}' >/dev/null
  count=$(call_host Diff '{old_ref: env.BASE, new_ref: env.FORK}' | jq '.changes | length')
  if ((status == 0)) && [[ -z $WINNER || $count -lt $smallest_count ]]; then WINNER=$FORK smallest_count=$count; fi
done
: "${WINNER:?no attempt succeeded}"

path=$(call_host Fork '{ref: env.BASE, name: env.NAME}' | jq -r .mount.path)
call_host Restore '{mount: env.NAME, ref: env.WINNER}' >/dev/null
call_host Delete '{selector: ("task=" + env.NAME)}' >/dev/null
echo "$path"
