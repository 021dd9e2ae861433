package recipes_test

import "testing"

// remoteSetup connects the test's network namespace to another one, which echoes on port 7007 of two addresses.
const remoteSetup = `
	mkdir remote; unshare --net bash -ec 'cd remote; touch created; until [ -e linked ]; do sleep 0.02; done
		ip address add 192.0.2.2/24 dev remote; ip address add 2001:db8::2/64 dev remote nodad; ip link set remote up
		until stand-in echo 192.0.2.2:7007 [2001:db8::2]:7007; do sleep 0.02; done' </dev/null >&2 &
	wait_until test -e remote/created
	ip link add local type veth peer name remote netns $!; ip link set local up
	ip address add 192.0.2.1/24 dev local; ip address add 2001:db8::1/64 dev local nodad
	touch remote/linked; wait_until test -e remote/listening
`

func TestIsolatedJobReachesOtherMachines(t *testing.T) {
	t.Parallel()
	const refusals = "connection refused\nconnection refused\n"
	newStandInFixture(t).runAsEachUser(refusals+refusals+"network is unreachable", remoteSetup, `
		head -c 20M /dev/urandom >stream; head -c 9001 /dev/urandom >datagram
		cat >job <<-'END'
		print_failure() { echo | stand-in send $1 $2 2>&1 | sed 's/.*: //'; }
		for host in 192.0.2.2 [2001:db8::2]; do
			stand-in send tcp $host:7007 <$SCRATCH/stream | cmp - $SCRATCH/stream
			stand-in send udp $host:7007 <$SCRATCH/datagram | cmp - $SCRATCH/datagram
			print_failure tcp $host:7008; print_failure udp $host:7008
		done
		print_failure tcp 198.51.100.1:7007
		echo nested | tine run main --rm --at $PWD -- stand-in send tcp 192.0.2.2:7007 | grep -q nested
		END
		tine run main --rm --at checkout -- bash -e $PWD/job`)
}

func TestDataThatAJobSendsAsItExitsArrives(t *testing.T) {
	t.Parallel()
	newStandInFixture(t).runAsEachUser("3145728", "", `
		python3 -c 'import socket, time
server = socket.create_server(("127.0.0.1", 7007)); open("listening", "w").close()
connection, size = server.accept()[0], 0
while block := connection.recv(65536): size += len(block); time.sleep(0.005)
print(size)' &
		wait_until test -e listening
		tine run main --rm --at checkout --host-port 7007 -- bash -c 'head -c 3M /dev/zero >/dev/tcp/127.0.0.1/7007'
		wait $!`)
}

func TestIsolatedJobReachesOnlyTheNamedServicesOfItsHost(t *testing.T) {
	t.Parallel()
	const setup = remoteSetup + `echo 'nameserver 127.0.0.53' >resolver; mount --bind resolver /etc/resolv.conf
		(cd remote; rm listening; exec stand-in echo 127.0.0.53:53 </dev/null >&2) & wait_until test -e remote/listening
	`
	newStandInFixture(t).runAsEachUser("yes yes yes yes yes yes yes no no no no", setup, `
		export SSH_AUTH_SOCK=$TMPDIR/agent https_proxy=http://localhost:3128
		stand-in echo 127.0.0.1:{3128,5432,8125,4226} 192.0.2.1:4226 $SSH_AUTH_SOCK $TMPDIR/other &
		wait_until test -e listening
		tine run main --rm --at checkout --host-port 5432 --host-port 8125/udp -- bash -c '
			for target in {udp,tcp}\ 127.0.0.53:53 tcp\ {127.0.0.1:{3128,5432},[::1]:5432} udp\ 127.0.0.1:8125 \
				"unix $SSH_AUTH_SOCK" tcp\ {127.0.0.1,192.0.2.1}:4226 udp\ 127.0.0.1:4226 "unix $TMPDIR/other"; do
				echo yes | stand-in send $target || echo no
			done' | xargs`)
}

func TestHostReachesOnlyThePublishedPortsOfAJob(t *testing.T) {
	t.Parallel()
	newStandInFixture(t).runAsEachUser("published", "", `
		tine run main --rm --at checkout --publish 3000 -- \
			sh -c 'cd $SCRATCH; exec stand-in echo 127.0.0.1:3000 :3001' &
		wait_until test -e listening
		echo published | stand-in send tcp 127.0.0.1:3000; expect_status 1 stand-in send tcp 127.0.0.1:3001
		expect_status 125 tine run main --rm --at checkout --publish 3000 -- true 2>&1 | grep -q 'already in use'
		kill $!; expect_status 143 wait $!`)
}
