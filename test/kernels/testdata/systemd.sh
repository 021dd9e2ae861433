#!/usr/bin/env bash
# Runs in a guest, beside the program tine and the host's unit. It starts systemd in a PID namespace, with no other unit.
set -euo pipefail
cd /guest/programs
export PATH=$PWD:$PATH

wait_until() { until "$@"; do sleep 0.1; done; } # The guest has a timeout.

if (($# == 0)); then
  mkdir units generators
  for name in sysinit basic local-fs shutdown; do echo '[Unit]' >"units/$name.target"; done
  sed "s|/usr/bin/tine|$PWD/tine|; s|/etc/tine/host.toml|/tmp/cluster/nodes/host0/host.toml|" tine-host.service \
    >units/tine-host.service
  # systemd would reset the console, which has the test's output.
  touch console
  mount --bind console /dev/console
  container=other SYSTEMD_UNIT_PATH=$PWD/units:/run/systemd/transient SYSTEMD_GENERATOR_PATH=$PWD/generators \
    unshare --pid --fork --mount-proc /usr/lib/systemd/systemd --unit=basic.target </dev/null &>/dev/null &
  trap 'cat console' EXIT
  wait_until test -S /run/systemd/private
  nsenter --target "$(pgrep -P $!)" --pid --mount bash "$PWD/systemd.sh" inside
  exit
fi

PS4='+ $SECONDS '
set -x
export TINE_BPF_DEADLINE=false
tine dev up --dir /tmp/cluster --servers 1 --hosts 1 --timeout 5m --host-arg=--max-layer-headroom=64MiB
tine dev kill --dir /tmp/cluster --unmount host0
touch connection-timeout.pause # Under emulation a restart can take longer than that timeout.
cat >>units/tine-host.service <<END
[Service]
Environment=TINE_BPF_DEADLINE=false TINE_MAX_LAYER_HEADROOM=64MiB TINE_FAILPOINT_DIR=$PWD
END
systemctl daemon-reload
systemctl start tine-host
TINE_SOCKET=$(sed -n "s/^socket = ['\"]\(.*\)['\"]$/\1/p" /tmp/cluster/nodes/host0/host.toml)
export TINE_SOCKET
mkdir /tmp/source
echo base >/tmp/source/file
tine import /tmp/source main --timeout 5m
tine fork main /tmp/job --timeout 5m
cd /tmp/job

has_scope() { grep -q tine-watchdog "/proc/$(pgrep -nf ^grace-watchdog)/cgroup"; }
wait_until has_scope
systemctl kill --signal KILL tine-host
# The read waits for the daemon that systemd starts, and fails if the kill has reached the watchdog too.
[[ $(cat file) == base ]]
systemctl start tine-host
[[ $(systemctl show --value -p NRestarts tine-host) != 0 ]]

wait_until has_scope
cd /
systemctl stop tine-host
has_no_scope() { [[ -z $(systemctl list-units --all --no-legend 'tine-watchdog-*') ]]; }
wait_until has_no_scope
