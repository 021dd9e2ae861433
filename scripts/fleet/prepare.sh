#!/usr/bin/env bash
# Usage: prepare.sh KIT BUILD_NAME TINE_BINARY [flags of tine cluster init]
# Adds a build of Tine to KIT, the directory that every machine of a fleet run gets, with a new cluster's certificates.
# KIT/machines has one line "ROLE ADDRESS" for each machine: servers, store nodes, one importer and hosts.
set -euo pipefail
kit=${1:?name the directory of the kit} build=$1/builds/${2:?name the build} binary=${3:?name the binary}
shift 3
# shellcheck source=scripts/fleet/store.sh
source "$(dirname "$0")/store.sh"
directory=$(mktemp -d)
trap 'rm -r "$directory"' EXIT

mkdir -p "$build"
cp "$binary" "$build/tine"
printf '[default]\naws_access_key_id = %s\naws_secret_access_key = %s\n' "$store_key_id" "$store_secret_key" \
  >"$directory/credentials"
"$binary" cluster init --dir "$directory/cluster" --store-bucket tine --store-credentials-file "$directory/credentials" \
  --servers "$(awk '$1 == "server" { print "server" NR - 1 "=" $2 }' "$kit/machines" | paste -sd ,)" \
  --store-endpoints "$(printf 'http://%s:9000\n' "${store_addresses[@]}" | paste -sd ,)" "$@" >/dev/null
awk -v count="${DAEMON_COUNT:-3}" '$1 ~ /^(host|importer)$/ { for (i = 0; i < count; i++) print "host" NR - 1 "-" i }' \
  "$kit/machines" | xargs "$binary" cluster issue --dir "$directory/cluster" >/dev/null
tar -C "$directory/cluster/nodes" -czf "$build/nodes.tgz" .
