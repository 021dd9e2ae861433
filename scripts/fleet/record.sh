#!/usr/bin/env bash
# Usage: record.sh LINUX_SOURCE_ARCHIVE OUTPUT_DIRECTORY
# Writes the recorded workload of a fleet run: real.tar.zst, which holds real/ for the generated tree, and recordings/.
# recordings-toolchain/ is a heavier set, whose go jobs also read the compiler's binaries from the tree.
# The tools are make with gcc in Linux, and go in its own source. It needs strace, flex, bison, bc and libelf's headers.
set -euo pipefail
tine=$(realpath "${TINE:-bin/tine}")
archive=$(realpath "${1:?name an archive of the source of Linux}")
mkdir -p "${2:?name an output directory}/recordings"
output_directory=$(realpath "$2")
directory=$(mktemp -d)
trap 'rm -rf "$directory"' EXIT
tree=$directory/tree
mkdir -p "$tree/real/linux"

tar -C "$tree/real/linux" --strip-components 1 -xf "$archive" --exclude '*/drivers/gpu/drm/amd/include' \
  --exclude '*/Documentation/devicetree' --exclude '*/boot/dts'
cp -r "$(go env GOROOT)" "$tree/real/go"

make -s -C "$tree/real/linux" O="$directory/build" -j4 defconfig prepare
for object in kernel/{fork,signal,sys,exit} mm/{memory,mmap,filemap} fs/{namei,exec,ext4/inode,proc/base} \
  net/{socket,core/dev,ipv4/tcp,ipv6/udp}; do
  "$tine" bench record "$tree" "$output_directory/recordings/make-${object//\//-}" -- \
    make -s -C "$tree/real/linux" O="$directory/build" "$object.o"
done

go=$(go env GOROOT)/bin/go
export GOROOT=$tree/real/go GOCACHE=$directory/cache GOTOOLCHAIN=local GOFLAGS=
mkdir -p "$output_directory/recordings-toolchain"
cp "$output_directory"/recordings/make-* "$output_directory/recordings-toolchain"
for package in archive/zip crypto/{tls,x509} database/sql debug/elf encoding/{gob,json,xml} expvar go/{build,types} \
  html/template image/png log/slog mime/multipart net/{http,mail,rpc,smtp} os/exec regexp runtime/pprof testing \
  cmd/{asm,cgo,compile,cover,go,link,vet}; do
  name=go-${package//\//-}
  GODEBUG=goindex=0 "$tine" bench record "$tree" "$output_directory/recordings/$name" -- \
    "$go" -C "$GOROOT/src" list -deps -test "$package" 2>/dev/null
  "$tine" bench record "$tree" "$output_directory/recordings-toolchain/$name" -- \
    "$GOROOT/bin/go" -C "$GOROOT/src" list -deps -test -f '{{.Stale}}' "$package" 2>/dev/null
done
tar -C "$tree" --zstd -cf "$output_directory/real.tar.zst" real
