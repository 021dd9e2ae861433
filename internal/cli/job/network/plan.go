// Package network connects the private network namespace of a job to the network of its caller.
//
// The job has a loopback interface of its own, and a TUN device with copies of the caller's addresses. So every
// address that means "this machine" means the job, and reaches no daemon outside it. The default routes lead to the
// TUN device, which a Relay in the caller's namespace reads. The Relay repeats each connection with an ordinary socket,
// so the caller's routes and firewall apply, and no privilege is needed there.
//
// TCP stays in the kernel. The Relay holds a SYN until its own connection has succeeded, and answers a failure with
// ICMP, so connect(2) reports what it would on the host. It then sends the flow's packets back into the job's
// namespace, to a listener that it owns there:
//
//	job:port -> remote:port       becomes  remote:flowPort -> job:listenerPort
//	job:listenerPort -> remote:flowPort   becomes  remote:port -> job:port
//
// and copies bytes between the accepted socket and its own. UDP payloads are copied to and from packets.
//
// A Forward is the only way across for a local address: a listener on one side, whose connections the other repeats.
package network

import (
	"errors"
	"fmt"
	"io/fs"
	"net"
	"net/netip"
	"net/url"
	"os"
	"slices"
	"strconv"
	"strings"
)

const dnsPort = 53

var loopbackIPv4 = netip.AddrFrom4([4]byte{127, 0, 0, 1})

// Forward is a socket whose traffic goes to the same address in another network namespace.
// The unspecified address stands for every local one.
type Forward struct {
	Address netip.AddrPort
	IsUDP   bool
}

// Plan describes the network of one job.
type Plan struct {
	// Addresses are those of the caller, without loopback and link-local ones. With none, the job has no TUN device.
	Addresses []netip.Addr
	// HostPorts lead from the job to the caller's namespace.
	HostPorts []Forward
}

// ParseHostPort reads PORT or PORT/udp.
func ParseHostPort(text string) (Forward, error) {
	number, isUDP := strings.CutSuffix(text, "/udp")
	port, err := strconv.ParseUint(number, 10, 16)
	if err != nil || port == 0 {
		return Forward{}, errors.New("expected a port from 1 to 65535, optionally followed by /udp")
	}
	address := netip.IPv6Unspecified()
	if isUDP {
		address = loopbackIPv4
	}
	return Forward{Address: netip.AddrPortFrom(address, uint16(port)), IsUDP: isUDP}, nil
}

// ParsePublishedPort reads PORT, which is on 127.0.0.1, or ADDRESS:PORT.
func ParsePublishedPort(text string) (Forward, error) {
	if !strings.Contains(text, ":") {
		text = "127.0.0.1:" + text
	}
	address, err := netip.ParseAddrPort(text)
	if err != nil || address.Port() == 0 {
		return Forward{}, errors.New("expected PORT or ADDRESS:PORT, with a numeric address and a port from 1 to 65535")
	}
	return Forward{Address: address}, nil
}

// NewPlan adds to hostPorts the caller's local name servers, and the local proxies that environment names.
func NewPlan(hostPorts []Forward, environment []string) (plan Plan, err error) {
	plan.Addresses, err = listAddresses()
	if err != nil {
		return Plan{}, err
	}
	resolverSettings, err := os.ReadFile("/etc/resolv.conf")
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return Plan{}, err
	}
	forwards := slices.Concat(hostPorts, plan.listProxies(environment))
	for _, server := range parseNameServers(string(resolverSettings)) {
		if plan.isLocal(server) {
			address := netip.AddrPortFrom(server, dnsPort)
			forwards = append(forwards, Forward{Address: address}, Forward{Address: address, IsUDP: true})
		}
	}
	for _, forward := range forwards {
		if !slices.ContainsFunc(plan.HostPorts, forward.isCoveredBy) {
			plan.HostPorts = append(plan.HostPorts, forward)
		}
	}
	return plan, nil
}

func (f Forward) isCoveredBy(other Forward) bool {
	if other.Address.Addr().IsUnspecified() {
		other.Address = netip.AddrPortFrom(f.Address.Addr(), other.Address.Port())
	}
	return f == other
}

func listAddresses() (addresses []netip.Addr, err error) {
	prefixes, err := net.InterfaceAddrs()
	if err != nil {
		return nil, fmt.Errorf("list the host's addresses: %w", err)
	}
	for _, prefix := range prefixes {
		address, _ := netip.AddrFromSlice(prefix.(*net.IPNet).IP)
		if address.Unmap().IsGlobalUnicast() { // That includes the private ranges.
			addresses = append(addresses, address.Unmap())
		}
	}
	slices.SortFunc(addresses, netip.Addr.Compare)
	return slices.Compact(addresses), nil
}

func (p Plan) isLocal(address netip.Addr) bool {
	return address.IsLoopback() || slices.Contains(p.Addresses, address)
}

// parseNameServers follows resolv.conf(5), by which a file without a name server means the local one.
func parseNameServers(settings string) (servers []netip.Addr) {
	for line := range strings.Lines(settings) {
		fields := strings.Fields(line)
		if len(fields) < 2 || fields[0] != "nameserver" {
			continue
		}
		if server, err := netip.ParseAddr(fields[1]); err == nil {
			servers = append(servers, server)
		}
	}
	if len(servers) == 0 {
		return []netip.Addr{loopbackIPv4}
	}
	return servers
}

// listProxies returns the local ports in variables such as https_proxy, ALL_PROXY and GOPROXY, and in DOCKER_HOST.
func (p Plan) listProxies(environment []string) (forwards []Forward) {
	for _, variable := range environment {
		name, value, _ := strings.Cut(variable, "=")
		name = strings.ToUpper(name)
		isProxy := strings.HasSuffix(name, "PROXY") && !strings.HasSuffix(name, "NO_PROXY")
		if !isProxy && name != "DOCKER_HOST" {
			continue
		}
		for text := range strings.SplitSeq(strings.ReplaceAll(value, "|", ","), ",") {
			if forward, isLocal := p.parseProxy(text); isLocal {
				forwards = append(forwards, forward)
			}
		}
	}
	return forwards
}

func (p Plan) parseProxy(text string) (forward Forward, isLocal bool) {
	if !strings.Contains(text, "://") {
		text = "http://" + text
	}
	proxy, err := url.Parse(text)
	if err != nil {
		return Forward{}, false
	}
	port := proxy.Port()
	if port == "" {
		port = map[string]string{"http": "80", "https": "443", "socks5": "1080", "socks5h": "1080"}[proxy.Scheme]
	}
	forward, err = ParseHostPort(port)
	if err != nil {
		return Forward{}, false
	}
	if address, err := netip.ParseAddr(proxy.Hostname()); err == nil {
		return forward, p.isLocal(address)
	}
	hostName, _ := os.Hostname() // It is empty after a failure.
	return forward, slices.Contains([]string{"localhost", hostName}, proxy.Hostname())
}
