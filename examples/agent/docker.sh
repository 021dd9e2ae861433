#!/bin/sh
# Runs an agent as uid 4242 in a Docker container. Its files are saved as the workspace NAME.
# Usage: [ENGINE=podman] docker.sh REF NAME IMAGE COMMAND...
set -eu
ref=$1 name=$2
shift 2
directory=$(mktemp -d)
mkdir -m 755 "$directory/control"

tine fork "$ref" "$directory/workspace" --name "$name" --owner 4242:4242 --control-socket "$directory/control/tine.sock" \
  --autosave "${AUTOSAVE:-60s}" --exclude node_modules/ >&2
status=0
"${ENGINE:-docker}" run --rm -i --user 4242:4242 --cap-drop ALL --security-opt no-new-privileges --network none \
  -v "$(command -v tine):/usr/local/bin/tine:ro" -v "$directory/control:/run/tine:ro" \
  -v "$directory/workspace:/workspace" -w /workspace "$@" || status=$?
tine unmount "$name" --checkpoint --discard-excluded >&2
rmdir "$directory/control" "$directory"
exit "$status"
