#!/busybox sh
# shellcheck shell=sh
# The guest's init. Its root is the disk, with the host's /usr and /etc shared read-only. It runs /guest/command.sh.
set -e
/busybox mkdir -p /dev /disk
/busybox mount -t devtmpfs devtmpfs /dev
for module in /modules/*; do
  /busybox insmod "$module" || true # An accelerated checksum may need a processor feature that is not emulated.
done
/busybox mount -t ext4 -o discard /dev/vda /disk
cd /disk
/busybox mkdir usr etc dev proc sys run tmp var var/tmp
/busybox chmod 1777 tmp var/tmp
for name in usr etc; do
  /busybox mount -t 9p -o ro,trans=virtio,version=9p2000.L,cache=loose,msize=512000 "$name" "$name"
done
for name in bin sbin lib lib64; do
  /busybox ln -s "usr/$name" "$name"
done
/busybox mount --move /dev dev
/busybox ln -s /proc/self/fd dev/fd
/busybox ln -s fd/0 dev/stdin
/busybox ln -s fd/1 dev/stdout
/busybox ln -s fd/2 dev/stderr
/busybox mount -t proc proc proc
/busybox mount -t sysfs sysfs sys
/busybox mount -t cgroup2 cgroup2 sys/fs/cgroup
/busybox mount -t tmpfs tmpfs run
/busybox ip link set lo up
export PATH=/usr/sbin:/usr/bin HOME=/tmp TINE_BPF_DEADLINE=true
echo 'the guest has booted'
exec /busybox switch_root . /bin/bash -c 'bash /guest/command.sh; echo "exit status $?"; busybox poweroff -nf'
