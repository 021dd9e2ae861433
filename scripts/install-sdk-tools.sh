#!/usr/bin/env bash
# Installs what generates, checks and builds the SDKs into .tools/sdk.
set -euo pipefail
cd "$(dirname "$0")/.."
directory=$PWD/.tools/sdk
# This Python is the oldest that the SDK supports.
conda_packages=(python=3.10 hatchling=1.32.0 mypy=1.20.0 pip=26.2.1 ruff=0.16.9)

if [[ $(cat "$directory/python.versions" 2>/dev/null) != "${conda_packages[*]}" ]]; then
  rm -rf "$directory/python"
  micromamba create --quiet --yes --prefix "$directory/python" --channel conda-forge "${conda_packages[@]}"
  echo "${conda_packages[*]}" >"$directory/python.versions"
fi

versions=$(cat sdk/typescript/package{,-lock}.json | cksum)
if [[ $(cat "$directory/node.versions" 2>/dev/null) != "$versions" ]]; then
  mkdir -p "$directory/node"
  cp sdk/typescript/package{,-lock}.json "$directory/node"
  npm ci --silent --ignore-scripts --no-audit --no-fund --prefix "$directory/node"
  echo "$versions" >"$directory/node.versions"
fi
[[ -e sdk/typescript/node_modules ]] || ln -sfn ../../.tools/sdk/node/node_modules sdk/typescript/node_modules
