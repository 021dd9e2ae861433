#!/usr/bin/env bash
# Builds dist/: an archive and a .deb for each architecture, and their checksums.
# Usage: [ARCHITECTURES=amd64] scripts/release.sh [VERSION]
set -euo pipefail
cd "$(dirname "$0")/.."
umask 022

version=${1:-$(git describe --tags --match 'v[0-9]*' --dirty 2>/dev/null || echo "v0.0.0-g$(git describe --always --dirty)")}
version=${version#v}
if [[ ! $version =~ ^[0-9]+\.[0-9]+\.[0-9]+(-[0-9A-Za-z.-]+)?$ ]]; then
  echo "Version '$version': expected MAJOR.MINOR.PATCH with an optional -SUFFIX." >&2
  exit 2
fi
SOURCE_DATE_EPOCH=$(git log -1 --format=%ct)
export SOURCE_DATE_EPOCH

rm -rf dist
for architecture in ${ARCHITECTURES:-amd64 arm64}; do
  name=tine_${version}_linux_$architecture
  stage=dist/$name
  mkdir -p "$stage/completions" "$stage/deploy"
  CGO_ENABLED=0 GOOS=linux GOARCH=$architecture go build -trimpath -o "$stage/tine" \
    -ldflags "-s -w -X github.com/nuvola-labs/tine/internal/base/version.release=v$version" ./cmd/tine
  for shell in bash fish zsh; do
    go run ./cmd/tine completion "$shell" >"$stage/completions/tine.$shell"
  done
  cp -r ./*.md docs examples "$stage/"
  cp -r deploy/*/ "$stage/deploy/"
  rm -r "$stage/deploy/package"
  tar --directory dist --sort=name --owner=0 --group=0 --numeric-owner --mtime="@$SOURCE_DATE_EPOCH" -czf "dist/$name.tar.gz" "$name"
  (cd "$stage" && ARCHITECTURE=$architecture VERSION=$version go run github.com/goreleaser/nfpm/v2/cmd/nfpm@v2.48.0 \
    package --config ../../deploy/package/nfpm.yaml --packager deb --target "../$name.deb")
  rm -r "$stage"
done
(cd dist && sha256sum ./*.deb ./*.tar.gz | tee SHA256SUMS)
