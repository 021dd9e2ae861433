#!/usr/bin/env bash
# Fails if the committed protobuf code differs from what the schemas generate. It leaves the new code in place.
set -euo pipefail
cd "$(dirname "$0")/.."

hash_generated_files() {
  find api internal sdk/python/src sdk/typescript/src -type f \( -name '*.pb.go' -o -name '*.connect.go' \
    -o -name messages.py -o -name _service.py -o -path 'sdk/*/generated/*' \) -print0 | sort -z | xargs -0 sha256sum
}

before=$(hash_generated_files)
api/generate.sh
if ! diff <(echo "$before") <(hash_generated_files); then
  echo "The generated code was out of date and has been regenerated; commit it." >&2
  exit 1
fi
