package network

import (
	"flag"
	"net/netip"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"
	"pgregory.net/rapid"
)

// TestMain fixes the seed. The flag -rapid.seed overrides it, and 0 selects a random one.
func TestMain(m *testing.M) {
	if err := flag.Set("rapid.seed", "1"); err != nil {
		panic(err)
	}
	m.Run()
}

func TestOnlyLocalProxiesAreForwarded(t *testing.T) {
	t.Parallel()
	plan := Plan{Addresses: []netip.Addr{netip.MustParseAddr("192.0.2.1")}}
	var ports []uint16
	for _, forward := range plan.listProxies([]string{
		"http_proxy=127.0.0.1:1", "HTTPS_PROXY=http://user:secret@[::1]:2/", "ALL_PROXY=socks5h://localhost",
		"GOPROXY=https://example.invalid:9,http://192.0.2.1:3|direct", "DOCKER_HOST=tcp://localhost:4",
		"no_proxy=localhost:9", "ftp_proxy=http://192.0.2.2:9", "BASE_URL=http://localhost:9", "empty_proxy=",
		"DOCKER_HOST=unix:///run/docker.sock",
	}) {
		ports = append(ports, forward.Address.Port())
	}
	require.Equal(t, []uint16{1, 2, 1080, 3, 4}, ports)
}

func TestNameServersAreRead(t *testing.T) {
	t.Parallel()
	require.Equal(t, []netip.Addr{netip.MustParseAddr("127.0.0.53"), netip.IPv6Loopback()},
		parseNameServers("# nameserver 127.0.0.2\r\nnameserver\t127.0.0.53\r\nnameserver ::1 # local\nsearch a"))
	require.Equal(t, []netip.Addr{loopbackIPv4}, parseNameServers(""))
}

func TestBadPortsAreRejected(t *testing.T) {
	t.Parallel()
	for _, text := range []string{"", "0", "65536", "-1", "http", "80/sctp", "localhost:80"} {
		_, err := ParseHostPort(text)
		require.Error(t, err, text)
		_, err = ParsePublishedPort(text)
		require.Error(t, err, text)
	}
}

func TestReflectedPacketHasSwappedAddressesAndAValidChecksum(t *testing.T) {
	t.Parallel()
	rapid.Check(t, func(t *rapid.T) {
		length := rapid.SampledFrom([]int{4, 16}).Draw(t, "address length")
		drawAddress := func() netip.AddrPort {
			address, _ := netip.AddrFromSlice(rapid.SliceOfN(rapid.Byte(), length, length).Draw(t, "address"))
			return netip.AddrPortFrom(address, 0)
		}
		key := flowKey{drawAddress(), drawAddress()}
		segment := rapid.SliceOfN(rapid.Byte(), tcpHeaderLength, 99).Draw(t, "segment")
		clear(segment[tcpChecksumOffset:][:2])
		p, isSupported := parsePacket(newReply(key, unix.IPPROTO_TCP, segment, tcpChecksumOffset))
		require.True(t, isSupported)
		ports := rapid.SliceOfN(rapid.Uint16(), 2, 2).Draw(t, "ports")

		p, _ = parsePacket(p.reflect(ports[0], ports[1]))
		require.Equal(t, netip.AddrPortFrom(key.source.Addr(), ports[0]), p.source)
		require.Equal(t, netip.AddrPortFrom(key.destination.Addr(), ports[1]), p.destination)
		require.Zero(t, finishChecksum(
			addWords(p.addresses)+unix.IPPROTO_TCP+uint32(len(p.segment))+addWords(p.segment)))
	})
}

func FuzzParsePacket(f *testing.F) {
	for _, address := range []string{"192.0.2.1:1", "[2001:db8::1]:1"} {
		end := netip.MustParseAddrPort(address)
		f.Add(newDatagram(flowKey{end, end}, []byte("payload")))
	}
	f.Fuzz(func(t *testing.T, data []byte) {
		p, isSupported := parsePacket(data)
		if !isSupported {
			return
		}
		require.Greater(t, len(newRejection(p.flowKey, p.getQuotation(), unix.ECONNREFUSED)), ipv4HeaderLength)
		if p.protocol == unix.IPPROTO_TCP {
			require.Len(t, p.clone().reflect(1, 2), len(data))
		}
	})
}
