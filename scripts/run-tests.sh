#!/usr/bin/env bash
# Runs `go test` in private mount and PID namespaces, so that even a crashed test leaves no mount or process.
# A skipped test is a failure, and go vet is left to the linters. The arguments are those of `go test`.
set -euo pipefail
cd "$(dirname "$0")/.."

if ((EUID != 0)); then
  echo "The tests mount filesystems, so they need root: sudo env PATH=\"\$PATH\" make test" >&2
  exit 1
fi
# A test must not depend on its caller's environment, so only the toolchain's settings and TINE_TEST_* remain.
for name in $(compgen -e); do
  case ${name^^} in
  PATH | HOME | TMPDIR | XDG_CACHE_HOME | GO* | CGO_* | CC | *_PROXY | SSL_CERT_* | PYENV_* | TINE_TEST_*) ;;
  *) export -n "${name?}" ;;
  esac
done
umask 022
export AWS_EC2_METADATA_DISABLED=true
# Only the tests in virtual machines load BPF programs.
export TINE_BPF_DEADLINE=false
export PATH=$PATH:/usr/sbin:/sbin
export TINE_TEST_NEWEST_GIT=$PWD/.tools/conda/bin/git
test_tags=failpoint
# shellcheck source=/dev/null
[[ " $* " != *" -race "* ]] || source scripts/race-settings.sh
events=$(mktemp)
trap 'rm -f "$events"' EXIT

# The shell is the namespace's init process, and reaps the daemons that the tests detach.
# With sched_autogroup_enabled the kernel divides CPU time equally among sessions, and every detached daemon is one. So
# each test binary gets a session too. Otherwise all of them together would have the share of one daemon.
unshare --mount --propagation private --pid --kill-child --mount-proc bash -c '"$@"; exit' init \
  gotestsum --format pkgname --format-hide-empty-pkg --jsonfile "$events" -- \
  -exec 'setsid --wait' -count=1 -timeout=30m -vet=off -tags "$test_tags" "$@" </dev/null

skipped=$(jq -r 'select(.Action == "skip" and .Test != null) | "\(.Package) \(.Test)"' "$events")
if [[ -n $skipped ]]; then
  printf 'These tests were skipped:\n%s\n' "$skipped" >&2
  exit 1
fi
