#!/usr/bin/env bash
# Regenerates the Go code of the protobuf API. It needs buf on PATH.
set -euo pipefail
cd "$(dirname "$0")"
buf generate
