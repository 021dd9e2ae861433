package consensustest

import (
	"context"
	"fmt"
	"maps"
	"net"
	"slices"
	"syscall"
)

// Block silently drops what the server from sends to the server to. The other direction is unaffected.
func (c *Cluster) Block(from, to int) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.blocked[[2]int{from, to}] = true
}

// Isolate blocks all traffic of the server at index, and returns a function that restores the previous partitions.
func (c *Cluster) Isolate(index int) (restore func()) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	previous := maps.Clone(c.blocked)
	for other := range c.servers {
		c.blocked[[2]int{index, other}] = true
		c.blocked[[2]int{other, index}] = true
	}
	return func() {
		c.mutex.Lock()
		defer c.mutex.Unlock()
		c.blocked = previous
	}
}

// Heal ends every partition.
func (c *Cluster) Heal() {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	clear(c.blocked)
}

func (c *Cluster) isBlocked(link [2]int) bool {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return c.blocked[link]
}

// buildDialer returns a dialer that reaches only this cluster's servers.
func (c *Cluster) buildDialer(from int) func(context.Context, string) (net.Conn, error) {
	return func(ctx context.Context, address string) (net.Conn, error) {
		link := [2]int{from, slices.IndexFunc(c.servers, func(s *server) bool { return s.member.Address == address })}
		if link[1] < 0 || c.isBlocked(link) {
			return nil, fmt.Errorf("dial %s: %w", address, syscall.EHOSTUNREACH)
		}
		target := c.servers[link[1]]
		node := target.node.Load()
		connection, err := (&net.Dialer{}).DialContext(ctx, "tcp", address)
		if err != nil {
			return nil, err
		}
		target.dialedNodes.Store(connection.LocalAddr().String(), node)
		return &faultyConnection{Conn: connection, isBlocked: func() bool { return c.isBlocked(link) }}, nil
	}
}

// faultyConnection drops writes during a partition. The stream then has a gap, so the first write afterwards fails.
type faultyConnection struct {
	net.Conn
	isBlocked func() bool
	hasGap    bool
}

func (f *faultyConnection) Write(buffer []byte) (int, error) {
	switch {
	case f.isBlocked():
		f.hasGap = true
		return len(buffer), nil
	case f.hasGap:
		return 0, syscall.ECONNRESET
	default:
		return f.Conn.Write(buffer)
	}
}
