package e2e

import "fmt"

// compatibilityCase is something that jobs do. Each script must succeed, and print in a mount what it prints on ext4.
type compatibilityCase struct {
	name string
	// setup fills the snapshot. Each action is followed by a checkpoint, and by check in the mount and in a fork of it.
	setup   string
	actions []string
	check   string
	// maxUploadedBytes, if set, bounds each checkpoint.
	maxUploadedBytes uint64
	// isLarge keeps the case out of the second run, as another user in a container.
	isLarge bool
}

// rename fails on EXDEV, where mv would copy.
const scriptPrelude = `rename() { /usr/bin/python3 -c 'import os, sys; os.rename(*sys.argv[1:])' "$@"; }
python() { /usr/bin/python3 -; }
`

// printSeededMiB returns a command that prints the same incompressible bytes in every run. A test that bounds the
// upload after an edit needs that, because content decides where chunks end.
func printSeededMiB(count int) string {
	return fmt.Sprintf(`/usr/bin/python3 -c 'import random, sys; random.seed(1); `+
		`sys.stdout.buffer.writelines(random.randbytes(1 << 20) for _ in range(%d))'`, count)
}

var compatibilityCases = []compatibilityCase{
	{
		name:  "rename-directory",
		setup: `mkdir -p a/tree/sub b; for i in $(seq 60); do head -c 20000 /dev/urandom > a/tree/sub/$i; done`,
		actions: []string{
			`rename a/tree b/moved`,
			`echo edit > b/moved/sub/1; rm b/moved/sub/2; rename b/moved/sub b/moved/renamed`,
			`rename b/moved a/tree`,
		},
		check:            `find . | sort`,
		maxUploadedBytes: 20_000,
	},
	{
		name:  "replace-types",
		setup: `mkdir -p directory/old; echo old > directory/old/f; echo old > file; echo old > link`,
		actions: []string{
			`rm -r directory; mkdir directory; rm file link; mkdir file; echo new > file/child; ln -s file link`,
			`mkdir directory/old; rm -r file link; echo new > file; mkdir link`,
			`rm -r directory; echo file > directory`,
			`rm directory; mkdir directory`,
		},
		check: `ls -RF`,
	},
	{
		name:  "rename-over-and-git",
		setup: `echo old > file`,
		actions: []string{
			`echo new > file.tmp; mv file.tmp file; cat file`,
			`git init -q -b main repository; cd repository; echo tracked > f; git add f
			GIT_AUTHOR_DATE=@1000000000 GIT_COMMITTER_DATE=@1000000000 \
				git -c user.name=n -c user.email=e commit -qm message
			cd ..; git clone -q repository clone; cat clone/f; git -C clone fsck; git -C clone status --short
			git -C clone remote remove origin; rm -r {clone,repository}/.git/{index,logs}`,
		},
		check: `cat file; if [ -d clone ]; then git -C clone log --format=%H; fi`,
	},
	{
		name:  "same-size-and-mtime",
		setup: `echo aaaa > file; touch -d @1000000000.123456789 file`,
		actions: []string{
			`echo bbbb > file; touch -d @1000000000.123456789 file`,
			`echo cccc > file; touch -d @1000000000.123456789 file`,
			`touch -d @-5.5 file`,
		},
		check: `cat file; stat -c %.9Y file`,
	},
	{
		name:    "make",
		setup:   `printf 'all: a.o b.o\n%%.o: %%.c\n\tcp $< $@\n' > Makefile; echo a > a.c; echo b > b.c`,
		actions: []string{`make`, `make; until [ a.c -nt a.o ]; do echo edit > a.c; done`, `make`},
		check:   `make --dry-run`,
	},
	{
		name:    "equal-files",
		setup:   `mkdir a b; echo same > a/f; cp -p a/f a/g; cp -p a/f b/f; touch -r a b`,
		actions: []string{`cat a/f a/g b/f; echo changed >> a/f`},
		check:   `cat a/f a/g b/f`,
	},
	{
		name:  "hard-link",
		setup: `mkdir other; echo original > first`,
		actions: []string{
			`ln first other/second; echo one >> other/second; cat first`, `echo two >> first; cat other/second`,
		},
		check: `cat first other/second`,
	},
	{
		name: "links-in-a-snapshot",
		setup: `mkdir -p a/x b/y c
			for name in written unlinked replaced moved; do echo $name > a/x/$name; ln a/x/$name b/y; done
			ln a/x/{written,moved} c; ln -s written a/symlink; ln -P a/symlink c/symlink`,
		actions: []string{
			`echo more >> a/x/written`,
			`echo last >> a/x/unlinked; rm a/x/unlinked`,
			`echo new > temporary; mv temporary b/y/replaced`,
			`mv b/y renamed; rm c/written`,
			`chmod 600 c/moved; ln renamed/moved b/fourth; mv a d`,
			`rm -r d; echo again >> renamed/written`,
		},
		check: `find . ! -type d -printf '%p %n %m %s\n' | sort
			tar -c --sort=name . | tar -tv | grep -o '[^ ]* link to.*' || true`,
	},
	{
		name:  "locks-and-inotify",
		setup: `mkdir watched; echo data > locked`,
		actions: []string{`flock locked bash -c '! flock -n locked true'; flock -n locked echo released
python <<'END'
import ctypes, fcntl, os, struct
with open("locked", "r+") as held:
    fcntl.lockf(held, fcntl.LOCK_EX, 2, 0)
    if os.fork() == 0:
        with open("locked", "r+") as other:
            fcntl.lockf(other, fcntl.LOCK_EX | fcntl.LOCK_NB, 2, 2)
            try:
                fcntl.lockf(other, fcntl.LOCK_EX | fcntl.LOCK_NB, 2, 0)
            except BlockingIOError:
                os._exit(7)
        os._exit(0)
    assert os.waitstatus_to_exitcode(os.wait()[1]) == 7
libc = ctypes.CDLL(None)
events = libc.inotify_init()
libc.inotify_add_watch(events, b"watched", 0x3c2)
with open("watched/new", "w") as created:
    created.write("x")
os.rename("watched/new", "watched/moved")
os.unlink("watched/moved")
data = os.read(events, 4096)
while data:
    _, mask, _, length = struct.unpack_from("iIII", data)
    print(hex(mask), data[16:16 + length].rstrip(b"\0"))
    data = data[16 + length:]
END`},
	},
	{
		name:  "sockets-and-fifos",
		setup: `echo old > fifo`,
		actions: []string{`rm fifo; mkfifo fifo; echo through > fifo & cat fifo; wait
python <<'END'
import socket
server, client = socket.socket(socket.AF_UNIX), socket.socket(socket.AF_UNIX)
server.bind("socket")
server.listen()
client.connect("socket")
client.send(b"hello")
print(server.accept()[0].recv(5))
END`},
		check: `test ! -f fifo`,
	},
	{
		name: "modes",
		setup: `cp /bin/echo program; echo x > chmodded; mkdir empty locked readonly; echo x > locked/f
			echo x > readonly/f; chmod 555 readonly`,
		actions: []string{
			`./program runs; chmod 4711 chmodded; mkdir -m 1777 new; chmod 000 locked`,
			`chmod 000 chmodded; chmod 750 .`,
		},
		check: `./program runs; stat -c '%a %n' . *`,
	},
	{
		name:  "symlinks",
		setup: `ln -s missing dangling; ln -s /etc/passwd absolute; ln -s loop loop`,
		actions: []string{
			`ln -s /etc new-absolute; ln -s b a; ln -s a b; ln -sfn elsewhere dangling
				ln -s "$(printf 'x%.0s' $(seq 4095))" long`,
		},
		check: `readlink *`,
	},
	{
		name: "names",
		setup: `touch 'a b' $'new\nline' $'\xff\xfe' "$(printf 'n%.0s' $(seq 255))" ` +
			`Case case .wh.file .wh..wh..opq $'\e[31m'`,
		actions: []string{
			`for name in * .wh.*; do echo edit > "$name"; done; mkdir $'\xfd'; touch $'\xfd/.wh.x' file`,
			`name=$(printf 'd%.0s' $(seq 200)); for i in $(seq 25); do mkdir "$name"; cd "$name"; done; echo deep > f`,
			`name=$(printf 'd%.0s' $(seq 200)); for i in $(seq 25); do cd "$name"; done; echo deeper >> f`,
		},
		check: `find . -type f -printf '%d %s %f\0' | sort -z | od -c`,
	},
	{
		name:  "tools",
		setup: `mkdir -p src/{a,b}/{c,d}; for d in src/*/*; do seq 20000 > $d/numbers; ln -s numbers $d/link; done`,
		actions: []string{
			`df . > /dev/null; du -sb --exclude='*/[abcd]' src/a/c/numbers; test "$(du -sk src | cut -f1)" -ge 400
				rg -c 1234 --sort path src
			tar -cf archive.tar src; mkdir out; tar -xf archive.tar -C out; rm archive.tar; cp -a src copy
			rsync -a src/ synced/
			diff -r src out/src; rsync -ani src/ copy/`,
			`rm -rf src out`,
		},
		check: `rg -c 1234 --sort path .; tar -c --sort=name . | tar -t`,
	},
	{
		name:             "wide-directory",
		setup:            `mkdir wide; cd wide; seq 100000 | xargs touch`,
		actions:          []string{`echo edit > wide/50000; rm wide/7; touch wide/new`},
		check:            `ls wide | cksum`,
		maxUploadedBytes: 150_000,
		isLarge:          true,
	},
	{
		name:  "sparse-file",
		setup: `truncate -s 10G base; echo base | dd of=base bs=1M seek=7000 conv=notrunc status=none`,
		actions: []string{
			`truncate -s 10G sparse; echo middle | dd of=sparse bs=1M seek=5000 conv=notrunc status=none`,
			`echo edit | dd of=base bs=1M seek=100 conv=notrunc status=none`,
		},
		check:            `stat -c %s *`,
		maxUploadedBytes: 50_000,
		isLarge:          true,
	},
	{
		name:             "one-page-of-a-large-file",
		setup:            printSeededMiB(1024) + ` > large`,
		actions:          []string{`seq 900 | dd of=large bs=4k seek=100000 conv=notrunc status=none`},
		maxUploadedBytes: 600_000,
		isLarge:          true,
	},
}
