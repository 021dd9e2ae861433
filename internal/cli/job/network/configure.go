package network

import (
	"errors"
	"fmt"
	"net/netip"
	"os"
	"slices"

	"github.com/jsimonetti/rtnetlink/v2"
	"golang.org/x/sys/unix"

	"github.com/nuvola-labs/tine/internal/linux/fd"
)

const (
	deviceName    = "tine0"
	loopbackIndex = 1
	// deviceMTU is about the largest that a TUN device takes. Each packet costs the Relay two system calls.
	deviceMTU = 65520
)

// NeedsDevice reports whether Configure uses a TUN device.
func (p Plan) NeedsDevice() bool { return len(p.Addresses) > 0 }

// Configure sets up this process's new network namespace, in which device was opened from /dev/net/tun.
// It returns the descriptors for StartRelay: a socket for each of HostPorts and, if NeedsDevice, the listener.
func (p Plan) Configure(device int) (sockets []int, err error) {
	connection, err := rtnetlink.Dial(nil)
	if err != nil {
		return nil, err
	}
	defer connection.Close() //nolint:errcheck // Each request has been acknowledged.
	err = connection.Link.Set(&rtnetlink.LinkMessage{Index: loopbackIndex, Flags: unix.IFF_UP, Change: unix.IFF_UP})
	if err != nil {
		return nil, fmt.Errorf("enable the loopback interface: %w", err)
	}
	forwards := p.HostPorts
	if p.NeedsDevice() {
		if err := p.configureDevice(connection, device); err != nil {
			return nil, fmt.Errorf("configure the TUN device: %w", err)
		}
		forwards = append(slices.Clone(forwards), Forward{Address: netip.AddrPortFrom(netip.IPv6Unspecified(), 0)})
	}
	return OpenSockets(forwards)
}

func (p Plan) configureDevice(connection *rtnetlink.Conn, device int) error {
	index, err := createDevice(device)
	if err != nil {
		return err
	}
	err = connection.Link.Set(&rtnetlink.LinkMessage{
		Index: index, Flags: unix.IFF_UP, Change: unix.IFF_UP, Attributes: &rtnetlink.LinkAttributes{MTU: deviceMTU},
	})
	if err != nil {
		return err
	}
	hasRoute := map[uint8]bool{}
	for _, address := range p.Addresses {
		family := getFamily(address)
		err := connection.Address.New(&rtnetlink.AddressMessage{
			Family: family, PrefixLength: uint8(address.BitLen()), Index: index,
			Attributes: &rtnetlink.AddressAttributes{
				Address: address.AsSlice(), Local: address.AsSlice(), Flags: unix.IFA_F_NODAD,
			},
		})
		if err == nil && !hasRoute[family] {
			hasRoute[family] = true
			err = connection.Route.Add(&rtnetlink.RouteMessage{
				Family: family, Table: unix.RT_TABLE_MAIN, Protocol: unix.RTPROT_BOOT, Scope: unix.RT_SCOPE_LINK,
				Type: unix.RTN_UNICAST, Attributes: rtnetlink.RouteAttributes{OutIface: index},
			})
		}
		if err != nil {
			return fmt.Errorf("add address %s: %w", address, err)
		}
	}
	return nil
}

// createDevice returns the index of a new interface. It is persistent, so the kernel removes it in the background with
// its namespace. Otherwise the last close would wait for that.
func createDevice(device int) (index uint32, err error) {
	request, _ := unix.NewIfreq(deviceName) // It fails only for a long name.
	request.SetUint16(unix.IFF_TUN | unix.IFF_NO_PI)
	if err := unix.IoctlIfreq(device, unix.TUNSETIFF, request); err != nil {
		return 0, os.NewSyscallError("TUNSETIFF", err)
	}
	if err := unix.IoctlSetInt(device, unix.TUNSETPERSIST, 1); err != nil {
		return 0, os.NewSyscallError("TUNSETPERSIST", err)
	}
	socket, err := unix.Socket(unix.AF_INET, unix.SOCK_DGRAM|unix.SOCK_CLOEXEC, 0)
	if err != nil {
		return 0, os.NewSyscallError("socket", err)
	}
	defer fd.Close(socket)
	err = unix.IoctlIfreq(socket, unix.SIOCGIFINDEX, request)
	return request.Uint32(), os.NewSyscallError("SIOCGIFINDEX", err)
}

// OpenSockets binds a socket for each of forwards, in this thread's network namespace.
func OpenSockets(forwards []Forward) (sockets []int, err error) {
	for _, forward := range forwards {
		socket, err := forward.openSocket()
		if errors.Is(err, unix.EAFNOSUPPORT) && forward.Address.Addr().IsUnspecified() { // The kernel has no IPv6.
			forward.Address = netip.AddrPortFrom(netip.IPv4Unspecified(), forward.Address.Port())
			socket, err = forward.openSocket()
		}
		if err != nil {
			fd.CloseAll(sockets)
			return nil, fmt.Errorf("listen on %s: %w", forward.Address, err)
		}
		sockets = append(sockets, socket)
	}
	return sockets, nil
}

func (f Forward) openSocket() (int, error) {
	socketType := unix.SOCK_STREAM
	if f.IsUDP {
		socketType = unix.SOCK_DGRAM
	}
	address := f.Address.Addr()
	socket, err := unix.Socket(int(getFamily(address)), socketType|unix.SOCK_CLOEXEC, 0)
	if err != nil {
		return 0, err
	}
	if address.Is6() {
		// The kernel adds the route of a new IPv6 address in the background.
		err = errors.Join(unix.SetsockoptInt(socket, unix.IPPROTO_IPV6, unix.IPV6_V6ONLY, 0),
			unix.SetsockoptInt(socket, unix.IPPROTO_IP, unix.IP_FREEBIND, 1))
	}
	if f.IsUDP {
		err = errors.Join(err, unix.Bind(socket, newSocketAddress(f.Address)))
	} else {
		err = errors.Join(err, listen(socket, f.Address))
	}
	if err != nil {
		fd.Close(socket)
	}
	return socket, err
}

func listen(socket int, address netip.AddrPort) error {
	if err := unix.SetsockoptInt(socket, unix.SOL_SOCKET, unix.SO_REUSEADDR, 1); err != nil {
		return err
	}
	if err := unix.Bind(socket, newSocketAddress(address)); err != nil {
		return err
	}
	return unix.Listen(socket, unix.SOMAXCONN)
}

func getFamily(address netip.Addr) uint8 {
	if address.Is4() {
		return unix.AF_INET
	}
	return unix.AF_INET6
}

func newSocketAddress(address netip.AddrPort) unix.Sockaddr {
	if address.Addr().Is4() {
		return &unix.SockaddrInet4{Addr: address.Addr().As4(), Port: int(address.Port())}
	}
	return &unix.SockaddrInet6{Addr: address.Addr().As16(), Port: int(address.Port())}
}

// convertSocketAddress returns an IPv4-mapped address as IPv4.
func convertSocketAddress(address unix.Sockaddr) netip.AddrPort {
	switch typed := address.(type) {
	case *unix.SockaddrInet4:
		return netip.AddrPortFrom(netip.AddrFrom4(typed.Addr), uint16(typed.Port))
	case *unix.SockaddrInet6:
		return netip.AddrPortFrom(netip.AddrFrom16(typed.Addr).Unmap(), uint16(typed.Port))
	default:
		return netip.AddrPort{}
	}
}
