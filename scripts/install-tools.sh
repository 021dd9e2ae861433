#!/usr/bin/env bash
# Installs what the tests need and the machine lacks: Debian packages, and pinned versions under .tools/.
set -euo pipefail
cd "$(dirname "$0")/.."
tools_directory=$PWD/.tools

# Each Debian package, by a command or a file that it provides.
declare -A debian_packages=(
  [busybox]=busybox-static [bwrap]=bubblewrap [catatonit]=catatonit [podman]=podman [runc]=runc
  [curl]=curl [gcc]=gcc [getfattr]=attr [git]=git [ip]=iproute2 [jq]=jq [losetup]=mount [make]=make
  [mkfs.ext4]=e2fsprogs [mkfs.xfs]=xfsprogs [nft]=nftables [ps]=procps [rg]=ripgrep [rsync]=rsync
  [shellcheck]=shellcheck [spin]=spin [sqlite3]=sqlite3 [strace]=strace [unshare]=util-linux
  [cpio]=cpio [depmod]=kmod [qemu-system-x86_64]=qemu-system-x86 [xz]=xz-utils
  [cmake]=cmake [ninja]=ninja-build [npm]=npm [systemctl]=systemd
  [/usr/lib/python3/dist-packages/git]=python3-git [/usr/lib/python3/dist-packages/pygit2]=python3-pygit2
  [/usr/share/doc/python3-venv]=python3-venv [/usr/bin/python3]=python3 [/usr/include/stdio.h]=libc6-dev
)
conda_packages=(buf=1.66.0 garage=2.2.0 git=2.56.0 golangci-lint=2.12.2 minio-server=2025.01.20.14.49.07)
guest_modules=(virtio_pci virtio_blk 9pnet_virtio 9p crc32c_generic ext4 loop overlay fuse)
pnpm_package=pnpm@9.15.9
go_packages=(gotest.tools/gotestsum@v1.13.0)

install_debian_packages() {
  local missing=() command
  for command in "${!debian_packages[@]}"; do
    [[ $command == /* && -e $command ]] || PATH=$PATH:/usr/sbin:/sbin command -v "$command" >/dev/null ||
      missing+=("${debian_packages[$command]}")
  done
  ((${#missing[@]} > 0)) || return 0
  if ((EUID != 0)) || ! command -v apt-get >/dev/null; then
    echo "The tests need these Debian packages; install them, or run as root on Debian: ${missing[*]}" >&2
    exit 1
  fi
  apt-get update -qq
  DEBIAN_FRONTEND=noninteractive apt-get install -qq -y --no-install-recommends "${missing[@]}"
}

install_pinned_tools() {
  local versions="${conda_packages[*]} ${go_packages[*]}" package
  [[ $(cat "$tools_directory/versions" 2>/dev/null) != "$versions" ]] || return 0
  if ! command -v micromamba >/dev/null; then
    echo "micromamba is not on PATH. The tests use it to install ${conda_packages[*]} from conda-forge." >&2
    echo "Install it (https://mamba.readthedocs.io) and run this again." >&2
    exit 1
  fi
  echo "Installing $versions into $tools_directory"
  rm -rf "$tools_directory"
  mkdir -p "$tools_directory/bin"
  micromamba create --quiet --yes --prefix "$tools_directory/conda" --channel conda-forge "${conda_packages[@]}"
  # Only these go on PATH. The system's git stays the default, and the tests run the newest one as well.
  ln -s ../conda/bin/{buf,garage,golangci-lint,minio} "$tools_directory/bin/"
  for package in "${go_packages[@]}"; do
    GOBIN=$tools_directory/bin go install "$package"
  done
  echo "$versions" >"$tools_directory/versions"
}

install_pnpm() {
  local directory=$tools_directory/$pnpm_package
  [[ -x $directory/node_modules/.bin/pnpm ]] ||
    npm install --silent --no-save --ignore-scripts --prefix "$directory" "$pnpm_package"
  [[ $tools_directory/bin/pnpm -ef $directory/node_modules/.bin/pnpm ]] ||
    ln -sf "../$pnpm_package/node_modules/.bin/pnpm" "$tools_directory/bin/"
}

# Installing Debian's prometheus package would start a service, so only its two programs are unpacked.
unpack_prometheus() {
  [[ ! -x $tools_directory/bin/promtool ]] || return 0
  mkdir -p "$tools_directory/prometheus"
  cd "$tools_directory/prometheus"
  apt-get download -qq prometheus || { apt-get update -qq && apt-get download -qq prometheus; }
  dpkg-deb --extract prometheus_*.deb .
  rm prometheus_*.deb
  ln -s ../prometheus/usr/bin/{prometheus,promtool} "$tools_directory/bin/"
}

# unpack_kernel VERSION METAPACKAGE unpacks the current point release for test/kernels, with the modules that a guest
# loads. It is never installed, so the machine's own boot does not change.
unpack_kernel() (
  local directory=$tools_directory/kernels/$1 package index=100
  [[ ! -e $directory/vmlinuz ]] || return 0
  rm -rf "$directory"
  mkdir -p "$directory"
  cd "$directory"
  download_kernel() {
    package=$(apt-cache depends "$1" | awk '$1 == "Depends:" && $2 ~ /^linux-image-/ { print $2 }')
    [[ -n $package ]] && apt-get download -qq "$package"
  }
  download_kernel "$2" || { apt-get update -qq && download_kernel "$2"; }
  dpkg-deb --fsys-tarfile ./*.deb | tar --extract --wildcards --transform 's,^\./usr/,./,' \
    --exclude '*/kernel/sound' --exclude '*/kernel/drivers/'{gpu,media,net,scsi,usb,infiniband,staging} \
    './boot/vmlinuz-*' '*/lib/modules'
  depmod --basedir . "${package#linux-image-}"
  mkdir modules
  modprobe --dirname . --set-version "${package#linux-image-}" --show-depends --all "${guest_modules[@]}" |
    awk '$1 == "insmod" && !seen[$2]++ { print $2 }' | while read -r module; do
    # The prefix is the order of loading.
    index=$((index + 1))
    xz --decompress --stdout --force "$module" >"modules/$index-$(basename "${module%.xz}")"
  done
  mv boot/vmlinuz-* vmlinuz
  rm -rf ./*.deb boot lib
)

install_debian_packages
install_pinned_tools
scripts/install-git-libraries.sh
scripts/install-sdk-tools.sh
install_pnpm
unpack_prometheus
unpack_kernel 6.1 linux-image-amd64
unpack_kernel 6.12 linux-image-6.12-amd64
