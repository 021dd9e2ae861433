package recipes_test

import (
	"errors"
	"fmt"
	"io"
	"net"
	"os"
	"os/exec"
	"os/signal"
	"path/filepath"
	"strconv"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/nuvola-labs/tine/internal/dev/devcluster"
)

// standInName is the name under which the test binary is a build tool with a daemon, and a network client and server:
//
//	stand-in build KIND            has the daemon of that kind copy src/file to output, and starts it if necessary
//	stand-in serve KIND            is that daemon
//	stand-in echo ADDRESS...       returns what it gets by TCP or UDP, and creates "listening" when it is ready
//	stand-in send NETWORK ADDRESS  sends stdin, and prints the reply
const standInName = "stand-in"

func runStandInIfRequested() {
	if filepath.Base(os.Args[0]) != standInName {
		return
	}
	commands := map[string]func(arguments []string) error{
		"build": requestBuild, "serve": serveBuilds, "echo": serveEchoes, "send": sendInput,
	}
	if err := commands[os.Args[1]](os.Args[2:]); err != nil {
		fmt.Fprintln(os.Stderr, err)
		os.Exit(1)
	}
	os.Exit(0)
}

// newStandInFixture has the stand-in in the directory "bin", and lets the group 4242 use the daemon.
func newStandInFixture(t *testing.T) fixture {
	f := newFixture(t, devcluster.Options{
		ServerCount: 1, HostCount: 1, HostArguments: []string{"--operator-group=4242"},
	})
	executable, err := os.Executable()
	require.NoError(t, err)
	f.runScript("mkdir bin; cp " + executable + " bin/" + standInName)
	return f
}

// runAsEachUser runs script as root and as another user, each in a new network namespace that setup has prepared as
// root. The working directory is new too, and has HOME and TMPDIR in it.
func (f fixture) runAsEachUser(expected, setup, script string) {
	f.t.Helper()
	for _, uid := range []string{"0", "4242"} {
		require.Equal(f.t, expected, f.runScript(`export PATH=$PWD/bin:$PATH
			cd $(mktemp -d -p $PWD); mkdir home tmp; chown -R `+uid+` .; export HOME=$PWD/home TMPDIR=$PWD/tmp
			unset ${!XDG_*}
			unshare --net --mount --pid --fork --mount-proc bash -euo pipefail <<'SETUP'`+shellFunctions+`
			ip link set lo up; `+setup+`
			setpriv --reuid `+uid+` --regid `+uid+` --clear-groups bash -euo pipefail -c "$(cat <<'SCRIPT'`+
			shellFunctions+jobFunctions+script+"\nSCRIPT\n)\" </dev/null\nSETUP"), "uid %s", uid)
	}
}

// getDaemonAddress returns "" for the daemon that has a pid file, and takes its requests as files and signals.
func getDaemonAddress(kind string) (network, address string) {
	return map[string]string{"port": "tcp", "socket": "unix", "abstract": "unix"}[kind], map[string]string{
		"port": "127.0.0.1:4226", "socket": os.TempDir() + "/daemon/socket", "abstract": "@stand-in",
	}[kind]
}

func getStatePath(name string) string { return os.Getenv("HOME") + "/.stand-in/" + name }

func requestBuild(arguments []string) error {
	directory, err := os.Getwd()
	if err != nil || sendBuildRequest(arguments[0], directory) == nil {
		return err
	}
	daemon := exec.Command(standInName, "serve", arguments[0])
	daemon.Dir = "/"
	daemon.SysProcAttr = &syscall.SysProcAttr{Setsid: true}
	output, err := daemon.StdoutPipe()
	if err := errors.Join(err, daemon.Start()); err != nil {
		return err
	}
	if _, err := output.Read(make([]byte, 1)); err != nil {
		return fmt.Errorf("wait for the daemon: %w", err)
	}
	return sendBuildRequest(arguments[0], directory)
}

func sendBuildRequest(kind, directory string) error {
	if network, address := getDaemonAddress(kind); address != "" {
		connection, err := net.Dial(network, address)
		if err != nil {
			return err
		}
		fmt.Fprintln(connection, directory)
		_, err = io.ReadAll(connection)
		return err
	}
	pid, _ := os.ReadFile(getStatePath("pid")) // Without it, there is no command line either.
	commandLine, _ := os.ReadFile("/proc/" + string(pid) + "/cmdline")
	if string(commandLine) != standInName+"\x00serve\x00"+kind+"\x00" {
		return errors.New("no daemon runs")
	}
	number, err := strconv.Atoi(string(pid))
	err = errors.Join(err, os.Symlink(directory, getStatePath("request")), syscall.Kill(number, syscall.SIGUSR1))
	for deadline := time.Now().Add(waitTimeout); err == nil && time.Now().Before(deadline); time.Sleep(pollInterval) {
		if _, err := os.Lstat(getStatePath("request")); err != nil {
			return nil //nolint:nilerr // The daemon has removed it.
		}
	}
	return errors.Join(err, errors.New("the daemon has not answered"))
}

func buildDirectory(directory string) error {
	source, err := os.ReadFile(directory + "/src/file")
	return errors.Join(err, os.WriteFile(directory+"/output", source, 0o644))
}

func serveBuilds(arguments []string) error {
	network, address := getDaemonAddress(arguments[0])
	if address == "" {
		return serveSignals()
	}
	if filepath.IsAbs(address) {
		_ = os.Remove(address) // It is stale, if it exists.
		if err := os.MkdirAll(filepath.Dir(address), 0o700); err != nil {
			return err
		}
	}
	listener, err := net.Listen(network, address)
	if err == nil {
		fmt.Println()
	}
	for err == nil {
		connection, acceptErr := listener.Accept()
		if acceptErr != nil {
			return acceptErr
		}
		var directory string
		_, err = fmt.Fscanln(connection, &directory)
		err = errors.Join(err, buildDirectory(directory), connection.Close())
	}
	return err
}

func serveSignals() error {
	requests := make(chan os.Signal, 1)
	signal.Notify(requests, syscall.SIGUSR1)
	err := errors.Join(os.MkdirAll(getStatePath(""), 0o700),
		os.WriteFile(getStatePath("pid"), []byte(strconv.Itoa(os.Getpid())), 0o600))
	fmt.Println()
	for err == nil {
		<-requests
		err = errors.Join(buildDirectory(getStatePath("request")), os.Remove(getStatePath("request")))
	}
	return err
}

func serveEchoes(addresses []string) error {
	failures := make(chan error)
	for _, address := range addresses {
		network := "tcp"
		if filepath.IsAbs(address) {
			network = "unix"
		} else {
			socket, err := net.ListenPacket("udp", address)
			if err != nil {
				return err
			}
			go func() { failures <- echoDatagrams(socket) }()
		}
		listener, err := net.Listen(network, address)
		if err != nil {
			return err
		}
		go func() { failures <- echoStreams(listener) }()
	}
	if err := os.WriteFile("listening", nil, 0o644); err != nil {
		return err
	}
	return <-failures
}

func echoDatagrams(socket net.PacketConn) error {
	buffer := make([]byte, 1<<16)
	for {
		length, sender, err := socket.ReadFrom(buffer)
		if err != nil {
			return err
		}
		_, _ = socket.WriteTo(buffer[:length], sender) // The client reports a missing reply.
	}
}

func echoStreams(listener net.Listener) error {
	for {
		connection, err := listener.Accept()
		if err != nil {
			return err
		}
		go func() {
			defer connection.Close()
			_, _ = io.Copy(connection, connection) // The client compares the reply.
		}()
	}
}

func sendInput(arguments []string) error {
	input, err := io.ReadAll(os.Stdin)
	connection, dialErr := net.DialTimeout(arguments[0], arguments[1], waitTimeout)
	if err := errors.Join(err, dialErr); err != nil {
		return err
	}
	if err := connection.SetDeadline(time.Now().Add(waitTimeout)); err != nil {
		return err
	}
	stream, isStream := connection.(interface{ CloseWrite() error })
	if !isStream {
		_, writeErr := connection.Write(input)
		length, err := connection.Read(input)
		fmt.Print(string(input[:length]))
		return errors.Join(writeErr, err)
	}
	go func() {
		_, _ = connection.Write(input) // The read fails too.
		_ = stream.CloseWrite()
	}()
	_, err = io.Copy(os.Stdout, connection)
	return err
}
