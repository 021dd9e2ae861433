#!/usr/bin/env bash
# Lints and type-checks the SDKs, with their examples and their tests.
set -euo pipefail
cd "$(dirname "$0")/.."
PATH=$PWD/.tools/sdk/python/bin:$PWD/.tools/sdk/node/node_modules/.bin:$PATH
python_paths=(sdk/python/src examples/orchestrator test/sdk/testdata)
typescript_paths=(sdk/typescript/src/*.ts examples/orchestrator/*.mts test/sdk/testdata/*.mts)

ruff check --no-cache --config sdk/python/pyproject.toml "${python_paths[@]}"
ruff format --no-cache --config sdk/python/pyproject.toml --check "${python_paths[@]}"
mypy --strict --cache-dir .tools/sdk/mypy-cache "${python_paths[@]}"
tsc --project sdk/typescript
eslint --config sdk/typescript/eslint.config.js --max-warnings 0 "${typescript_paths[@]}" sdk/typescript/src/generated
prettier --print-width 120 --log-level warn --check "${typescript_paths[@]}"
