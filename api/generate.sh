#!/usr/bin/env bash
# Regenerates the Go code of the protobuf API, and the SDKs' messages and methods. It needs buf on PATH.
set -euo pipefail
cd "$(dirname "$0")"
buf generate
buf generate --template buf.gen.sdk.yaml
