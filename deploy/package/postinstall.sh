#!/bin/sh
# No service is started or restarted: a new node has no certificate yet, and a restart would interrupt jobs.
set -e
getent group tine >/dev/null || groupadd --system tine
if [ -d /run/systemd/system ]; then
  systemctl daemon-reload
fi
