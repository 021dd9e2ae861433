#!/bin/sh
# Runs a command in the current mount, and undoes its changes if it fails. They stay in the history.
# Usage: rollback.sh COMMAND...
before=$(tine checkpoint --quiet) || exit 125
"$@" && exit
status=$?
tine restore "$before" >&2 || exit 125
exit "$status"
